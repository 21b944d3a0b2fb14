package hugepage

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

var garbage []byte

func TestAskingForHugePagesTakesNoMemory(t *testing.T) {
	peakBytes := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	garbage = make([]byte, 1<<20) // Its addresses are the first to be used again.
	garbage[0], garbage = 1, nil
	runtime.GC()
	before := peakBytes()
	ForHeap(1 << 30)
	if grown := peakBytes() - before; grown > 128<<20 {
		t.Errorf("the process grew by %d MiB", grown>>20)
	}
}
