package verdict

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// A simulated time has only the monotonic clock's reading.
func wallSince(then, now time.Time) time.Duration {
	return sched.Host[interface {
		WithStalls(time.Duration) time.Duration
	}]().WithStalls(min(now.Sub(then), time.Hour))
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
