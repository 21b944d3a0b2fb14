package bulk

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is longer than other threads'. Since Linux 6.12, a woken thread displaces one whose slice is longer.
const timeSlice = 20 * time.Millisecond

// niceness gives a worker a quarter of a core that it shares with one other thread.
const niceness = 5

// giveWay has the kernel prefer the process's other threads to the calling one. It needs no privilege.
func giveWay() {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(timeSlice)
		attributes.Nice += niceness
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
