package digest

import (
	"testing"
	"time"
)

// One validator has drawn the largest blocks, and takes 1.5 s over them. The others are done at once.
func TestAValidatorIsOvertakenOnlyIfItIsNotFlatOut(t *testing.T) {
	const chains, capacity = 24, 500 << 20
	for _, c := range []struct {
		name    string
		pace    uint64
		takes   time.Duration
		repeats bool
		within  time.Duration
	}{
		{"it hashes as quickly as the others can", capacity, 1500 * time.Millisecond, false, 1600 * time.Millisecond},
		{"its link is slow", capacity / 10, 1500 * time.Millisecond, true, time.Second},
		{"it is flat out, and never finishes", capacity, time.Hour, true, maxReadTime + 500*time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRace(t, 3, chains)
			r.takes[1], r.reads = c.takes, 0
			for chain := range chains {
				r.publish(chain, 1)
			}
			for _, v := range r.validators {
				v.capacity = capacity
			}
			began := r.now
			for ; !r.digested(); r.step() {
				if r.validators[1].hashedBytes += c.pace / uint64(time.Second/beat); r.now.Sub(began) > c.within {
					t.Fatalf("the blocks have taken over %v", c.within)
				}
			}
			if overtaken := r.validators[1].pace.slow || len(r.validators[1].running) > 0; overtaken != c.repeats {
				t.Errorf("overtaken: %v", overtaken)
			}
		})
	}
}
