package archive

import "github.com/meridian-network/belay/internal/logindex/indextest"

const averageLogs = indextest.AverageLogs

var (
	chainA = indextest.ChainA
	run    = indextest.Run
)
