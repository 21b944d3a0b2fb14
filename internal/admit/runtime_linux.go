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

// yieldCore lets the kernel run another thread. While clients wait for slots, a thread goes from one turn to the next
// and never sleeps. The kernel may then leave it the core until its next tick, which is many time slices away.
func yieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
