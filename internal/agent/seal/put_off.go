package seal

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
)

// A pool may hold a message that is too young: it has no filter, or the age was set later, or a shallow rollback has
// made the message young again. That message only has to wait. So the block keeps its other messages, and the pool is
// not emptied. It offers the message for each block until one takes it.
//
// A message waits in the same way while the gate warns that its source block will probably fall. To seal it would cost
// the chain a whole rebuild, and if that block does fall, its notice empties the pool.

// putOff is the error for a block with messages that only have to wait.
type putOff struct {
	error
	// doubted is nil unless the gate has warned of some.
	doubted func(message.Claim) bool
}

// refuseIfDoubted takes back the pass of a block that consumes from one in doubt.
func (g *Guard) refuseIfDoubted(hash common.Hash) error {
	block, _ := g.sealed.Get(hash)
	doubted := func(claim message.Claim) bool { return block.pass.Doubts(claim.ChainID, claim.BlockNumber) }
	if !slices.ContainsFunc(block.claims, doubted) {
		return nil
	}
	g.sealed.Remove(hash)
	return putOff{errors.New("a message's source block is in doubt"), doubted}
}

// buildWithoutPutOff builds a fetched block without the transactions that must wait, and checks the result.
func (g *Guard) buildWithoutPutOff(
	ctx context.Context, c call, envelope json.RawMessage, why putOff,
) (*engine.Payload, error) {
	fetched, err := engine.ParsePayload(envelope)
	if err != nil {
		return nil, err
	}
	forced := g.forcedIn(c, fetched)
	pooled := fetched.Transactions[forced:]
	waits := func(k int) bool {
		claims, _ := engine.ClaimsOf(pooled[k : k+1]) // They have been read once already.
		return slices.ContainsFunc(claims, why.doubted)
	}
	if why.doubted == nil {
		young, err := g.find(ctx, pooled, fetched.Timestamp, isYoung)
		if err != nil {
			return nil, err
		}
		waits = func(k int) bool { return young[k] }
	}
	payload, err := g.buildWith(ctx, c, without(pooled, waits))
	if err != nil {
		return nil, fmt.Errorf("%w, and the block cannot be built without it: %w", why.error, err)
	}
	return payload, g.checkPayload(ctx, payload, forced)
}

// forcedIn counts the transactions with which a fetched block begins, and which are not from the pool.
func (g *Guard) forcedIn(c call, fetched *engine.Payload) int {
	recipe, _ := g.recipeOf(c)
	return min(len(recipe.Attributes.Forced()), len(fetched.Transactions))
}

// find says which transactions get a kind of answer, or cannot be read. What is left is checked again as a block.
func (g *Guard) find(
	ctx context.Context, transactions []hexutil.Bytes, timestamp uint64, isSought func(api.Answer) bool,
) ([]bool, error) {
	var checks []api.Check
	var owners []int
	found := make([]bool, len(transactions))
	for k := range transactions {
		claims, err := engine.ClaimsOf(transactions[k : k+1])
		if found[k] = err != nil; found[k] {
			continue
		}
		for some := range slices.Chunk(claims, claimsPerCheck) {
			checks, owners = append(checks, g.checkOf(some, timestamp)), append(owners, k)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, g.blockTime/4)
	defer cancel()
	answers, err := g.belay.CheckAll(ctx, checks)
	if err != nil {
		return nil, fmt.Errorf("asking Belay: %w", err)
	}
	for n, answer := range answers {
		found[owners[n]] = found[owners[n]] || isSought(answer)
	}
	return found, nil
}
