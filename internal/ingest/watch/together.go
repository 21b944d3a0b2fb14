package watch

import (
	"sync"
	"time"
)

// With many chains, checks want new readings all the time, and each poll would wake the validator and a node by itself.
// So above a certain rate, those polls wait and go out together. All checks that want one node by then share its poll,
// which is still sent after each of them arrived. The gate's polls never wait. See journal/polls.md.

const (
	// A validator sends checks' polls at once while they are pollSpacing apart on average, with unspacedPolls to spare.
	pollSpacing   = 400 * time.Microsecond
	unspacedPolls = 64
	// maxPollDelay and maxSpareWait together must leave room within a check's 50 ms.
	maxPollDelay = 15 * time.Millisecond
)

// pollQueue holds the polls that wait to go out together. The zero pollQueue is ready for use.
type pollQueue struct {
	mu      sync.Mutex
	waiting []*demand
	// due is when the next polls may go.
	due time.Time
}

// add sees that some nodes are asked after a time. It returns when that will be.
func (q *pollQueue) add(pollers []*demand, since, now time.Time) time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	timerIsSet := len(q.waiting) > 0
	for _, p := range pollers {
		if p.prompt.sent.after(since) || !since.After(p.queuedSince) {
			continue
		}
		if p.queuedSince.IsZero() {
			q.waiting = append(q.waiting, p)
		}
		p.queuedSince = since
	}
	switch {
	case len(q.waiting) == 0:
		return now
	case timerIsSet:
	case q.due.After(now):
		time.AfterFunc(q.due.Sub(now), q.sendWhenDue)
	default:
		q.send(now)
		return now
	}
	return now.Add(max(0, q.due.Sub(now)))
}

func (q *pollQueue) sendWhenDue() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.send(time.Now())
}

func (q *pollQueue) send(now time.Time) {
	owed := max(q.due.Sub(now), -unspacedPolls*pollSpacing) + time.Duration(len(q.waiting))*pollSpacing
	q.due = now.Add(min(owed, maxPollDelay))
	for _, p := range q.waiting {
		p.prompt.since(p.queuedSince)
		p.queuedSince = time.Time{}
	}
	q.waiting = q.waiting[:0]
}
