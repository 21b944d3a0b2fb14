package seal

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// The gate may warn that a block of the chain itself will probably fall. One that is built on it would fall too, with
// all its messages, and other chains might have consumed from it by then. So the sequencer waits for its payload
// meanwhile, as one with code for Belay does for [client.Decision.Hold].

const (
	// maxHold counts from the block's timestamp, so that a lasting doubt puts a chain no further behind with each block.
	maxHold  = 1500 * time.Millisecond
	holdPace = 25 * time.Millisecond
)

// holdForBranch waits while the gate doubts the branch of a block that has just passed. It reports whether it did.
func (g *Guard) holdForBranch(ctx context.Context, hash common.Hash) (held bool) {
	block, _ := g.sealed.Get(hash)
	untilDue := min(0, time.Until(time.Unix(int64(block.timestamp), 0))) //nolint:gosec // A wrong one only ends the hold.
	ctx, cancel := context.WithTimeout(ctx, maxHold+untilDue)
	defer cancel()
	for doubt := block.pass.Doubt; g.doubtsBranch(ctx, doubt); {
		held = true
		sleep.For(ctx, holdPace)
		gate, _ := g.belay.Gate(ctx, g.chain) // With no answer there is no doubt, and the next check decides.
		doubt = gate.Doubt
	}
	return held
}

// doubtsBranch is false for a block that the node has left, as after the chain's own rollback.
func (g *Guard) doubtsBranch(ctx context.Context, doubt []api.ChainBlock) bool {
	return slices.ContainsFunc(doubt, func(first api.ChainBlock) bool {
		if first.ChainID != g.chain {
			return false
		}
		onBranch, _ := g.node.OnBranch(ctx, first.Block) // It is false once ctx has ended.
		return onBranch
	})
}
