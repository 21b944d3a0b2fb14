package verdict

import "github.com/meridian-network/belay/test/simulation/sched"

var (
	maxNewBlocks uint64
	branchSlackBlocks uint64
)

func init() {
	sched.Horizon(&maxNewBlocks, originalmaxNewBlocks, 5)
	sched.Horizon(&branchSlackBlocks, originalbranchSlackBlocks, 1)
}
