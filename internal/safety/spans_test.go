package safety

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSpansHoldJustTheNumbersThatWerePutIn(t *testing.T) {
	const size = 64
	random := rand.New(rand.NewPCG(1, 2))
	s, open := Spans{{size, math.MaxUint64}}, [size]bool{}
	for range 5000 {
		if n := random.Uint64N(size); random.IntN(4) > 0 {
			s, open[n] = s.Without(n), false
		} else {
			added := Span{n, min(n+random.Uint64N(4), size-1)}
			for s = s.With(added); n <= added.To; n++ {
				open[n] = true
			}
		}
		for n := range uint64(size - 1) {
			if s.Has(n) != open[n] || (s.Within(n, n+1) != nil) != (open[n] || open[n+1]) {
				t.Fatalf("%v is wrong about %d", s, n)
			}
		}
	}
}

func TestTooManySpansLoseNoNumber(t *testing.T) {
	const maxSpans = 1024
	s := Spans{{0, math.MaxUint64}}
	for n := uint64(1); n < 4*maxSpans; n += 2 {
		s = s.Without(n).Bounded(maxSpans)
	}
	for n := uint64(0); n <= 4*maxSpans; n += 2 {
		if _, found := s.find(n); !found || len(s) > maxSpans {
			t.Fatalf("%d spans, and %d is found: %v", len(s), n, found)
		}
	}
}
