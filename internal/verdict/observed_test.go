package verdict

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// forcedOutScene has a derived chain that was abandoned by force, with two blocks credited.
func forcedOutScene(t *testing.T) *scene {
	s := newScene(t, 2)
	settlement, head := s.state.SettlementAt(0), s.blocks[2]
	s.state = new(safety.State)
	s.restart()
	s.nodes.Safe = &SafeHeads{Agree: 1}
	s.apply(&safety.Network{
		Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: settlement},
		Chains:     []safety.ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: s.blocks[0].Block(), Derived: true}},
	})
	s.shows(head, 2*tick)
	s.record(s.child(new(treeBlock), s.now))
	s.apply(&safety.Safe{Block: head.Block(), In: s.state.SettlementAt(1)})
	s.apply(&safety.Abandon{Basis: s.state.Basis(0), Force: true})
	return s
}

func TestAnAbandonedDerivedChainsPostedBlocksStandUntilARivalIsShown(t *testing.T) {
	s := forcedOutScene(t)
	standsThrough := func() uint64 { return Observe(s.state.Chain(0), &s.nodes, true, Lately(s.now)).Through }

	s.poll(tick, s.blocks[0])
	if got := standsThrough(); got != 2 {
		t.Errorf("beside a node that is behind, the blocks stand through %d", got)
	}
	s.poll(tick, s.child(s.blocks[1], s.now))
	if got := standsThrough(); got != 1 {
		t.Errorf("beside a rival of block 2, the blocks stand through %d", got)
	}
}

func TestAnAbandonShowsALogAbsentFromADerivedChainOnlyWhileItsNodesAreSilent(t *testing.T) {
	s := forcedOutScene(t)
	for _, b := range s.blocks[1:] {
		s.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time})
	}
	c, rival := s.state.Chain(0), s.child(s.blocks[1], s.now)
	finding := Finding{Outcome: Absent, Block: c.At(2)}
	for _, step := range []struct {
		nodes  string
		heads  []*treeBlock
		absent bool
	}{{"are silent", nil, true}, {"show a rival", []*treeBlock{rival}, false}} {
		suspicion, refuted := Suspicion{Since: s.now}, false
		for range 2 * MaxLag / tick {
			s.poll(tick, step.heads...)
			refuted = suspicion.Refutes(finding, c, &s.nodes, quietSettlement(s.state, s.now), s.now)
		}
		w := Window{Since: s.now, Now: s.now, ForAnswer: true}
		invalid := finding.Confirmed(c, &s.nodes, quietSettlement(s.state, s.now), w)
		if invalid != step.absent || refuted != step.absent {
			t.Errorf("its nodes %s. The log is invalid: %v. Its consumer falls: %v", step.nodes, invalid, refuted)
		}
	}
}
