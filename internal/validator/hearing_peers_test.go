package validator

import (
	"slices"
	"testing"
	"time"
)

// A voter heard the first chain 2 s ago, has said so, and has stopped. It never heard the second.
func TestASilenceIsNoLongerThanSinceAVoterThatHasStoppedHeardTheChain(t *testing.T) {
	f, now := new(following), time.Now()
	never := time.Since(time.Time{})
	f.noteHeard([]time.Duration{0, 2 * time.Second, never}, now)
	f.noteHeard([]time.Duration{never, never, never}, now)
	lasted := []time.Duration{0, time.Minute, time.Minute}
	if f.heardByPeers.shorten(lasted, now.Add(time.Second)); !slices.Equal(lasted, []time.Duration{0, 3 * time.Second, time.Minute}) {
		t.Errorf("the silences are %v", lasted)
	}
}
