package bulk

import (
	"os"

	"golang.org/x/sys/unix"
)

// lowerPriority applies to the calling thread. Where it is refused, checks are only slower.
func lowerPriority() {
	switch os.Getenv("X_POLICY") {
	case "idle":
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	case "nice":
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: 10, Runtime: 20e6}, 0)
	case "batch":
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Runtime: 20e6}, 0)
	}
}
