package verdict

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

func TestAnAbandonedDerivedChainsPostedBlocksStandUntilARivalIsShown(t *testing.T) {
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
