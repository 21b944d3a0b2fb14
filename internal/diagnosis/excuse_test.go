package diagnosis

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestTheFirstNodeToDifferIsExcusedOnlyIfItsChainHasMovedOn(t *testing.T) {
	for movedOn, want := range map[bool]api.NodeState{true: api.NodeHealthy, false: api.NodeDissenting} {
		source := api.Source{Agree: 2, Nodes: []api.NodeStatus{{State: api.NodeDissenting}, {State: api.NodeHealthy}, {State: api.NodeHealthy}}}
		if got := Excuse(source, movedOn).Nodes[0].State; got != want {
			t.Errorf("that the chain has moved on is %v, and the node is %s", movedOn, got)
		}
	}
}
