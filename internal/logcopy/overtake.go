package logcopy

import (
	"context"
	"sync"
	"time"
)

// Tails are written one after the other. A notice that came just after one began would wait for two writes. So a
// further tail begins at once, from the end of the last that the store has taken. A restore takes tails that overlap.

// keepOvertaking begins such a write at each call to hurry, until the write that is under way has ended.
func (w *Writer) keepOvertaking(ctx, writing context.Context, hurried <-chan struct{}, writes *sync.WaitGroup) {
	for {
		select {
		case <-writing.Done():
			return
		case <-hurried:
		}
		_, hurried = w.hurried.Watch()
		writes.Go(func() { w.overtake(ctx) })
	}
}

// overtake may fail, or do nothing. The next tail has the same entries.
func (w *Writer) overtake(ctx context.Context) {
	defer w.overtaking.Add(-1)
	if w.overtaking.Add(1) > maxOvertaking {
		return
	}
	owner, tails := w.owner(), w.unbroken.Load()
	if whole := w.whole.Load(); whole.history != tails.last.history { // The history's first tail is under way.
		tails = run{whole, whole}
	}
	if owner == nil || tails.last.history != owner.History || w.tailFails() {
		return
	}
	tail := w.log.Tail(tails.last.index)
	continues := tail != nil && tail.History.Name == owner.History && tail.After() == tails.last.index
	if !continues || tail.Index <= w.begun.Load() {
		return
	}
	w.begun.Store(tail.Index)
	name := part{owner.Restore, owner.History, tail.After(), tail.Index}
	if w.besideCount(ctx, func() error { return w.writePart(ctx, owner, name, tail) }) != nil {
		w.doubtedAt.Store(time.Now())
		return
	}
	w.noting.Lock()
	defer w.noting.Unlock()
	if tails.last.index = tail.Index; !w.overtaken.Load().last.covers(tails.last) {
		w.overtaken.Store(tails)
	}
}
