package quorumclock

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// A simulated time has only the monotonic clock's reading.
func Wall(t time.Time) time.Time {
	return sched.Host[interface {
		WallClock(ago time.Duration) time.Time
	}]().WallClock(min(sched.Ago(t), time.Hour))
}
