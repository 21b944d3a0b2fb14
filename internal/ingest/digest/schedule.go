package digest

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// Each validator leaves a block to the one ranked before it for a while. That one is
	// alive, or it would not be ranked, so it is cut off from the chain or only busy.
	// After a cascade every chain publishes several blocks at once, and stepping in then
	// would double the work just when there is most. So patience grows with the backlog.
	minPatience    = 700 * time.Millisecond
	maxPatience    = 3 * time.Second
	patiencePerLog = 5 * time.Microsecond
	// waitingPatience is for a block that waits for a source which nobody has.
	waitingPatience = 4 * time.Second
)

// pendingBlock is a block whose digest, or whose logs, somebody has yet to provide.
type pendingBlock struct {
	// since is when it was seen, or last changed in what can be done for it.
	since time.Time
	stage stage
	// patience is how long each validator leaves it to the one ranked before.
	patience time.Duration
	running  atomic.Bool
}

type stage uint8

const (
	undigested stage = iota
	hashed
	waiting
	sourceArrived
)

// job is a pending block that this validator is not working on.
type job struct {
	*pendingBlock
	chain int
	block safety.Block
	// logs is a guess.
	logs uint64
}

// schedule starts on each block for which this validator's turn has come. The oldest
// go first, as later ones wait for them, and of those the largest, as it takes longest.
func (d *Digester) schedule(ctx context.Context, state *safety.State) {
	jobs, backlogLogs := d.survey(state)
	patience := min(maxPatience, minPatience+patiencePerLog*time.Duration(backlogLogs)/time.Duration(d.Workers()))
	jobs = slices.DeleteFunc(jobs, func(j job) bool {
		j.patience = max(j.patience, patience)
		return !j.due(d.Rank(ticket(j.chain, j.block)))
	})
	slices.SortFunc(jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.block.Time, b.block.Time), cmp.Compare(b.logs, a.logs))
	})
	for _, j := range jobs {
		q := d.queues[j.chain]
		crowded := q.heldClaims.Load() >= maxHeldClaims && j.block.Number > state.Chain(j.chain).Matched()+1
		if !crowded && q.fetches.Load() < maxFetches {
			d.start(ctx, j, q)
		}
	}
}

// survey lists the jobs of all chains, and guesses how many logs nobody has hashed yet.
func (d *Digester) survey(state *safety.State) (jobs []job, backlogLogs uint64) {
	for i, q := range d.queues {
		c := state.Chain(i)
		for n := c.Matched() + 1; n <= min(c.Top(), c.Matched()+maxBacklog); n++ {
			b := c.At(n)
			// Of an invalid block only the logs are needed, to know its consumers.
			if b.Level != 0 && b.Complete || b.Level == 0 && d.Logs.Index.Has(c.ID(), n, b.Hash) {
				continue
			}
			p := q.note(b.Hash, d.stageOf(state, c, b))
			if p.stage == undigested {
				backlogLogs += weigh(c)
			}
			if !p.running.Load() {
				jobs = append(jobs, job{p, i, b, weigh(c)})
			}
		}
		q.forgetSettled(c)
	}
	return jobs, backlogLogs
}

func (d *Digester) start(ctx context.Context, j job, q *queue) {
	j.running.Store(true)
	q.fetches.Add(1)
	d.workers.Go(func() {
		defer j.running.Store(false)
		d.digest(ctx, j.chain, q, j.block.Block, func() {
			q.fetches.Add(-1)
			d.fetched.Send()
		})
	})
}

func (p *pendingBlock) due(rank int) bool {
	if p.stage == waiting {
		// A second pair of eyes is enough. More would multiply the work whenever a chain is silent.
		return rank <= 1 && time.Since(p.since) >= time.Duration(rank)*waitingPatience
	}
	return time.Since(p.since) >= time.Duration(rank)*p.patience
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
