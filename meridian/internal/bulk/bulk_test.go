package bulk

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestCallersShareTheSlotsAndMissNothing(t *testing.T) {
	var busy atomic.Int64
	var callers sync.WaitGroup
	for _, count := range []int{0, 1, 7, 8, 1000} {
		callers.Go(func() {
			visits := make([]int, count)
			err := Each(t.Context(), count, 7, func(first, end int) {
				if now := busy.Add(1); now > int64(cap(slots)) {
					t.Errorf("%d pieces run in %d slots", now, cap(slots))
				}
				defer busy.Add(-1)
				runtime.Gosched()
				for i := first; i < end; i++ {
					visits[i]++
				}
			})
			if err != nil || !slices.Equal(visits, slices.Repeat([]int{1}, count)) {
				t.Errorf("the numbers were visited %v times (%v)", visits, err)
			}
		})
	}
	callers.Wait()
}

func TestEachEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var pieces atomic.Int64
	err := Each(ctx, 1_000_000, 1, func(int, int) { pieces.Add(1); cancel() })
	if !errors.Is(err, context.Canceled) || pieces.Load() > int64(cap(slots)) {
		t.Errorf("it did %d pieces, and returned %v", pieces.Load(), err)
	}
}
