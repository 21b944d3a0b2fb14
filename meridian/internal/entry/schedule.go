package entry

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
)

const maxBurstFactor = 1000

// burst multiplies the rate of checks for a while.
type burst struct {
	Factor float64
	Until  history.Time
}

// schedule says when checks are due. It never looks at answers, nor at whether
// the checks before were sent on time: that is what makes the load an open loop.
//
// Each check has a slot of 1/rate, and is due at a random instant of it. Poisson
// arrivals would let a light, short run offer less than 99% of its load by chance.
type schedule struct {
	perSecond float64
	random    *rand.Rand
	slot      time.Time // where the next check's slot begins
	bursts    *bursts
}

// bursts holds those that the entry point has been told of, with when each began here. The zero value is ready.
type bursts struct {
	mu    sync.Mutex
	began map[burst]time.Time
}

func newSchedule(from time.Time, perSecond float64, bursts *bursts, random *rand.Rand) *schedule {
	return &schedule{perSecond: perSecond, random: random, slot: from, bursts: bursts}
}

// next returns when the next check is due.
func (s *schedule) next() time.Time {
	width := float64(time.Second) / (s.perSecond * s.bursts.factor(s.slot))
	due := s.slot.Add(time.Duration(width * s.random.Float64()))
	s.slot = s.slot.Add(max(1, time.Duration(width+0.5)))
	return due
}

func (s *bursts) factor(at time.Time) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	factor := 1.0
	for b, from := range s.began {
		if history.At(at) >= b.Until+history.Span(patience) { // No lane is that far behind another.
			delete(s.began, b)
		} else if history.At(at) < b.Until && !at.Before(from) {
			factor *= b.Factor
		}
	}
	return factor
}

func (s *bursts) add(b burst, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began == nil {
		s.began = map[burst]time.Time{}
	}
	if _, repeated := s.began[b]; !repeated {
		s.began[b] = now
	}
}
