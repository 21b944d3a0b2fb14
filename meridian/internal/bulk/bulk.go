// Package bulk shares a process's cores among its heavy work, such as building blocks. It leaves some cores free,
// because Go looks for network traffic only on an idle one: a node would answer late while its neighbours built.
package bulk

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// slots has an element for each piece of work under way. Two cores in three may have one.
var slots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*2/3))

// Each cuts the numbers from 0 up to count into pieces of some size, and calls work for each, side by side.
// Callers take turns piece by piece, so a piece should take a few milliseconds. Each stops early if ctx ends.
func Each(ctx context.Context, count, size int, work func(first, end int)) error {
	var taken atomic.Int64
	take := func() {
		for ctx.Err() == nil {
			first := int(taken.Add(int64(size))) - size
			if first >= count {
				return
			}
			slots <- struct{}{}
			if ctx.Err() == nil {
				work(first, min(first+size, count))
			}
			<-slots
		}
	}
	var helpers sync.WaitGroup
	for range min(cap(slots), (count+size-1)/size) - 1 {
		helpers.Go(take)
	}
	take()
	helpers.Wait()
	return ctx.Err()
}

// InOrder is [Each] with one piece after another. It keeps its slot between them, or each piece would wait for all
// the pieces of every other caller.
func InOrder(ctx context.Context, count, size int, work func(first, end int)) error {
	slots <- struct{}{}
	defer func() { <-slots }()
	for first := 0; first < count && ctx.Err() == nil; first += size {
		work(first, min(first+size, count))
	}
	return ctx.Err()
}
