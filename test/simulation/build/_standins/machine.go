package machine

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// booted is a machine's boot clock.
type booted interface {
	BootClock() (string, time.Duration)
}

func (local) BootClock() (string, time.Duration) { return sched.Host[booted]().BootClock() }
