package admit

import (
	"testing"
	"time"
)

// An attacker that has many addresses can use a new one for each request.
func TestAStreamOfNewLanesStarvesNobody(t *testing.T) {
	const crowd, price = 200, time.Millisecond
	for name, spent := range map[string]time.Duration{"a new lane": 0, "a lane that has had a turn": price} {
		q, now := queue{cores: 1}, time.Unix(1, 0)
		q.charge(new(lane), time.Second, now)
		for range crowd {
			q.join(new(lane), price, now)
		}
		honest := q.join(&lane{spent: spent}, price, now)
		for served := 0; honest.place != nil; served++ {
			if served > 3*crowd {
				t.Fatalf("%s still waits after %d others", name, served)
			}
			q.join(new(lane), price, now)
			now = q.paidUntil
			q.next(now)
		}
	}
}
