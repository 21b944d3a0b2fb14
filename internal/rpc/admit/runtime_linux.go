package admit

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// setTimeSlice applies to every thread, and those that they start. It needs no privilege. Linux before 6.12 ignores it.
func setTimeSlice(slice time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(slice.Nanoseconds()) //nolint:gosec // It is positive.
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
