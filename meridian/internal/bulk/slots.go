package bulk

import (
	"context"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"
)

// slots are held by the pieces of work that are under way. Two cores in three may have one.
var slots = newPool(max(1, runtime.GOMAXPROCS(0)*2/3))

// slotsAhead take their place before the run. The process may then have cores that it must give up at the start.
var slotsAhead = newPool(max(1, runtime.NumCPU()*3/4))

// pool gives each free slot to the work that is due first.
type pool struct {
	size int

	mu   sync.Mutex
	free int
	// waiting is in order of due time, and is empty while any slot is free.
	waiting []*waiter
}

type waiter struct {
	due     time.Time
	granted chan struct{}
}

func newPool(size int) *pool { return &pool{size: size, free: size} }

// take waits for a slot, and reports whether it got one before ctx ended.
func (p *pool) take(ctx context.Context, due time.Time) bool {
	p.mu.Lock()
	if p.free > 0 {
		p.free--
		p.mu.Unlock()
		return true
	}
	return p.queueAndUnlock(ctx, due)
}

func (p *pool) queueAndUnlock(ctx context.Context, due time.Time) bool {
	w := &waiter{due, make(chan struct{})}
	place := sort.Search(len(p.waiting), func(i int) bool { return p.waiting[i].due.After(due) })
	p.waiting = slices.Insert(p.waiting, place, w)
	p.mu.Unlock()
	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
		return !p.withdraw(w)
	}
}

// withdraw reports whether the waiter had not been given a slot yet.
func (p *pool) withdraw(w *waiter) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	place := slices.Index(p.waiting, w)
	if place >= 0 {
		p.waiting = slices.Delete(p.waiting, place, place+1)
	}
	return place >= 0
}

func (p *pool) give() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		p.free++
		return
	}
	p.grantFirst()
}

func (p *pool) grantFirst() {
	close(p.waiting[0].granted)
	p.waiting = slices.Delete(p.waiting, 0, 1)
}

// yield lets any work that is due sooner go first, and reports whether the caller then has a slot again.
func (p *pool) yield(ctx context.Context, due time.Time) bool {
	p.mu.Lock()
	if len(p.waiting) == 0 || !p.waiting[0].due.Before(due) {
		p.mu.Unlock()
		runtime.Gosched() // Go would leave the goroutines that the piece woke on this thread for 10 ms.
		return true
	}
	p.grantFirst() // It queues under the same lock, or later work could pass it.
	return p.queueAndUnlock(ctx, due)
}
