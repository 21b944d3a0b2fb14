package check

import (
	"container/heap"
	"slices"
	"time"
)

// expirySlack is how late a wait may end, so that waits which end close together cost one wake-up.
const expirySlack = 4 * time.Millisecond

// expiry has the held checks whose waits are up by one time, and were not expirySlack earlier.
type expiry struct {
	at time.Time
	// checks has count of them, the last being one. The rest are nil, which spares moving a check when another is answered.
	checks []*waiter
	count  int
	// slot is its key in [expiries], and rank its place in their heap.
	slot time.Duration
	rank int
}

// expiries has the checks that are held, by the end of their waits. A heap of the checks themselves would
// fetch a score of them from memory for each that it adds or removes.
type expiries struct {
	// origin is the time from which slots count.
	origin  time.Time
	bySlot  map[time.Duration]*expiry
	soonest byTime
}

// expiryBytes covers an expiry, with its places in the map and the heap.
const expiryBytes = 128

func (all *expiries) bytes() int { return len(all.soonest) * expiryBytes }

// next returns nil if no check is held.
func (all *expiries) next() *expiry {
	if len(all.soonest) == 0 {
		return nil
	}
	return all.soonest[0]
}

func (all *expiries) add(w *waiter) {
	if all.bySlot == nil {
		all.origin, all.bySlot = w.until.Add(-2*maxWait), map[time.Duration]*expiry{}
	}
	slot := w.until.Sub(all.origin).Truncate(expirySlack) + expirySlack
	e := all.bySlot[slot]
	if e == nil {
		e = &expiry{at: all.origin.Add(slot), slot: slot}
		all.bySlot[slot] = e
		heap.Push(&all.soonest, e)
	}
	w.expiry, w.rank, e.checks = e, len(e.checks), append(e.checks, w)
	e.count++
}

func (all *expiries) remove(w *waiter) {
	e := w.expiry
	w.expiry, e.checks[w.rank] = nil, nil
	if e.count--; e.count == 0 {
		delete(all.bySlot, e.slot)
		heap.Remove(&all.soonest, e.rank)
		return
	}
	for e.checks[len(e.checks)-1] == nil {
		e.checks = e.checks[:len(e.checks)-1]
	}
	if cap(e.checks) > placesPerCheck*e.count {
		e.closeUp()
	}
}

// placesPerCheck bounds the room that an expiry keeps.
const placesPerCheck = 8

func (e *expiry) closeUp() {
	e.checks = slices.Clone(slices.DeleteFunc(e.checks, func(w *waiter) bool { return w == nil }))
	for rank, w := range e.checks {
		w.rank = rank
	}
}

// byTime is a heap of expiries.
type byTime []*expiry

func (h byTime) Len() int { return len(h) }

func (h byTime) Less(i, j int) bool { return h[i].slot < h[j].slot }

func (h byTime) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].rank, h[j].rank = i, j
}

func (h *byTime) Push(e any) {
	e.(*expiry).rank = len(*h)
	*h = append(*h, e.(*expiry))
}

func (h *byTime) Pop() any {
	e := (*h)[len(*h)-1]
	*h = swapOut(*h, len(*h)-1)
	return e
}
