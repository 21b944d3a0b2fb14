// Package bulk shares a process's cores among its heavy work, such as building blocks. It leaves some cores free,
// because Go looks for network traffic only on an idle one: a node would answer late while its neighbours built.
package bulk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

type dueKey struct{}

// Due returns a context whose work goes ahead of any that is due later. Other work is due when it is asked for.
func Due(ctx context.Context, due time.Time) context.Context {
	return context.WithValue(ctx, dueKey{}, due)
}

type aheadKey struct{}

// Ahead returns a context for work before the run, which may take more of the cores.
func Ahead(ctx context.Context) context.Context { return context.WithValue(ctx, aheadKey{}, true) }

func poolOf(ctx context.Context) *pool {
	if ctx.Value(aheadKey{}) != nil {
		return slotsAhead
	}
	return slots
}

// Each cuts the numbers from 0 up to count into pieces of some size, and calls work for each, side by side.
// Work that is due sooner gets its turn between pieces, so a piece should take a few milliseconds. Each stops early
// if ctx ends.
func Each(ctx context.Context, count, size int, work func(first, end int)) error {
	return share(ctx, min(poolOf(ctx).size, (count+size-1)/size), count, size, work)
}

// InOrder is [Each] with one piece after another.
func InOrder(ctx context.Context, count, size int, work func(first, end int)) error {
	return share(ctx, 1, count, size, work)
}

func share(ctx context.Context, workers, count, size int, work func(first, end int)) error {
	due, ok := ctx.Value(dueKey{}).(time.Time)
	if !ok {
		due = time.Now()
	}
	slots := poolOf(ctx)
	var taken atomic.Int64
	// Once the last piece is taken, nobody waits for a slot any more.
	wanted, allTaken := context.WithCancel(ctx)
	defer allTaken()
	worker := func() {
		for held := slots.take(wanted, due); held; held = slots.yield(wanted, due) {
			first := int(taken.Add(int64(size))) - size
			if first+size >= count {
				allTaken()
			}
			if first < count && ctx.Err() == nil {
				work(first, min(first+size, count))
			}
			if wanted.Err() != nil {
				slots.give()
				return
			}
		}
	}
	var helpers sync.WaitGroup
	for range workers - 1 {
		helpers.Go(worker)
	}
	if count > 0 {
		worker()
	}
	helpers.Wait()
	return ctx.Err()
}
