package entry

import (
	"math/rand/v2"
	"sync"
	"time"
)

const maxBurstFactor = 1000

// burst multiplies the rate of checks for a while.
type burst struct {
	// Key makes the order safe to repeat.
	Key      int64
	Factor   float64
	Duration time.Duration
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

	mu     sync.Mutex
	bursts map[int64]surge
}

type surge struct {
	factor   float64
	from, to time.Time
}

func newSchedule(from time.Time, perSecond float64, random *rand.Rand) *schedule {
	return &schedule{perSecond: perSecond, random: random, slot: from, bursts: map[int64]surge{}}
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
	for key, b := range s.bursts {
		if !at.Before(b.to) {
			delete(s.bursts, key)
		} else if !at.Before(b.from) {
			factor *= b.factor
		}
	}
	return factor
}

func (s *schedule) add(b burst, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, repeated := s.bursts[b.Key]; !repeated {
		s.bursts[b.Key] = surge{b.Factor, now, now.Add(b.Duration)}
	}
}
