package entry

import (
	"math"
	"sync"
	"time"
)

const (
	// patience is how long after it was due a check is given up.
	patience = 10 * time.Second
	// While nothing comes back valid, as in a halt or without a quorum, the new
	// checks are probes enough, and retries wait. In case there are no new checks,
	// after stalledAfter a single retry scouts now and then.
	stalledAfter = time.Second
	scoutEvery   = 100 * time.Millisecond
	// Retries add at most budgetShare to the stated rate. Unspent budget is saved
	// for up to savedSeconds of checks, so that a failover's can all go at once.
	budgetShare  = 0.5
	savedSeconds = 2
	// leastBudgetRate stands in for a lower stated rate. So light a load can swamp
	// nothing, and rationing its retries would only be charged to Belay as latency.
	leastBudgetRate = 2000
)

// The two reasons to try again.
const (
	// unsure: no validator could say, which may change at any moment.
	unsure = iota
	// early: the message is not yet seen or not yet at its level, or there is a halt.
	early
)

// ladders holds, for each reason, the wait before each retry.
var ladders = [...][]time.Duration{
	unsure: {
		5 * time.Millisecond, 15 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond,
		400 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second,
	},
	early: {200 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second},
}

// retries holds the checks that wait to be asked again.
type retries struct {
	perSecond float64

	mu sync.Mutex
	// queues has one queue for each rung of each ladder. All in a queue wait equally
	// long, so the first is always the next.
	queues [len(ladders)][][]*question
	ready  backlog
	// flowed is when the newest check that got through was submitted.
	flowed   time.Time
	scouted  time.Time
	budget   float64
	refilled time.Time
}

func newRetries(perSecond float64, now time.Time) *retries {
	r := &retries{perSecond: perSecond, refilled: now, ready: backlog{}}
	r.budget = r.perSecond * savedSeconds
	for reason, ladder := range ladders {
		r.queues[reason] = make([][]*question, len(ladder))
	}
	return r
}

// park takes a check that got no definite answer, unless it has had all its tries.
func (r *retries) park(q *question, wasUnsure bool, now time.Time) bool {
	reason := early
	if wasUnsure {
		reason = unsure
	}
	rung := q.tries[reason]
	if rung == len(ladders[reason]) {
		return false
	}
	q.tries[reason]++
	q.parked = now
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queues[reason][rung] = append(r.queues[reason][rung], q)
	return true
}

// flowing notes that a check submitted at that time got through.
func (r *retries) flowing(submitted time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if submitted.After(r.flowed) {
		r.flowed = submitted
	}
}

// take returns the checks to ask again now, and those to give up. When the budget
// is short the newest go first: the oldest are late already, and would only make
// the others late too.
func (r *retries) take(now time.Time) (again, hopeless []*question) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget = min(r.perSecond*savedSeconds, r.budget+r.perSecond*budgetShare*now.Sub(r.refilled).Seconds())
	r.refilled = now
	for reason, queues := range r.queues {
		for rung, queue := range queues {
			for ; len(queue) > 0 && r.ripe(queue[0], ladders[reason][rung], now); queue[0], queue = nil, queue[1:] {
				r.ready.add(queue[0])
			}
			queues[rung] = queue
		}
	}
	hopeless = r.ready.takeBefore(now.Add(-patience))
	again = r.ready.takeNewest(int(r.budget))
	r.budget -= float64(len(again))
	return again, hopeless
}

// ripe reports whether a check is to leave its queue: because it is past hope, or
// because it has waited its time and a later check has got through, or as a scout.
func (r *retries) ripe(q *question, wait time.Duration, now time.Time) bool {
	switch waited := now.Sub(q.parked); {
	case now.Sub(q.due) > patience+backlogGrain:
		return true
	case waited < wait:
		return false
	case !r.flowed.Before(q.submitted):
		return true
	case waited >= stalledAfter && now.Sub(r.scouted) >= scoutEvery:
		r.scouted = now
		return true
	}
	return false
}

// drain returns all that still wait.
func (r *retries) drain() (left []*question) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, queues := range r.queues {
		for rung, queue := range queues {
			left, queues[rung] = append(left, queue...), nil
		}
	}
	return append(left, r.ready.takeNewest(math.MaxInt)...)
}
