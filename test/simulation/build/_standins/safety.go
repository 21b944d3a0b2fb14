package safety

import "github.com/meridian-network/belay/test/simulation/sched"

var (
	goneBlocksKept uint64
	maxBacklog     uint64
	rewindsKept    int
	pieceEdges     int
)

func init() {
	sched.Horizon(&goneBlocksKept, originalgoneBlocksKept, 0)
	sched.Horizon(&maxBacklog, originalmaxBacklog, 12)
	sched.Horizon(&rewindsKept, originalrewindsKept, 4)
	sched.Horizon(&pieceEdges, originalpieceEdges, 1)
}
