package admit

import (
	"container/heap"
	"container/list"
	"time"
)

// burst is how long a class may have been idle, and still spend that time's worth at once.
const burst = 20 * time.Millisecond

// queue gives out turns at a fixed rate of CPU time, and gives the next one to the lane that has
// spent least (start-time fair queueing). It is passive: it is told the time, and never waits.
type queue struct {
	cores float64
	// paidUntil is when the class will have earned all that it has spent. A turn is due unless that is in the future.
	paidUntil time.Time
	// level is about what the lane that was served last had spent. A lane that was idle starts from there, so it cannot save up.
	level time.Duration
	// active has the lanes in which turns wait, and waiting counts those turns.
	active  laneHeap
	waiting int
}

// lane has one account's turns, which are served in order.
type lane struct {
	spent time.Duration
	turns list.List
	// index is its place among the active lanes, while it has turns.
	index int
}

type turn struct {
	price   time.Duration
	since   time.Time
	granted chan struct{}
	lane    *lane
	// first is set if its lane was idle, and started from the queue's level.
	first bool
	// place is nil once the turn has been granted.
	place *list.Element
}

// join returns nil, having charged the price, if the lane may go ahead at once.
func (q *queue) join(l *lane, price time.Duration, now time.Time) *turn {
	if l.turns.Len() == 0 {
		l.spent = max(l.spent, q.level)
	}
	if q.waiting == 0 && q.behind(now) <= 0 {
		q.level = l.spent
		q.charge(l, price, now)
		return nil
	}
	t := &turn{price: price, since: now, granted: make(chan struct{}), lane: l, first: l.turns.Len() == 0 && l.spent == q.level}
	if t.place = l.turns.PushBack(t); l.turns.Len() == 1 {
		heap.Push(&q.active, l)
	}
	q.waiting++
	return t
}

// next returns a turn that has come due, having charged for it, or nil.
func (q *queue) next(now time.Time) *turn {
	if q.waiting == 0 || q.behind(now) > 0 {
		return nil
	}
	l := q.active[0]
	t := l.turns.Front().Value.(*turn)
	q.leave(t)
	if q.level = max(q.level, l.spent); t.first {
		// Or a stream of new addresses would hold the level still, and always go before those who wait.
		q.level += t.price / time.Duration(len(q.active)+1)
	}
	q.charge(l, t.price, now)
	return t
}

// leave takes a turn out of the queue, and reports whether it was still there.
func (q *queue) leave(t *turn) bool {
	if t.place == nil {
		return false
	}
	if t.lane.turns.Remove(t.place); t.lane.turns.Len() == 0 {
		heap.Remove(&q.active, t.lane.index)
	}
	t.place = nil
	q.waiting--
	return true
}

func (q *queue) charge(l *lane, price time.Duration, now time.Time) {
	q.forfeit(now, burst)
	q.paidUntil = q.paidUntil.Add(time.Duration(float64(price) / q.cores))
	if l.spent += price; l.turns.Len() > 0 {
		heap.Fix(&q.active, l.index)
	}
}

// forfeit gives up the time that has gone unused, beyond some.
func (q *queue) forfeit(now time.Time, beyond time.Duration) {
	q.paidUntil = now.Add(max(q.behind(now), -beyond))
}

// behind says how long it is until the next turn is due.
func (q *queue) behind(now time.Time) time.Duration { return q.paidUntil.Sub(now) }

type laneHeap []*lane

func (h laneHeap) Len() int           { return len(h) }
func (h laneHeap) Less(i, j int) bool { return h[i].spent < h[j].spent }

func (h laneHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *laneHeap) Push(l any) {
	l.(*lane).index = len(*h)
	*h = append(*h, l.(*lane))
}

func (h *laneHeap) Pop() any {
	last := len(*h) - 1
	l := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return l
}
