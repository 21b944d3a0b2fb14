package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	beacon "github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/internal/agent/upstream"
)

// buildOnGeth uses the one method by which go-ethereum leaves out its pool. That builds only on the head.
func (n *Node) buildOnGeth(ctx context.Context, reason Reason, recipe Recipe) (envelope json.RawMessage, err error) {
	if err := n.rewindGeth(ctx, reason, recipe.Version, recipe.Choice); err != nil {
		return nil, err
	}
	forced := append([]hexutil.Bytes{}, recipe.Attributes.Forced()...) // Null would mean the pool.
	attributes := maps.Clone(recipe.Attributes)
	delete(attributes, "transactions") // The node would ignore them there, and they would double the request.
	err = n.geth.Ask(ctx, &envelope, "testing_buildBlockV1", recipe.Choice.Head, attributes, forced, recipe.ExtraData)
	if err != nil || recipe.GasLimit == 0 {
		return envelope, err
	}
	return withGasLimit(envelope, recipe)
}

// rewindGeth moves the head to a block. After its start, go-ethereum says VALID to an older block and stays put,
// until a forkchoice has named its own head.
func (n *Node) rewindGeth(ctx context.Context, reason Reason, version int, to Forkchoice) error {
	if err := n.rewindInSteps(ctx, reason, version, to); err != nil {
		return err
	}
	head, err := n.Head(ctx)
	if err != nil || head.Hash == to.Head {
		return err
	}
	stillThere := func(ctx context.Context) (Expected, error) { return Expected{Block: head}, n.mayMove(ctx, reason) }
	if _, err := n.choose(ctx, stillThere, version, Forkchoice{Head: head.Hash}, nil); err != nil {
		return err
	}
	return n.rewindInSteps(ctx, reason, version, to)
}

// rewindInSteps goes halfway first if the node refuses the whole way. go-ethereum goes back only 32 blocks in one call.
func (n *Node) rewindInSteps(ctx context.Context, reason Reason, version int, to Forkchoice) error {
	_, refusal := n.choose(ctx, reason, version, to, nil)
	if !upstream.Says(refusal, "too deep reorg") {
		return refusal
	}
	head, unread := n.Head(ctx)
	target, err := n.ByHash(ctx, to.Head)
	if unread != nil || target == nil || head.Number <= uint64(target.Number)+1 {
		return errors.Join(refusal, unread, err)
	}
	halfway, err := n.At(ctx, (head.Number+uint64(target.Number))/2)
	if err == nil {
		err = n.rewindInSteps(ctx, reason, version, Forkchoice{Head: halfway.Hash, Safe: to.Safe})
	}
	if err != nil {
		return err
	}
	if after, err := n.Head(ctx); after.Number >= head.Number || err != nil {
		return errors.Join(refusal, err)
	}
	return n.rewindInSteps(ctx, reason, version, to)
}

// withGasLimit gives an empty block its recipe's gas limit, and so a new hash. Nothing in its state depends on that.
func withGasLimit(envelope json.RawMessage, recipe Recipe) (json.RawMessage, error) {
	var built beacon.ExecutionPayloadEnvelope
	var beaconRoot common.Hash
	err := errors.Join(
		json.Unmarshal(envelope, &built), json.Unmarshal(recipe.Attributes["parentBeaconBlockRoot"], &beaconRoot))
	if err != nil {
		return nil, fmt.Errorf("the node's reply is not a payload: %w", err)
	}
	built.ExecutionPayload.GasLimit = uint64(recipe.GasLimit)
	block, err := beacon.ExecutableDataToBlockNoHash(*built.ExecutionPayload, nil, &beaconRoot, built.Requests)
	if err != nil {
		return nil, fmt.Errorf("the node's payload is not a block: %w", err)
	}
	built.ExecutionPayload.BlockHash = block.Hash()
	return json.Marshal(built)
}
