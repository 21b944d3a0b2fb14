package protocol

import "github.com/meridian-network/belay/test/simulation/sched"

var entriesBeforeCheckpoint uint64

func init() {
	sched.Horizon(&entriesBeforeCheckpoint, originalentriesBeforeCheckpoint, 4)
}
