package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// restoredScene is a restored cluster whose backup had settlement's first block final. It has one node, with blocks of 12 s.
type restoredScene struct{ *settlementScene }

func newRestoredScene(t *testing.T) restoredScene {
	s := restoredScene{newSettlementScene(t)}
	s.nodes = Nodes{Agree: 1, BlockTime: 12 * time.Second, Readings: []*Reading{{}}}
	s.apply(&safety.Settlement{Base: s.head.Block(), Finalized: s.head.Block()})
	s.apply(&safety.Restored{NoticeBase: 1})
	s.apply(s.state.Confirmation())
	return s
}

// whole has the node show a head and call a block final, a few times over, and reports whether the gate finds settlement read whole.
func (s restoredScene) whole(head *treeBlock, final uint64) (whole bool) {
	for range 3 {
		s.now = s.now.Add(LookPace)
		r := read(s.nodes.Readings[0], head, AgreedSettlement(s.state), s.now)
		r.CallsFinal, r.FinalityAsked, s.nodes.Readings[0] = final, s.now, r
		record, _ := s.gate.Settlement(s.state, &s.nodes, s.now).Record.(*safety.Settlement)
		whole = whole || record != nil && record.Whole
	}
	return whole
}

func TestSettlementIsWholeOnlyByANodeThatMovesAfterTheConfirmation(t *testing.T) {
	s := newRestoredScene(t)
	s.nodes.Witnessed.After = s.now // So it is not frozen for 48 s, and the lost log may have seen more in that time.
	if s.whole(s.head, 1) {
		t.Error("a node that stands still is believed")
	}
	next := s.child(s.head, s.now)
	if s.whole(next, 0) {
		t.Error("a node that calls less final than the backup is believed")
	}
	if !s.whole(next, 1) {
		t.Error("a node that moves is not believed")
	}
}

func TestSettlementIsWholeOnceItIsAsFinalAsANodeFirstSaid(t *testing.T) {
	s := newRestoredScene(t)
	s.whole(s.head, 1)
	second := s.child(s.head, s.now)
	if s.whole(second, 2) {
		t.Error("it is whole before that")
	}
	s.apply(&safety.Settlement{Revision: s.state.Basis(0).Settlement, Base: s.head.Block(), Blocks: []safety.SettlementBlock{{Hash: second.Hash}}, Finalized: second.Block()})
	if !s.whole(s.child(second, s.now), 3) {
		t.Error("it waits for finality that came later")
	}
}

// callsFinal has one of several nodes do the same, once.
func (s restoredScene) callsFinal(node int, head *treeBlock, final uint64) (whole bool) {
	s.now = s.now.Add(LookPace)
	r := read(s.nodes.Readings[node], head, AgreedSettlement(s.state), s.now)
	r.Node, r.CallsFinal, r.FinalityAsked, s.nodes.Readings[node] = uint32(node), final, s.now, r
	record, _ := s.gate.Settlement(s.state, &s.nodes, s.now).Record.(*safety.Settlement)
	return record != nil && record.Whole
}

// The lost log had block 2 final. Each of two nodes shows new blocks with an old finalized tag for a while, but never both within a second.
func TestOldFinalizedTagsThatComeInTurnDoNotMakeSettlementWhole(t *testing.T) {
	s := newRestoredScene(t)
	s.nodes.Agree, s.nodes.Readings = 2, []*Reading{{}, {}, {}}
	s.callsFinal(0, s.head, 1)
	s.callsFinal(1, s.head, 1)
	second := s.child(s.head, s.now)
	say := func(times int, finals ...uint64) (whole bool) {
		for range times {
			for node, final := range finals {
				whole = s.callsFinal(node, second, final) || whole
			}
		}
		return whole
	}
	if say(3, 1) || say(int(2*MaxLag/LookPace), 2) || say(4, 2, 1) {
		t.Fatal("settlement is whole by what the first node said long ago")
	}
	s.apply(&safety.Settlement{Revision: s.state.Basis(0).Settlement, Base: s.head.Block(), Blocks: []safety.SettlementBlock{{Hash: second.Hash}}, Finalized: second.Block()})
	if !say(1, 2, 1) {
		t.Error("it is not whole, though it is as final as both say")
	}
}
