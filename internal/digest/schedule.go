package digest

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strconv"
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

	// Only maxStreams blocks of over largeLogs are fetched at once. More would finish no
	// sooner, and would fill the network's queues, where polls and checks wait too. A
	// stream counts only for streamTurn, so that a stalled one holds up no other chain.
	largeLogs  = 4096
	streamTurn = 400 * time.Millisecond
)

var maxStreams = func() int { n, _ := strconv.Atoi(os.Getenv("X_STREAMS")); return cmp.Or(n, 1000) }()

// pendingBlock is a block whose digest, or whose logs, somebody has yet to provide.
type pendingBlock struct {
	// since is when it was seen, or last changed in what can be done for it.
	since time.Time
	stage stage
	// patience is how long each validator leaves it to the one ranked before.
	patience time.Duration
	// began is when this validator last began to fetch it.
	began             time.Time
	fetching, running atomic.Bool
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
}

// schedule starts on each block for which this validator's turn has come. The oldest
// go first, as later ones wait for them, and of those the largest, as it takes longest.
func (d *Digester) schedule(ctx context.Context, state *safety.State) {
	d.shares.deal(state, d.Workers())
	jobs, backlogLogs := d.survey(state)
	patience := min(maxPatience, minPatience+patiencePerLog*time.Duration(backlogLogs)/time.Duration(d.Workers()))
	jobs = slices.DeleteFunc(jobs, func(j job) bool {
		j.patience = max(j.patience, patience)
		return !j.due(d.rank(j.chain, j.block))
	})
	slices.SortFunc(jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.block.Time, b.block.Time), cmp.Compare(d.shares[b.chain].logs, d.shares[a.chain].logs))
	})
	d.streams = slices.DeleteFunc(d.streams, func(p *pendingBlock) bool { return !p.fetching.Load() || time.Since(p.began) > streamTurn })
	for _, j := range jobs {
		q, large := d.queues[j.chain], d.shares[j.chain].logs > largeLogs
		crowded := q.heldClaims.Load() >= maxHeldClaims && j.block.Number > state.Chain(j.chain).Matched()+1
		if crowded || q.fetches.Load() >= maxFetches || large && len(d.streams) >= maxStreams {
			continue
		}
		if large {
			d.streams = append(d.streams, j.pendingBlock)
		}
		d.start(ctx, j, q)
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
				backlogLogs += d.shares[i].logs
			}
			if !p.running.Load() {
				jobs = append(jobs, job{p, i, b})
			}
		}
		q.forgetSettled(c)
	}
	return jobs, backlogLogs
}

func (d *Digester) start(ctx context.Context, j job, q *queue) {
	j.began = time.Now()
	j.running.Store(true)
	j.fetching.Store(true)
	q.fetches.Add(1)
	d.workers.Go(func() {
		defer j.running.Store(false)
		d.digest(ctx, j.chain, q, j.block.Block, func() {
			j.fetching.Store(false)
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
