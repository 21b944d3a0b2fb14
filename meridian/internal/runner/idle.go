package runner

import (
	"os"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

// idleReaders is a trial, for a workload with as many readers as voters. Each reader runs at idle priority
// on a voter's cores, and takes the floods. Clients with keys ask only the voters.
var idleReaders = os.Getenv("MERIDIAN_IDLE_READERS") != ""

func (r *run) flooded() []workload.Node {
	if idleReaders {
		return r.Workload.Validators()[r.Workload.Cluster.Voters:]
	}
	return r.Workload.Validators()
}

func (r *run) asked() []workload.Node {
	if idleReaders {
		return slices.Concat(r.voters(), r.voters())
	}
	return r.Workload.Validators()
}
