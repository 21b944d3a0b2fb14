package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	beacon "github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// buildOnGeth uses the one method by which go-ethereum leaves out its pool. That builds only on the head.
func (n *Node) buildOnGeth(ctx context.Context, reason Reason, recipe Recipe) (envelope json.RawMessage, err error) {
	if err := n.rewindGeth(ctx, reason, recipe.Choice); err != nil {
		return nil, err
	}
	forced := append([]hexutil.Bytes{}, recipe.Attributes.Forced()...) // Null would mean the pool.
	err = n.geth.Ask(ctx, &envelope, "testing_buildBlockV1",
		recipe.Choice.Head, recipe.Attributes, forced, recipe.ExtraData)
	if err != nil || recipe.GasLimit == 0 {
		return envelope, err
	}
	return withGasLimit(envelope, recipe)
}

// rewindGeth moves the head to a block. After its start, go-ethereum says VALID to an older block and stays put,
// until a forkchoice has named its own head.
func (n *Node) rewindGeth(ctx context.Context, reason Reason, to Forkchoice) error {
	if _, err := n.choose(ctx, reason, to, nil); err != nil {
		return err
	}
	head, err := n.Head(ctx)
	if err != nil || head.Hash == to.Head {
		return err
	}
	stillThere := func(ctx context.Context) (Expected, error) { return Expected{Block: head}, n.mayMove(ctx, reason) }
	if _, err := n.choose(ctx, stillThere, Forkchoice{Head: head.Hash}, nil); err != nil {
		return err
	}
	_, err = n.choose(ctx, reason, to, nil)
	return err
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
