package entry

import (
	"syscall"
	"time"
)

// nap sleeps for a short while. The runtime's timers wait in epoll, which counts
// whole milliseconds, and that would be added to the latency of every check.
func nap(d time.Duration) {
	span := syscall.NsecToTimespec(d.Nanoseconds())
	_ = syscall.Nanosleep(&span, nil) // Waking early for a signal does no harm.
}
