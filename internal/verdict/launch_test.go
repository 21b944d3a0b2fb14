package verdict

import (
	"testing"
	"time"
)

func TestAChainIsNotFrozenWhileItAwaitsItsLaunch(t *testing.T) {
	s := newScene(t, 0)
	s.now, s.nodes.BlockTime = epoch.Add(-time.Minute), time.Second
	s.shows(s.blocks[0], time.Minute+3*time.Second)
	if s.nodes.Silent(Lately(s.now)) {
		t.Error("it is silent three block times after its launch")
	}
	if s.shows(s.blocks[0], 2*time.Second); !s.nodes.Silent(Lately(s.now)) {
		t.Error("it is heard five block times after its launch, with no block")
	}
}

func TestAnUnfinalizedBlockFromTheFutureDoesNotVouchForANode(t *testing.T) {
	s := newScene(t, 1)
	s.now, s.nodes.BlockTime, s.nodes.Readings[0] = epoch.Add(-time.Minute), time.Second, new(Reading)
	if s.shows(s.blocks[1], tick); !s.nodes.Silent(Lately(s.now)) {
		t.Error("it is heard")
	}
}
