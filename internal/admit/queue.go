package admit

import (
	"cmp"
	"container/heap"
	"sync"
	"time"
)

const (
	// burst is how long a queue may have been idle, and still spend that time's worth at once.
	burst = 20 * time.Millisecond
	// maxRest bounds what one turn can cost the others. A turn may have been long only because the process was paused.
	maxRest = 250 * time.Millisecond
	// headStart is how much time a modest lane may use before any greedy one has its next turn. Without it,
	// each step of a handshake, or of a sequencer's burst, would wait for one turn of every attacker.
	headStart = 20 * time.Millisecond
	// yieldFactor is how many times less a queue may spend while it yields.
	yieldFactor = 8
)

// queue shares a few slots among lanes. A free slot goes to the lane that has spent the least time in them
// (start-time fair queueing). It is passive: it is told the time, and never waits.
type queue struct {
	// One lane may hold each slots at once, and there is one more. So no lane alone can keep another waiting, however long its turns.
	each int
	// cores, unless it is zero, bounds the time spent in all the slots together. They rest to keep to it.
	cores float64
	// evenTurns counts no turn as more than a quantum, in choosing who is next. A handshake has a few short steps,
	// and should not go to the back because the kernel ran another thread during one. Turns that are only asked for count
	// too: or when a crowd arrives at once, each of those steps would wait for one turn of every address.
	evenTurns bool
	// yields, if set, reports whether more urgent work is under way. Rests are then longer.
	yields func() bool

	running int
	// restUntil is when all the time that has been spent will have been earned.
	restUntil time.Time
	// floor is what a lane that was idle counts as having spent, so that it cannot save up. It trails the greedy lanes by headStart at most.
	floor time.Duration
	// ready has the lanes that have a waiter, and may hold another slot. waiting counts all waiters,
	// and busy the lanes that have a waiter or a slot.
	ready         laneHeap
	waiting, busy int
	// spare has waiters. A busy key's every request waits, so waiting must allocate nothing.
	spare sync.Pool
}

// lane is one account's place in a queue. Its waiters are served in order, but those that have begun their work go first.
// Otherwise every request of a burst would end only when the last did, and be decided twice, as the state moved meanwhile.
type lane struct {
	// rank orders the ready lanes.
	spent, rank  time.Duration
	running      int
	waiting      int
	begun, fresh line
	// untaken is as in [Account.TakeSpent].
	untaken time.Duration
	// queuedSince is when it last came to have a waiter. stayedAt is when [Account.StaysQueued] last held.
	queuedSince, stayedAt time.Time
	// index is its place among the ready lanes, if isReady.
	index           int
	isReady, isBusy bool
}

type waiter struct {
	since   time.Time
	granted chan struct{}
	lane    *lane
	// line is nil once it has its slot.
	line          *line
	ahead, behind *waiter
}

// line has waiters in order of arrival.
type line struct{ first, last *waiter }

func (l *line) push(w *waiter) {
	if w.ahead = l.last; l.last == nil {
		l.first = w
	} else {
		l.last.behind = w
	}
	l.last = w
}

func (l *line) remove(w *waiter) {
	if w.ahead == nil {
		l.first = w.behind
	} else {
		w.ahead.behind = w.behind
	}
	if w.behind == nil {
		l.last = w.ahead
	} else {
		w.behind.ahead = w.ahead
	}
	w.ahead, w.behind = nil, nil
}

// join returns nil if the lane has been given a slot at once.
func (q *queue) join(l *lane, begun bool, now time.Time) *waiter {
	if l.waiting == 0 {
		l.spent = max(l.spent, q.floor)
		if len(q.ready) == 0 && l.running < q.each && q.open(now) {
			q.start(l)
			return nil
		}
		l.queuedSince = now
	}
	w, _ := q.spare.Get().(*waiter)
	if w == nil {
		w = &waiter{granted: make(chan struct{}, 1)}
	}
	w.since, w.lane, w.line = now, l, &l.fresh
	if begun {
		w.line = &l.begun
	}
	w.line.push(w)
	l.waiting++
	q.waiting++
	q.file(l)
	return w
}

func (q *queue) open(now time.Time) bool { return q.running <= q.each && !q.restUntil.After(now) }

func (q *queue) start(l *lane) {
	q.running++
	l.running++
	q.floor = max(q.floor, l.spent-headStart)
	q.file(l)
}

// next gives a free slot to a waiter, and returns it, or nil.
func (q *queue) next(now time.Time) *waiter {
	if len(q.ready) == 0 || !q.open(now) {
		return nil
	}
	w := cmp.Or(q.ready[0].begun.first, q.ready[0].fresh.first)
	q.start(w.lane)
	q.leave(w)
	return w
}

// leave takes a waiter out of the queue, and reports whether it was still there.
func (q *queue) leave(w *waiter) bool {
	if w.line == nil {
		return false
	}
	w.line.remove(w)
	w.line = nil
	w.lane.waiting--
	q.waiting--
	q.file(w.lane)
	return true
}

// finish frees a slot, and charges for the time that it was held.
func (q *queue) finish(l *lane, took time.Duration, now time.Time) {
	q.running--
	l.running--
	q.charge(l, took, now)
}

func (q *queue) charge(l *lane, took time.Duration, now time.Time) {
	counted := took
	if q.evenTurns {
		counted = min(took, quantum)
	}
	// Without this, a stream of new addresses would hold the floor still, and always go before those who wait.
	// It rises at half the pace of the busy lanes, so that they draw away from it.
	q.floor += counted / time.Duration(2*max(q.busy, 1))
	l.spent, l.untaken = l.spent+counted, l.untaken+took
	if q.file(l); q.busy == 0 {
		q.floor = max(q.floor, l.spent) // It kept nobody waiting. Otherwise those that lay idle would have a head start on a steady client.
	}
	if q.yields != nil && q.yields() {
		took *= yieldFactor
	}
	if q.cores > 0 {
		q.restUntil = now.Add(min(max(q.restUntil.Sub(now), -burst)+time.Duration(float64(took)/q.cores), maxRest))
	}
}

// file puts a lane in its place among the ready ones, or takes it out.
func (q *queue) file(l *lane) {
	if l.isBusy {
		q.busy--
	}
	if l.isBusy = l.waiting+l.running > 0; l.isBusy {
		q.busy++
	}
	if l.rank = l.spent; q.evenTurns {
		l.rank += time.Duration(l.waiting) * quantum
	}
	was := l.isReady
	switch l.isReady = l.waiting > 0 && l.running < q.each; {
	case was && l.isReady:
		heap.Fix(&q.ready, l.index)
	case was:
		heap.Remove(&q.ready, l.index)
	case l.isReady:
		heap.Push(&q.ready, l)
	}
}

type laneHeap []*lane

func (h laneHeap) Len() int { return len(h) }

func (h laneHeap) Less(i, j int) bool { return h[i].rank < h[j].rank }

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
