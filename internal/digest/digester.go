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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/compare"
	"github.com/meridian-network/belay/internal/replica"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/source"
	"github.com/meridian-network/belay/internal/watch"
)

const (
	schedulePace = 25 * time.Millisecond
	// patience is how long each validator leaves a block to the one ranked before it.
	// That one is alive, or it would not be ranked, so it may only be cut off from the chain.
	patience = 700 * time.Millisecond
	// waitingPatience is the same for a block that waits for a source which nobody has.
	waitingPatience = 4 * time.Second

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
	Source  *source.Chain
	Watcher *watch.Watcher
}

// Digester does a validator's share of the digesting.
type Digester struct {
	Replica    *replica.Replica
	Logs       compare.Logs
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

	shares  shares
	queues  []*queue
	workers sync.WaitGroup
}

// queue is the digester's state for one chain.
type queue struct {
	fetches, heldClaims atomic.Int64
	// The rest belongs to the scheduling goroutine.
	pending map[common.Hash]*pendingBlock
	// indexed is a block up to which the log index is known to hold the branch.
	indexed api.Block
}

// pendingBlock is a block whose digest, or whose logs, somebody has yet to provide.
type pendingBlock struct {
	// since is when it was seen, or last changed in what can be done for it.
	since   time.Time
	stage   stage
	running atomic.Bool
}

type stage uint8

const (
	undigested stage = iota
	hashed
	waiting
	sourceArrived
)

// Run digests until ctx ends.
func (d *Digester) Run(ctx context.Context) {
	defer d.workers.Wait()
	d.Logs.ForBlock = true
	ticker := time.NewTicker(schedulePace)
	defer ticker.Stop()
	began := time.Now()
	for tick, ready := false, false; ; {
		snapshot, changed := d.Replica.Watch()
		d.shares.deal(snapshot.State, d.Workers())
		for i, chain := range d.Chains() {
			if i >= len(snapshot.Network().Chains) {
				break
			}
			if i == len(d.queues) {
				d.queues = append(d.queues, &queue{pending: map[common.Hash]*pendingBlock{}})
			}
			d.schedule(ctx, snapshot.State, i, chain)
			if tick {
				d.refill(snapshot.Chain(i), d.queues[i])
			}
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

// schedule starts on each block of a chain for which this validator's turn has come, oldest first.
func (d *Digester) schedule(ctx context.Context, state *safety.State, i int, chain Chain) {
	c, q := state.Chain(i), d.queues[i]
	for n := c.Matched() + 1; n <= min(c.Top(), c.Matched()+maxBacklog); n++ {
		b := c.At(n)
		// Of an invalid block only the logs are needed, to know its consumers.
		if b.Level != 0 && b.Complete || b.Level == 0 && d.Logs.Index.Has(c.ID(), n, b.Hash) {
			continue
		}
		p := q.note(b.Hash, d.stageOf(state, c, b))
		if p.running.Load() || !p.due(d.rank(i, b)) || q.fetches.Load() >= maxFetches ||
			(q.heldClaims.Load() >= maxHeldClaims && n > c.Matched()+1) {
			continue
		}
		p.running.Store(true)
		q.fetches.Add(1)
		d.workers.Go(func() {
			defer p.running.Store(false)
			d.digest(ctx, i, chain, q, b.Block)
		})
	}
	q.forgetSettled(c)
}

func (d *Digester) stageOf(state *safety.State, c safety.Chain, b safety.Block) stage {
	arrived := func(w safety.Wait) bool {
		source := state.Chain(int(w.Chain))
		if w.Number > source.Top() {
			return source.At(source.Top()).Time >= b.Time
		}
		return w.Number <= source.Height(api.Finalized) || d.Logs.Index.Has(source.ID(), w.Number, source.At(w.Number).Hash)
	}
	switch {
	case b.Digested && slices.ContainsFunc(b.Waits, arrived):
		return sourceArrived
	case b.Digested:
		return waiting
	case d.Logs.Index.Has(c.ID(), b.Number, b.Hash):
		return hashed
	}
	return undigested
}

func (q *queue) note(hash common.Hash, now stage) *pendingBlock {
	p := q.pending[hash]
	if p == nil {
		p = &pendingBlock{since: time.Now(), stage: now}
		q.pending[hash] = p
	} else if p.stage != now {
		p.since, p.stage = time.Now(), now
	}
	return p
}

func (p *pendingBlock) due(rank int) bool {
	if p.stage == waiting {
		// A second pair of eyes is enough. More would multiply the work whenever a chain is silent.
		return rank <= 1 && time.Since(p.since) >= time.Duration(rank)*waitingPatience
	}
	return time.Since(p.since) >= time.Duration(rank)*patience
}

// forgetSettled drops what is kept of blocks that need no more work.
func (q *queue) forgetSettled(c safety.Chain) {
	if c.Matched() == c.Top() || len(q.pending) > 2*maxBacklog {
		for hash, p := range q.pending {
			if !p.running.Load() {
				delete(q.pending, hash)
			}
		}
	}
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
