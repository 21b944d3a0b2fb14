package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestTheWarningLastsOnlyWhileABlockIsDropped(t *testing.T) {
	s := newStepScene(t, 0, 0)
	warns := func(want api.Block) {
		t.Helper()
		s.givesNothing(4*RivalLasts, "meanwhile")
		if got := s.gate.Chain(s.state, 0, &s.nodes, s.settlement, s.now).Falling; got != want {
			t.Errorf("the warning is of %v, and not of %v", got, want)
		}
	}
	warns(api.Block{})
	s.head = s.rival(2)
	warns(s.blocks[2].Block())
	s.head = s.blocks[3]
	warns(api.Block{})
}

func TestTheSequencersNodeAloneGivesOnlyABriefWarning(t *testing.T) {
	s := newSceneOfThree(t, 2)
	low, top := s.blocks[1], s.blocks[2]
	if s.eachShows(tick, low, top, top); s.rule().Falling != top.Block() {
		t.Error("it gives none")
	}
	if s.eachShows(MaxLag+tick, low, top, top); s.rule().Falling != (api.Block{}) {
		t.Error("the warning lasts")
	}
}
