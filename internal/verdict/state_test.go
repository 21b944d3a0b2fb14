package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

// Settlement finalizes a block at every poll, and its other node trails by one. So the first always calls more final than is agreed.
func TestANodeThatIsOnlyFirstToShowFinalityDoesNotDissent(t *testing.T) {
	for rises, want := range map[bool]api.NodeState{true: api.NodeHealthy, false: api.NodeDissenting} {
		s := newSettlementScene(t)
		agreed, first, second := AgreedSettlement(s.state), new(Reading), new(Reading)
		agreed.Final, agreed.Posted, agreed.Live = 0, 0, 0
		for k := range uint64(2 * MaxLag / LookPace) {
			s.now = s.now.Add(LookPace)
			if rises {
				agreed.Final = k
			}
			first = first.Next(Reply{Asked: s.now, Answered: s.now, Finalized: k + 1}, agreed)
			second = second.Next(Reply{Asked: s.now, Answered: s.now, Finalized: agreed.Final}, agreed)
		}
		nodes := Nodes{Agree: 2, Readings: []*Reading{first, second}}
		if got := nodes.State(first, Lately(s.now)); got != want {
			t.Errorf("that agreed finality follows it is %v, and it is %s", rises, got)
		}
	}
}
