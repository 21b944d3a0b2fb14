package admit

import (
	"runtime"
	"sync"
	"time"
)

const (
	// spareProcessors let the kernel, and not Go, choose between a client's long turn and the validator's own work.
	// Go looks at the network only every 10 ms while all its processors are busy.
	spareProcessors = 4
	// timeSlice is how long the kernel runs a thread while another waits for the core. By default that is 3 ms, which each
	// step of a check, and each pause of the collector, would wait for every slot that is held.
	// That is for fewCores at most. With more, there are fewer slots to each, and short slices cost checks more than they save.
	timeSlice, fewCores = 300 * time.Microsecond, 2
	// leastGarbageBytes is how much is allocated between two collections, at least. Collecting is in no slot, and
	// with a small heap, a client that made garbage could have it done twenty times a second.
	leastGarbageBytes = 64 << 20
)

var hasFewCores = runtime.NumCPU() <= fewCores

// ballast counts as live, and the collector lets the heap double. It is never touched, so it takes no memory itself.
var ballast []byte //nolint:unused // Only the collector looks at it.

// PrepareProcess sets up Go's runtime, and the kernel, so that those who hold slots delay the rest of the process little.
var PrepareProcess = sync.OnceFunc(func() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareProcessors)
	ballast = make([]byte, leastGarbageBytes)
	if hasFewCores {
		setTimeSlice(timeSlice)
	}
})
