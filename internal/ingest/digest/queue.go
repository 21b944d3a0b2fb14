package digest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// A queue takes in blocks until this many have no digest, or this many are undecided.
	maxUndigested = 128
	maxTasks      = 4096

	// After a failure a block is left for minRetry, doubling up to maxRetry, and for
	// retryCostFactor times as long as the failure took, up to maxCostlyRetry.
	minRetry, maxRetry = 100 * time.Millisecond, 2 * time.Second
	retryCostFactor    = 2
	maxCostlyRetry     = 10 * time.Second
	// unreadableFor is how long a failure to read a chain sends our share of it to others.
	unreadableFor = 5 * time.Second
	// problemAfter is how long a block may fail before an operator is told.
	problemAfter = 3 * time.Second
	// sightingLife is how long a block that one node has shown may take to be agreed, unless a rival is first.
	sightingLife = 30 * time.Second
	// largeLife is how long a large block stays its digester's to read, even if it is rolled back first. Checks
	// still ask about its logs, and each validator would otherwise fetch its receipts for itself.
	largeLife = 5 * time.Second
)

// queue has one chain's blocks that need work, whoever is to do it.
type queue struct {
	chain int
	tasks []*task
	byID  map[blockID]*task
	// Every block up to admitted that needs work has a task, as long as the chain has that revision.
	admitted api.Block
	revision uint64
	// sightedOn is the parent of the last block that was taken in before it was agreed.
	sightedOn api.Block

	fetches, heldClaims int
	unreadableUntil     time.Time
}

func newQueue(chain int) *queue { return &queue{chain: chain, byID: map[blockID]*task{}} }

// phase is what this validator is doing with a block.
type phase uint8

const (
	idle phase = iota
	fetching
	// stalled: it is fetching, but every node has kept it waiting.
	stalled
	comparing
	// stuck: it is comparing, but lacks something that another validator may have.
	stuck
	// oversize: it has found too many logs, and will not look again.
	oversize
)

// Why a task is started. They label a metric.
const (
	whyTurn      = "turn"
	whyPassed    = "passed"
	whyUnclaimed = "unclaimed"
	whyRetry     = "retry"
)

// task is a block whose digest, or whose logs, somebody has yet to provide.
type task struct {
	// These never change. logs is a guess.
	chain              int
	block              api.Block
	parent             api.Block
	time, logs, ticket uint64
	seen               time.Time

	// agreed is false while only a node has shown the block. digested is whether it has a partial digest.
	agreed, digested bool
	// notice is the latest when the block was first seen to be agreed, or nil until then.
	notice *uint64
	// agreedBy is an index of the log by which it was agreed. barrier, unless zero, must be reached before it is started.
	agreedBy, barrier uint64
	phase             phase
	why               string
	heldClaims        int
	began             time.Time
	// unclaimed adds up the time for which nobody has claimed it, until looked.
	unclaimed time.Duration
	looked    time.Time

	// premature is set if it has failed before it was agreed, and so waits for that.
	premature bool
	failures  int
	notBefore time.Time
	// trouble is the latest of the errors that have kept it undecided since troubled.
	trouble  error
	troubled time.Time
}

func (t *task) id() blockID { return idOf(t.chain, t.block) }

// noteAgreed notes which notices came before the block. While a chain is stale, what falls may have fallen long ago, so all did.
func (t *task) noteAgreed(state *safety.State) {
	if t.notice == nil {
		t.notice = new(state.LatestNotice())
		if state.AnyStale() {
			*t.notice = math.MaxUint64
		}
	}
}

// promised reports whether some validator will read the block, whatever becomes of it.
func (t *task) promised(now time.Time) bool {
	return t.logs >= largeLogs && now.Sub(t.seen) < largeLife && t.failures == 0 && !t.premature
}

// ruledOut reports whether a fetch should be given up. One node's word starts it, and that node may
// have made the block up and then serve it ever so slowly. So may a chain, with a block that it has dropped.
func (t *task) ruledOut(c safety.Chain) bool {
	switch {
	case c.Has(t.block):
		return false
	case c.IsGone(t.block):
		return t.phase == stalled
	}
	return c.At(c.Top()).Block != t.parent
}

func (t *task) running() bool { return t.phase != idle && t.phase != oversize }

// follow drops the tasks that need no more work, and takes in new ones.
func (q *queue) follow(v view) {
	c, undigested := v.state.Chain(q.chain), 0
	q.tasks = slices.DeleteFunc(q.tasks, func(t *task) bool {
		needed := !t.agreed && v.now.Sub(t.seen) < sightingLife && c.At(c.Top()).Block == t.parent
		if c.Has(t.block) {
			b := c.At(t.block.Number)
			t.noteAgreed(v.state)
			t.agreed, t.agreedBy, t.digested, needed = true, cmp.Or(t.agreedBy, v.index), b.Digested, needsWork(c, b, v)
		} else if t.agreedBy > 0 && t.promised(v.now) && !v.indexed(c, t.block) {
			t.agreed = false // Its nodes may have dropped it, so a failure says nothing of them.
			return false
		}
		if !needed && !t.running() {
			delete(q.byID, t.id())
			return true
		}
		if needed && !t.digested && t.phase != oversize {
			undigested++
		}
		return false
	})
	if !c.Has(q.admitted) || q.admitted.Number < c.Matched() || q.revision != c.Revision() {
		q.admitted, q.revision = c.At(c.Matched()).Block, c.Revision()
	}
	for q.admitted.Number < c.Top() && undigested < maxUndigested && len(q.tasks) < maxTasks {
		b := c.At(q.admitted.Number + 1)
		if q.admitted = b.Block; q.byID[idOf(q.chain, b.Block)] == nil && needsWork(c, b, v) {
			t := q.add(c, b.Block, b.Time, v.now)
			t.noteAgreed(v.state)
			if t.agreed, t.agreedBy, t.digested = true, v.index, b.Digested; !b.Digested {
				undigested++
			}
		}
	}
}

