package bulk

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is longer than other threads'. Since Linux 6.12, a woken thread displaces one whose slice is longer.
const timeSlice = 20 * time.Millisecond

// giveWay has the kernel run the process's other threads before the calling one. It needs no privilege.
// The thread keeps its share of the time. With less, checks that wait for a block could keep it from being digested.
func giveWay() {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(timeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
