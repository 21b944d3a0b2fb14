package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// vouchesAfter reports whether a safe head from before a gap in the polls counts just after it.
// The chain may have left block 3 in that gap, and come back.
func vouchesAfter(t *testing.T, gap time.Duration) bool {
	s := newDerivedScene(t)
	s.derives(s.blocks[3], s.settlementHead)
	s.settlesAt(api.CrossSafe, 3, "at first")
	s.poll(gap, s.head)
	vouches := s.nodes.SafeThrough(s.agreed()) == 3
	if s.passes(tick); s.nodes.SafeThrough(s.agreed()) != 3 {
		t.Fatal("a newer safe head vouches for nothing")
	}
	return vouches
}

func TestASafeHeadFromBeforeAMissedPollVouchesForNothing(t *testing.T) {
	for _, gap := range []time.Duration{missedPoll + tick, MaxLag, 2 * MaxLag} {
		if vouchesAfter(t, gap) {
			t.Errorf("after a gap of %v it does", gap)
		}
	}
}

func TestASafeHeadFromBeforeAnyGapVouchesForNothing(t *testing.T) {
	if known.Bug(t, "unseen-return", `it still vouches`) {
		return
	}
	if vouchesAfter(t, missedPoll/2) {
		t.Error("it still vouches")
	}
}
