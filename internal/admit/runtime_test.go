package admit

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

func TestALittleGarbageCausesNoCollection(t *testing.T) {
	PrepareProcess()
	runtime.GC()
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	if room := heap[0].Value.Uint64() - heap[1].Value.Uint64(); room < leastGarbageBytes {
		t.Errorf("the next collection comes after %d bytes", room)
	}
}
