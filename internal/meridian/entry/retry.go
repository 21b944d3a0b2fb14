package entry

import (
	"sync"
	"time"
)

const (
	// patience is how long after it was due a check is given up.
	patience = 10 * time.Second
	// While nothing comes back valid, as in a halt or without a quorum, the new
	// checks are probes enough, and a retry waits at least stalledWait.
	stalledWait = time.Second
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
	// flowed is when the newest check that came back valid was submitted.
	flowed   time.Time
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

// flowing notes that a check submitted at that time came back valid.
func (r *retries) flowing(submitted time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if submitted.After(r.flowed) {
		r.flowed = submitted
	}
}

// take returns the checks to ask again now, and those to give up.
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
			for ; len(queue) > 0; queue[0], queue = nil, queue[1:] {
				if q := queue[0]; now.Sub(q.due) > patience {
					hopeless = append(hopeless, q)
				} else if r.ripe(q, ladders[reason][rung], now) && r.budget >= reserves[reason]+1 {
					r.budget--
					again = append(again, q)
				} else {
					break
				}
			}
			queues[rung] = queue
		}
	}
	return again, hopeless
}

func (r *retries) ripe(q *question, wait time.Duration, now time.Time) bool {
	if r.flowed.Before(q.submitted) {
		wait = max(wait, stalledWait)
	}
	return now.Sub(q.parked) >= wait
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
