package bulk

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareTheSlotsAndMissNothing(t *testing.T) {
	var busy atomic.Int64
	var callers sync.WaitGroup
	for _, count := range []int{0, 1, 7, 8, 1000} {
		callers.Go(func() {
			visits := make([]int, count)
			err := Each(t.Context(), count, 7, func(first, end int) {
				if now := busy.Add(1); now > int64(slots.size) {
					t.Errorf("%d pieces run in %d slots", now, slots.size)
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
	if !errors.Is(err, context.Canceled) || pieces.Load() > int64(slots.size) {
		t.Errorf("it did %d pieces, and returned %v", pieces.Load(), err)
	}
}

func TestASlotGoesToTheWorkThatIsDueFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, now := newPool(1), time.Now()
		p.take(t.Context(), now)
		givenUp, giveUp := context.WithCancel(t.Context())
		var order []time.Duration
		var waiters sync.WaitGroup
		for _, due := range []time.Duration{4, 1, 2, 5} {
			ctx := map[bool]context.Context{true: givenUp, false: t.Context()}[due == 1]
			waiters.Go(func() {
				if p.take(ctx, now.Add(due)) {
					order = append(order, due)
					p.give()
				}
			})
		}
		synctest.Wait()
		giveUp()
		synctest.Wait()
		p.yield(t.Context(), now.Add(3))
		order = append(order, 3)
		p.give()
		waiters.Wait()
		if !slices.Equal(order, []time.Duration{2, 3, 4, 5}) || p.free != 1 {
			t.Errorf("the slot went to %v, and %d are free", order, p.free)
		}
	})
}
