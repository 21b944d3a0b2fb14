package obey

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

// overtakenInMidRebuild returns a rig with no conductors, whose operator has started another sequencer on the
// replacement. No gossip has brought that one's blocks.
func overtakenInMidRebuild(t *testing.T) *rig {
	r := newRig(t, func(r *rig) { r.config.Obey.Conductors = nil })
	r.heldUpBy("waiting for the rollup node to reset")
	r.belay.With(func(s *agenttest.Script) {
		s.Blocks["0x3"] = api.BlockReport{Standing: api.Live, ParentHash: r.replacement().Hash}
	})
	return r
}

func TestASequencerThatWasOvertakenStaysStopped(t *testing.T) {
	r := overtakenInMidRebuild(t)
	r.settle()
	if running, _ := r.batcher.State(); !running || r.rollup.Active() {
		t.Errorf("the batcher runs: %t; a second sequencer runs: %t", running, r.rollup.Active())
	}
}

func TestASequencerThatHasHeardItsSuccessorStaysStopped(t *testing.T) {
	p := newPair(t, asReplica)
	p.obeyer.conductors = nil
	p.heldUpBy("waiting for the rollup node to reset")
	p.belaySees(api.NodeStatus{Sequencer: true, Replacement: new(p.replacement())})
	p.itSettles()
	for range 2 { // The reset ends.
		_, err := p.obeyer.syncStatus(t.Context())
		must(t, err)
	}
	p.second.Replicas = []*optest.Node{p.rollup}
	p.second.SetActive(true)
	_, err := p.second.Seal(uint64(p.oldHead.Timestamp))
	must(t, err)
	if p.settle(); p.rollup.Active() {
		t.Error("a second sequencer runs")
	}
}

func TestASequencerThatWasOvertakenStaysStoppedWhileBelayIsDown(t *testing.T) {
	r := overtakenInMidRebuild(t)
	r.belay.Intercept(optest.Down)
	if r.passes(); r.rollup.Active() {
		t.Error("a second sequencer runs")
	}
}

func TestNoSequencerStartsBesideOneWhoseBlocksNobodyHasSeen(t *testing.T) {
	if known.Bug(t, "second-sequencer", `a second sequencer runs`) {
		return
	}
	p := newPair(t, asReplica)
	p.obeyer.conductors = nil
	p.heldUpBy("waiting for the rollup node to reset")
	p.second.SetActive(true)
	if p.passes(); p.rollup.Active() {
		t.Error("a second sequencer runs")
	}
}

func TestConductorsThatWerePausedInMidHandoverAreResumed(t *testing.T) {
	r := newRig(t)
	during(r.conductors[1].Server, "conductor_pause", func() { r.rollup.SetActive(false) })
	r.passes()
	for i, conductor := range r.conductors {
		if paused, _ := conductor.Look(); paused {
			t.Errorf("conductor %d stays paused", i)
		}
	}
}

func TestARebuildOutlastsAnElectionAfterTheSequencersStart(t *testing.T) {
	if known.Bug(t, "nobody-sequences", `the leader does not sequence`) {
		return
	}
	p := newPair(t, asStandby)
	p.heldUpBy("the conductors stay paused")
	p.wantAnElectionOutlasted()
}

func TestARebuildThatBeginsWithNoLeaderOutlastsTheElection(t *testing.T) {
	if known.Bug(t, "nobody-sequences", `the leader does not sequence`) {
		return
	}
	p := newPair(t, asStandby)
	p.rollup.SetLeader(false)
	p.heldUpBy("to pass settlement's block")
	p.wantAnElectionOutlasted()
}

func (p *pair) wantAnElectionOutlasted() {
	p.rollup.SetLeader(false)
	p.second.SetLeader(true)
	p.passes()
	p.itsPasses()
	if sequences := p.second.Active() || (p.rollup.Leads() && p.rollup.Active()); !sequences {
		p.t.Error("the leader does not sequence")
	}
}

// pausedInMidHandover returns a rig whose rollup node has gone down just as the agent paused the conductors.
func pausedInMidHandover(t *testing.T, seen ...api.NodeStatus) *rig {
	r := newRig(t)
	during(r.conductors[1].Server, "conductor_pause", func() {
		r.rollup.SetActive(false)
		r.rollup.Intercept(optest.Down)
		r.belay.With(func(s *agenttest.Script) { s.Nodes = seen })
	})
	r.heldUpBy("admin_sequencerActive")
	return r
}

func TestANeedlessPauseEndsThoughTheRollupNodeIsDown(t *testing.T) {
	if paused, _ := pausedInMidHandover(t).conductors[0].Look(); paused {
		t.Error("the conductor stays paused")
	}
}

func TestNoPauseEndsUnderAnotherAgentsRebuild(t *testing.T) {
	r := pausedInMidHandover(t, api.NodeStatus{Sequencer: true, Replacement: &api.Block{Number: 2, Hash: common.Hash{9}}})
	r.belay.With(func(s *agenttest.Script) { s.Nodes[0].Replacement = new(r.replacement()) })
	r.rollup.Intercept(nil)
	r.passes()
	if paused, _ := r.conductors[0].Look(); !paused {
		t.Error("the conductor was resumed below its record")
	}
}

// backOnTheOldBranch returns a rig whose only sequencer had built on the replacement when the old branch came back.
func backOnTheOldBranch(t *testing.T) *rig {
	r := newRig(t, func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, nil })
	r.settle()
	own := r.seal()
	r.belay.With(func(s *agenttest.Script) {
		s.Blocks["0x3"] = api.BlockReport{Standing: api.Live, Block: own.Block(), ParentHash: r.replacement().Hash}
	})
	must(t, r.rollup.MoveTo(r.oldHead.Block()))
	return r
}

func TestASequencerIsNotOvertakenByItsOwnBlocks(t *testing.T) {
	r := backOnTheOldBranch(t)
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestARestartedAgentKnowsItsSequencersOwnBlocks(t *testing.T) {
	if known.Bug(t, "overtaken-by-itself", `nobody sequences`) {
		return
	}
	r := backOnTheOldBranch(t)
	r.restart()
	if r.settle(); !r.rollup.Active() {
		t.Error("nobody sequences")
	}
}
