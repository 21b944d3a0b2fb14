package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func TestAChainHasMovedOnBeforeItsSecondNodeIsCalledDissenting(t *testing.T) {
	s := newSceneOfThree(t, 1)
	agreed, rival := s.blocks[1], s.child(s.blocks[0], s.now)
	s.poll(tick, rival, agreed, agreed)
	if s.poll(MaxLag+tick, rival, agreed, agreed); s.nodes.MovedOn(s.agreed()) {
		t.Error("it has on one node's word")
	}
	s.poll(tick, rival, rival, agreed)
	first, second := s.nodes.State(s.nodes.Readings[0], Lately(s.now)), s.nodes.State(s.nodes.Readings[1], Lately(s.now))
	if first != api.NodeDissenting || second == api.NodeDissenting || !s.nodes.MovedOn(s.agreed()) {
		t.Errorf("its nodes are %s and %s, and that it has is %v", first, second, s.nodes.MovedOn(s.agreed()))
	}
}

func TestANodeIsHealthyOnceTheBlockThatItLeftHasFallenThoughItIsNotAskedAgain(t *testing.T) {
	s := newScene(t, 1)
	rival := s.child(s.blocks[0], s.now)
	s.poll(tick, rival)
	s.poll(MaxLag+tick, rival)
	state := func() api.NodeState { return s.nodes.State(s.nodes.Readings[0].Against(s.agreed()), Lately(s.now)) }
	before := state()
	s.apply(&safety.Fall{First: s.blocks[1].Block(), Newest: s.state.Newest()})
	if before != api.NodeDissenting || state() != api.NodeHealthy {
		t.Errorf("it was %s, and is %s", before, state())
	}
}
