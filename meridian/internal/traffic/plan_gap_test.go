package traffic

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestSettlementsFirstBlockComesAWholeSlotAfterItsAnchor(t *testing.T) {
	w, start := workload.Default(), time.Unix(1_800_000_000, 0)
	w.Settlement.BlockTime = 12 * time.Second
	for launchedBefore, want := range map[int64]uint64{7: 12, 20: 20} {
		w.Network.History.Until = start.Unix() - launchedBefore
		if pace := NewPlan(w, start).Settlement; pace.Timestamp(1)-pace.Timestamp(0) != want {
			t.Errorf("launched %d s before the start, it has the timestamps %d and %d", launchedBefore, pace.Timestamp(0), pace.Timestamp(1))
		}
	}
}
