package entry

import (
	"slices"
	"sort"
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
	// flowed is when the newest check that got through was submitted.
	flowed   time.Time
	scouted  time.Time
	budget   float64
	refilled time.Time
}

func newRetries(perSecond float64, now time.Time) *retries {
	r := &retries{perSecond: max(perSecond, 1), refilled: now}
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
	most := r.perSecond * savedSeconds
	r.budget = min(most, r.budget+r.perSecond*budgetShare*now.Sub(r.refilled).Seconds())
	r.refilled = now
	// Early checks leave half the savings to the unsure, whose wait counts as latency.
	reserves := [...]float64{unsure: 0, early: most / 2}
	for reason, queues := range r.queues {
		for rung, queue := range queues {
			for ; len(queue) > 0 && now.Sub(queue[0].due) > patience; queue[0], queue = nil, queue[1:] {
				hopeless = append(hopeless, queue[0])
			}
			from, to := r.ripe(queue, ladders[reason][rung], now)
			from = max(from, to-int(max(0, r.budget-reserves[reason])))
			r.budget -= float64(to - from)
			again = append(again, queue[from:to]...)
			queues[rung] = slices.Delete(queue, from, to)
		}
	}
	return again, hopeless
}

// ripe returns the stretch of a queue that has waited its time, and has been
// overtaken by a check that was answered. Failing that, it may offer the oldest as a scout.
func (r *retries) ripe(queue []*question, wait time.Duration, now time.Time) (from, to int) {
	waited := sort.Search(len(queue), func(i int) bool { return now.Sub(queue[i].parked) < wait })
	overtaken := sort.Search(waited, func(i int) bool { return r.flowed.Before(queue[i].submitted) })
	if overtaken == 0 && waited > 0 && now.Sub(queue[0].parked) >= stalledAfter && now.Sub(r.scouted) >= scoutEvery {
		r.scouted = now
		return 0, 1
	}
	return 0, overtaken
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
	return left
}