// needsWork says so of a block on the branch. Of an invalid one only the logs are needed, to know its consumers.
func needsWork(c safety.Chain, b safety.Block, v view) bool {
	if b.Level == 0 {
		return !v.indexed(c, b.Block)
	}
	return !b.Complete
}

func (q *queue) add(c safety.Chain, b api.Block, timestamp uint64, now time.Time) *task {
	t := &task{chain: q.chain, block: b, parent: c.At(b.Number - 1).Block, time: timestamp, logs: weigh(c), seen: now, looked: now}
	t.ticket = ticket(q.chain, b.Number, timestamp, c.At(b.Number-1).Time)
	q.tasks, q.byID[t.id()] = append(q.tasks, t), t
	return t
}

// sight takes in a block that a node has shown, so that it is fetched while the other nodes and the
// agreed log catch up. A node may have made it up, so only one is taken for each agreed head.
func (q *queue) sight(c safety.Chain, h ethrpc.Header, now time.Time) {
	top := c.At(c.Top()).Block
	if h.Number == top.Number+1 && h.Parent == top.Hash && q.sightedOn != top && q.byID[idOf(q.chain, h.Block())] == nil {
		q.sightedOn = top
		q.add(c, h.Block(), h.Time, now)
	}
}

// crowds reports whether the chain's blocks hold so many messages that a task should not keep its own.
func (q *queue) crowds(t *task, state *safety.State) bool {
	return q.heldClaims >= maxHeldClaims && t.block.Number > state.Chain(q.chain).Matched()+1
}

// enter moves a task to a phase in which it holds so many messages.
func (q *queue) enter(t *task, next phase, heldClaims int) {
	slots := func(p phase) int {
		if p == fetching || p == stalled {
			return 1
		}
		return 0
	}
	q.fetches += slots(next) - slots(t.phase)
	q.heldClaims += heldClaims - t.heldClaims
	t.phase, t.heldClaims = next, heldClaims
}

func (q *queue) begin(t *task, now time.Time) {
	t.began = now
	q.enter(t, fetching, 0)
}

// noteProgress says whether a fetch has stalled, or is getting on again.
func (q *queue) noteProgress(t *task, overdue bool, now time.Time) {
	switch {
	case overdue && t.phase == fetching:
		q.enter(t, stalled, 0)
		q.noteUnreadable(t, now)
	case !overdue && t.phase == stalled:
		q.enter(t, fetching, 0)
	}
}

// noteUnreadable blames the chain's nodes, unless the fault is likely the block's own.
func (q *queue) noteUnreadable(t *task, now time.Time) {
	if t.agreed && t.failures == 0 {
		q.unreadableUntil = now.Add(unreadableFor)
	}
}

func (q *queue) noteFetched(t *task) {
	q.enter(t, comparing, 0)
	q.unreadableUntil, t.trouble = time.Time{}, nil
}

// noteEnd says that a task has stopped running, after a time. If it failed, it may be tried again.
func (q *queue) noteEnd(t *task, err error, took time.Duration, now time.Time) {
	cost := took
	if t.phase == stalled {
		cost = 0 // It only waited. A long pause after that would delay the cascade once the nodes are back.
	}
	q.enter(t, idle, 0)
	switch {
	case err == nil, errors.Is(err, context.Canceled):
	case errors.Is(err, ethrpc.ErrOversize):
		t.phase = oversize
	case !t.agreed:
		t.premature = true // Only one node had it, so the failure says little.
	default:
		q.noteUnreadable(t, now)
		t.notBefore = now.Add(max(min(minRetry<<min(t.failures, 10), maxRetry), min(retryCostFactor*cost, maxCostlyRetry)))
		t.failures++
		t.noteTrouble(err, now.Add(-took))
	}
}

func (t *task) noteTrouble(err error, since time.Time) {
	if t.trouble == nil {
		t.troubled = since
	}
	t.trouble = err
}

// problems names the first block that has each kind of problem.
func (q *queue) problems(now time.Time) (problems []api.Problem) {
	// Tasks are in the order of their arrival, and the block that holds the others up is the lowest.
	for _, t := range slices.SortedStableFunc(slices.Values(q.tasks), func(a, b *task) int { return cmp.Compare(a.block.Number, b.block.Number) }) {
		var kind api.ProblemKind
		var detail string
		switch {
		case t.phase == oversize && t.agreed:
			kind, detail = api.ProblemOversize, "has more logs than tuning.max_block_logs allows, or larger receipts than limits.memory_mb does, and stays local-unsafe"
		case t.trouble == nil || now.Sub(t.troubled) < problemAfter:
			continue
		case errors.Is(t.trouble, safety.ErrInvalidRecord):
			kind, detail = api.ProblemUnrecordable, "has a digest that cannot be recorded: "+t.trouble.Error()
		default:
			kind, detail = api.ProblemUnreadable, "cannot be read: "+strings.ReplaceAll(t.trouble.Error(), "\n", "; ")
		}
		if !slices.ContainsFunc(problems, func(p api.Problem) bool { return p.Kind == kind }) {
			problems = append(problems, api.Problem{Kind: kind, Block: new(t.block), Detail: fmt.Sprintf("block %v %.400s", t.block, detail)})
		}
	}
	return problems
}
