package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// LeftAt returns when the nodes were first seen off an agreed block: the sequencer's own, or so many that too few held
// it. It is zero if none is off it. It is only for an operator.
func (n *Nodes) LeftAt(b api.Block) time.Time {
	var times []time.Time
	for k, r := range n.Readings {
		switch isOff := r.lacks.value >= b.Number && r.lacks.value != 0 && !r.Has(b); {
		case isOff && n.Sequencer && k == 0:
			return r.lacks.at
		case isOff:
			times = append(times, r.lacks.at)
		}
	}
	if len(times) == 0 {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[min(len(n.Readings)-n.Agree, len(times)-1)]
}
