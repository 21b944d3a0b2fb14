package entry

import (
	"runtime"
	"time"
)

const (
	// checksPerCore a second keep a core about a third busy.
	checksPerCore = 100_000
	// A lane that is fallenBehind gets all the cores, until it has been on time for liftedFor.
	fallenBehind = 20 * time.Millisecond
	liftedFor    = 2 * time.Second
	// liftedThreads for each checksPerCore may be more than the cores. Go would have a lane wait its turn behind all
	// who read answers, and the kernel does not.
	liftedThreads = 6
	// manyOpen seconds' worth of checks are open only in a fault. Go's collector then takes a core of its own.
	manyOpen = 1.5
)

// coreLimit holds a process to the cores that its checks need. With more, it spends a third more CPU on waking
// threads, and its checks leave no sooner. A burst, or the client's retries after a fault, can need them all.
type coreLimit struct {
	few, all int
	// restore ends a lift.
	restore *time.Timer
}

func newCoreLimit(checksPerSecond float64) *coreLimit {
	cores, busy := runtime.GOMAXPROCS(0), int(checksPerSecond/checksPerCore)
	c := &coreLimit{few: min(cores, 1+busy), all: max(cores, liftedThreads*busy)}
	c.restore = time.AfterFunc(0, func() { runtime.GOMAXPROCS(c.few) })
	return c
}

func (c *coreLimit) liftIfManyAreOpen(n Counts, checksPerSecond float64) {
	if open := n.Offered + n.Late - n.Valid - n.Invalid - n.Unanswered; float64(open) > manyOpen*checksPerSecond {
		c.lift()
	}
}

// lift gives the process all its cores for a while.
func (c *coreLimit) lift() {
	c.restore.Reset(liftedFor)
	runtime.GOMAXPROCS(c.all)
}
