package verdict

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// Such a chain need give no sign of life. So only the time of its node's reply shows that it no longer trails the consumer.
func TestAnUndatedChainsNodeBearsOutNoRefutationUntilItIsAskedLate(t *testing.T) {
	for name, bearsOut := range map[string]func(*scene, *Suspicion, Settlement) bool{
		"that a log is absent": func(s *scene, suspicion *Suspicion, settlement Settlement) bool {
			c := s.state.Chain(0)
			return suspicion.Refutes(Finding{Outcome: Absent, Block: c.At(2)}, c, &s.nodes, settlement, s.now)
		},
		"that a further source stands": func(s *scene, suspicion *Suspicion, settlement Settlement) bool {
			settlement.Chains.Readings = onlyNodes{&s.nodes}
			return suspicion.hearing(settlement, s.now).stands(safety.Cut{2})
		},
	} {
		s := newScene(t, 2, spared)
		suspicion := &Suspicion{Since: s.now}
		s.poll(MaxLag-tick, s.blocks[2])
		if s.now = s.now.Add(2 * tick); bearsOut(s, suspicion, quietSettlement(s.state, s.now.Add(readLate+tick))) {
			t.Errorf("an early reply shows %s", name)
		}
		if s.poll(0, s.blocks[2]); !bearsOut(s, suspicion, quietSettlement(s.state, s.now.Add(readLate+tick))) {
			t.Errorf("a late reply does not show %s", name)
		}
	}
}

// onlyNodes are the readings of a scene with one chain.
type onlyNodes struct{ nodes *Nodes }

func (o onlyNodes) Nodes(int) *Nodes { return o.nodes }
