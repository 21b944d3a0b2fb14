package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// The validator starts 3 s after a block of settlement, with nothing noted.
func TestAFastClockKeepsNoValidatorFromRecoveringInTime(t *testing.T) {
	if known.Bug(t, "fast-clock", `1h0m0s ahead, settlement is unread after 20 s`) {
		return
	}
	for _, ahead := range []time.Duration{0, time.Hour} {
		s := newStepScene(t, 0, settlementPace)
		s.now = s.now.Add(ahead)
		s.settlement.Readings = unread(1)
		build := func(ago time.Duration) {
			s.settlementHead = s.child(s.settlementHead, s.now.Add(-ahead-ago))
			s.record(s.settlementHead)
		}
		build(3 * time.Second)
		s.givesNothing(9*time.Second, "before the next block")
		build(0)
		s.givesNothing(11*time.Second, "after it")
		if !s.settlement.IsRecorded(ForSupport(s.now)) {
			t.Fatalf("with a clock %v ahead, settlement is unread after 20 s", ahead)
		}
	}
}
