package digest

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// maxWarmUp bounds the wait for logs that nobody may have any more.
	maxWarmUp = 90 * time.Second
	// recentPast is how far back new blocks draw on so many final ones that fetching
	// them on demand would take seconds. Before the anchors, the others are no better off.
	recentPast = 10 * time.Minute
	// A refill looks at this many blocks from each end of a gap, and asks for at most this many.
	refillSpan, maxWantsAtOnce = 64, 8
)

// keepIndexed sees that the log index holds the blocks that others digest. Once it first holds
// enough, this validator takes its share. Until then every digest here would wait for fetches.
func (d *Digester) keepIndexed(ctx context.Context) {
	// indexed has, for each chain, a block up to which the log index is known to hold the branch.
	indexed := map[int]api.Block{}
	// whole, unless nil, is a state whose blocks it all holds.
	var whole *safety.State
	for began, working := time.Now(), false; sleep.For(ctx, pace); {
		state, caughtUp := d.Replica.Load().State, !working
		if working && state == whole {
			continue
		}
		if whole = state; len(d.Chains()) < len(state.Network().Chains) {
			whole = nil
		}
		for i := range min(len(d.Chains()), len(state.Network().Chains)) {
			c, anchor := state.Chain(i), state.Network().Chains[i].Anchor
			indexed[i] = d.refill(c, indexed[i])
			if indexed[i].Number < c.Top() {
				whole = nil
			}
			caughtUp = caughtUp && indexed[i].Number >= c.Height(api.CrossUnsafe) && d.Logs.Filler.FilledBack(c.ID(), recentPast, anchor.Number)
		}
		if !working && (caughtUp || time.Since(began) > maxWarmUp) {
			working = true
			d.Health.StartWork()
		}
	}
}

// refill asks for the logs of unfinalized blocks that others have digested, but whose hashes never
// came: newest first, as those are what checks ask about. It returns how far the index holds the branch.
func (d *Digester) refill(c safety.Chain, indexed api.Block) api.Block {
	if !c.Has(indexed) {
		indexed = c.At(c.Height(api.Finalized)).Block
	}
	for indexed.Number < c.Top() && d.indexed(c, c.At(indexed.Number+1).Block) {
		indexed = c.At(indexed.Number + 1).Block
	}
	for n, wanted := c.Top(), 0; n > indexed.Number && wanted < maxWantsAtOnce; n-- {
		if c.Top()-n == refillSpan {
			n = min(n, indexed.Number+refillSpan)
		}
		if b := c.At(n); b.Digested && !d.indexed(c, b.Block) {
			d.Logs.Filler.Need(c.ID(), n, b.Hash)
			wanted++
		}
	}
	return indexed
}
