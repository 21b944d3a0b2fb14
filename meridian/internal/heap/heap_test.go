package heap

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestTheHeapsGoalIsWhatWasReservedWhateverIsLive(t *testing.T) {
	const reserved = 1 << 30
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	for _, liveBytes := range []int{0, 16 << 20, 200 << 20} {
		live := make([]byte, liveBytes)
		runtime.GC()
		debug.SetGCPercent(percentFor(reserved))
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		if stats.NextGC < reserved-reserved/20 || stats.NextGC > reserved+reserved/20 {
			t.Errorf("with %d MiB live, the goal is %d MiB", liveBytes>>20, stats.NextGC>>20)
		}
		runtime.KeepAlive(live)
	}
}
