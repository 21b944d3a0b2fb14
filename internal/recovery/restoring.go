package recovery

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A retired chain may never catch up after a restore, so nothing can wait for that. But the indexes give its finality
// back like any abandoned chain's, and that must be waited for. It is over once no voter's shows the chain's next block.

// indexesTimeout bounds one round of questions about that block.
const indexesTimeout = 3 * time.Second

// IsRestoring reports whether a chain may still get back finality that a restore has lost.
func (c *LogCopy) IsRestoring(state *safety.State, chain message.ChainID) bool {
	i, known := state.IndexOf(chain)
	if !known || !state.Chain(i).Behind() {
		return false
	}
	next, found := nextOfRetired(state, i)
	_, neverShown := c.neverShown.Load(next)
	return !state.Chain(i).Retired() || (found && !neverShown)
}

// nextOfRetired returns the block that an index would give back next, if the chain is retired and has not caught up.
func nextOfRetired(state *safety.State, chain int) (next api.Block, found bool) {
	view := state.Chain(chain)
	if !view.Retired() || !view.Behind() || view.Derived() || state.Rules() < safety.Rules4 || view.Matched() >= view.Top() {
		return next, false
	}
	return view.At(view.Matched() + 1).Block, true
}

// askAboutRetired notes that block once every voter has said that its index does not show it as finalized.
func (c *LogCopy) askAboutRetired(ctx context.Context, state *safety.State, chain int, index *logindex.Index) {
	next, found := nextOfRetired(state, chain)
	if !found || !c.IsRestoring(state, state.Chain(chain).ID()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, indexesTimeout)
	defer cancel()
	if c.MayVoid(ctx, state, chain, next, index) == nil {
		c.neverShown.Store(next, true)
	}
}
