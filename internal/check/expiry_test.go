package check

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestExpiriesGiveTheSoonestWaitAndKeepLittleRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all expiries
	var held []*waiter
	for step := range 20_000 {
		growing := step/2000%2 == 0
		if len(held) == 0 || (random.IntN(8) > 0) == growing {
			w := &waiter{until: epoch.Add(time.Duration(random.IntN(60_000)) * time.Microsecond)}
			all.add(w)
			held = append(held, w)
		} else {
			k := random.IntN(len(held))
			all.remove(held[k])
			held = slices.Delete(held, k, k+1)
		}
		next := all.next()
		if len(held) == 0 {
			if next != nil || len(all.bySlot) > 0 {
				t.Fatalf("step %d: an expiry is left with no check", step)
			}
			continue
		}
		soonest := slices.MinFunc(held, func(a, b *waiter) int { return a.until.Compare(b.until) }).until
		if last := next.checks[len(next.checks)-1]; last.until.After(next.at) || next.at.Sub(soonest) > expirySlack {
			t.Fatalf("step %d: a wait until %v ends at %v, and the soonest is until %v", step, last.until, next.at, soonest)
		}
		if cap(next.checks) > placesPerCheck*next.count {
			t.Fatalf("step %d: %d checks keep room for %d", step, next.count, cap(next.checks))
		}
	}
}
