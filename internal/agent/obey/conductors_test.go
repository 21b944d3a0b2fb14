package obey

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/optest"
)

// electedInMidRebuild returns a pair whose conductors have elected the second node's, while they are paused.
func electedInMidRebuild(t *testing.T) *pair {
	p := newPair(t, asStandby)
	p.heldUpBy("to pass settlement's block")
	p.rollup.SetLeader(false)
	p.second.SetLeader(true)
	p.restart()
	return p
}

func TestARebuildOutlastsAnElectionOfTheConductors(t *testing.T) {
	p := electedInMidRebuild(t)
	for range 12 {
		_, _ = p.obeyer.pass(t.Context()), p.itsAgent.pass(t.Context())
	}
	if p.second.Active() == p.rollup.Active() {
		t.Fatal("nobody sequences, or both do")
	}
	p.settle()
	p.wantRunningOn(p.replacement())
}

func TestTheLeadStaysWithASequencerThatAnOperatorHasStarted(t *testing.T) {
	p := electedInMidRebuild(t)
	p.heldUpBy("waiting for the rollup node to reset")
	p.second.SetActive(true)
	p.belay.Intercept(optest.Down)
	p.passes()
	p.belay.Intercept(nil)
	p.belay.With(func(s *agenttest.Script) { // No gossip has brought that block.
		s.Blocks["0x3"] = api.BlockReport{Standing: api.Live, ParentHash: p.replacement().Hash}
	})
	p.passes()
	if running, _ := p.batcher.State(); !running || p.rollup.Active() || !p.second.Leads() {
		t.Errorf("the batcher runs: %t; the old leader sequences: %t; the new one leads: %t",
			running, p.rollup.Active(), p.second.Leads())
	}
}

func TestTheStatusSaysHowToStartASequencerThatHasStoppedAgain(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("the conductors stay paused")
	r.rollup.SetActive(false)
	r.heldUpBy("call admin_startSequencer")
	r.rollup.SetActive(true)
	r.settle()
	r.wantRunningOn(r.replacement())
}
