package verdict

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// A simulated time has only the monotonic clock's reading. now may be well in the past, as when a check has been paused.
func wallSince(then, now time.Time) time.Duration {
	host := sched.Host[interface {
		WithStalls(time.Duration) time.Duration
	}]()
	return host.WithStalls(min(sched.Ago(then), time.Hour)) - host.WithStalls(min(sched.Ago(now), time.Hour))
}

var (
	maxNewBlocks      uint64
	branchSlackBlocks uint64
)

func init() {
	sched.Horizon(&maxNewBlocks, originalmaxNewBlocks, 5)
	sched.BlocksReadAtOnce = &maxNewBlocks
	sched.Horizon(&branchSlackBlocks, originalbranchSlackBlocks, 1)
}
