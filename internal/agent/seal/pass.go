package seal

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// A block's pass lapses after a block time, as a sequencer's own decision to seal does. So a block that is to become
// the head later than that is checked again. So is the first after the agent's start, whose pass is forgotten.

// renewPass fails unless a block may take the place of the node's head now.
func (g *Guard) renewPass(ctx context.Context, chosen common.Hash) error {
	if chosen == g.head.hash {
		return nil
	}
	block, err := g.awaitingPublication(ctx, chosen)
	if err != nil || len(block.claims) == 0 || block.pass.MaySeal(g.blockTime) {
		return err
	}
	refusal := g.check(ctx, block)
	if refusal == nil {
		return nil
	}
	// op-node gossips a block before it makes that its head. To refuse one that is out already would split the chain.
	ctx, cancel := context.WithTimeout(ctx, g.blockTime/2)
	defer cancel()
	report, err := g.belay.BlockByHash(ctx, g.chain, chosen)
	if err != nil {
		return fmt.Errorf("the block's pass has lapsed, and Belay cannot be asked: %w", err)
	}
	if slices.Contains([]api.Standing{api.Live, api.InvalidBlock, api.RolledBack}, report.Standing) {
		g.sealed.Add(chosen, checkedBlock{Block: block.Block}) // It needs no pass any more.
		return nil
	}
	g.evict("a block could not be published: " + refusal.Error())
	return fmt.Errorf("%w: its pass has lapsed, and %w", engine.ErrUnfit, refusal)
}

// awaitingPublication returns a block that has passed, or may have in an earlier process, and has never been the head.
// For any other it returns one with no messages.
func (g *Guard) awaitingPublication(ctx context.Context, hash common.Hash) (checkedBlock, error) {
	if block, passed := g.sealed.Get(hash); passed || g.parents.Contains(hash) || g.sawABlock.Load() {
		return block, nil
	}
	header, err := g.node.ByHash(ctx, hash)
	if header == nil || header.ParentHash != g.head.hash {
		return checkedBlock{}, err
	}
	transactions, err := g.node.Transactions(ctx, header.Block())
	if err != nil {
		return checkedBlock{}, err
	}
	block, err := blockOf(&engine.Payload{
		Block: header.Block(), Timestamp: uint64(header.Timestamp), Transactions: transactions,
	}, 0)
	if err != nil { // No process passes such transactions from the pool, so they were forced.
		return checkedBlock{}, nil
	}
	return block, nil
}
