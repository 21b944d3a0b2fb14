package machine

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func (local) BootClock() (boot string, uptime time.Duration) {
	var now unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A container may have a clock of its own.
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return "", 0
	}
	return string(id) + string(offsets), time.Duration(now.Nano())
}
