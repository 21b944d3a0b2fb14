package cluster

import "github.com/meridian-network/belay/test/simulation/sched"

var checkpointEveryBytes int64

// A simulation is short, and its blocks are small. It would never save a checkpoint otherwise.
func init() { sched.Horizon(&checkpointEveryBytes, 8<<10, 2<<10) }
