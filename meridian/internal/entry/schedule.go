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

	mu sync.Mutex
	// bursts has when each began here.
	bursts map[burst]time.Time
}

func newSchedule(from time.Time, perSecond float64, random *rand.Rand) *schedule {
	return &schedule{perSecond: perSecond, random: random, slot: from, bursts: map[burst]time.Time{}}
}

// next returns when the next check is due, or the zero time if none ever is.
func (s *schedule) next() time.Time {
	if s.perSecond == 0 {
		return time.Time{}
	}
	width := float64(time.Second) / (s.perSecond * s.factor(s.slot))
	due := s.slot.Add(time.Duration(width * s.random.Float64()))
	s.slot = s.slot.Add(max(1, time.Duration(width+0.5)))
	return due
}

func (s *schedule) factor(at time.Time) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	factor := 1.0
	for b, from := range s.bursts {
		if history.At(at) >= b.Until {
			delete(s.bursts, b)
		} else if !at.Before(from) {
			factor *= b.Factor
		}
	}
	return factor
}

func (s *schedule) add(b burst, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, repeated := s.bursts[b]; !repeated {
		s.bursts[b] = now
	}
}
