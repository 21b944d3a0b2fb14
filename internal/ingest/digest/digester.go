// Package digest turns blocks into what the core needs to know of them.
//
// Digesting is the heavy work: fetch a block's receipts, hash its logs, share the
// hashes, and compare each message that it consumes with its source. The result
// names the block hashes that it holds for, so it needs no owner and no lock.
// Validators are ranked for each block. The first digests it, and the next steps
// in if no result comes.
package digest

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	schedulePace = 25 * time.Millisecond
	// maxWarmUp bounds the wait for logs that nobody may have any more.
	maxWarmUp = 90 * time.Second
	// recentPast is how far back new blocks draw on so many final ones that fetching
	// them on demand would take seconds. Before the anchors, the others are no better off.
	recentPast = 10 * time.Minute

	// For each chain: blocks being fetched, blocks looked at, and messages held while they wait.
	maxFetches     = 3
	maxBacklog     = 4096
	maxHeldClaims  = 1 << 18
	maxWantsAtOnce = 8
)

// Chain is a validator's access to one chain.
type Chain struct {
	Source  *ethrpc.Chain
	Watcher *watch.Watcher
}

// Digester does a validator's share of the digesting.
type Digester struct {
	Replica    *cluster.Replica
	Logs       verdict.Logs
	Settlement *watch.Watcher
	// Chains returns the chains followed so far, by index.
	Chains func() []Chain
	// Rank gives this validator's place, from 0, in the queue of live validators for a ticket.
	Rank func(ticket uint64) int
	// Workers counts those validators.
	Workers func() int
	// Ready is called once the log index holds enough for this validator to take its share.
	Ready  func()
	Logger *slog.Logger

	queues  []*queue
	workers sync.WaitGroup
	// fetched tells that a fetch has ended, and so another may begin.
	fetched latest.Prompt
}

// queue is the digester's state for one chain.
type queue struct {
	fetches, heldClaims atomic.Int64
	// The rest belongs to the scheduling goroutine.
	pending map[common.Hash]*pendingBlock
	// indexed is a block up to which the log index is known to hold the branch.
	indexed api.Block
}

// Run digests until ctx ends.
func (d *Digester) Run(ctx context.Context) {
	defer d.workers.Wait()
	d.Logs.ForBlock, d.fetched = true, latest.NewPrompt()
	ticker := time.NewTicker(schedulePace)
	defer ticker.Stop()
	began := time.Now()
	for tick, ready := false, false; ; {
		snapshot, changed := d.Replica.Watch()
		for len(d.queues) < min(len(d.Chains()), len(snapshot.Network().Chains)) {
			d.queues = append(d.queues, &queue{pending: map[common.Hash]*pendingBlock{}})
		}
		d.schedule(ctx, snapshot.State)
		for i := 0; tick && i < len(d.queues); i++ {
			d.refill(snapshot.Chain(i), d.queues[i])
		}
		// Until then every digest here would wait for fetches, and hold up all chains.
		if tick && !ready && (d.caughtUp(snapshot.State) || time.Since(began) > maxWarmUp) {
			ready = true
			d.Ready()
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
			tick = false
		case <-d.fetched:
			tick = false
		case <-ticker.C:
			tick = true
		}
	}
}

func (d *Digester) caughtUp(state *safety.State) bool {
	for i, q := range d.queues {
		c, anchor := state.Chain(i), state.Network().Chains[i].Anchor
		if q.indexed.Number < c.Height(api.CrossUnsafe) || !d.Logs.Filler.FilledBack(c.ID(), recentPast, anchor.Number) {
			return false
		}
	}
	return true
}

// refill asks for the logs of unfinalized blocks that others have digested, but whose
// hashes never came: newest first, as those are what checks ask about.
func (d *Digester) refill(c safety.Chain, q *queue) {
	if !c.Has(q.indexed) {
		q.indexed = c.At(c.Height(api.Finalized)).Block
	}
	for n := q.indexed.Number + 1; n <= c.Top() && d.Logs.Index.Has(c.ID(), n, c.At(n).Hash); n++ {
		q.indexed = c.At(n).Block
	}
	wanted := 0
	for n := c.Top(); n > q.indexed.Number && wanted < maxWantsAtOnce; n-- {
		if b := c.At(n); b.Digested && !d.Logs.Index.Has(c.ID(), n, b.Hash) {
			d.Logs.Filler.Want(c.ID(), n, b.Hash)
			wanted++
		}
	}
}
