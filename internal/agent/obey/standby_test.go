package obey

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

func TestTheBatcherIsStoppedThoughNoSequencerIsActive(t *testing.T) {
	r := newRig(t, patientWithBatches)
	must(t, r.batcher.Load())
	r.rollup.SetActive(false)
	r.passes()
	if running, _ := r.batcher.State(); running {
		t.Error("the batcher runs on with the invalid block")
	}
}

func (r *rig) wantTheReplacementBatched() {
	r.t.Helper()
	replaced, err := r.obeyer.node.OnBranch(r.t.Context(), r.replacement())
	must(r.t, err)
	if running, _ := r.batcher.State(); !replaced || !running || !r.rollup.Active() {
		r.t.Errorf("replaced: %t; the batcher runs: %t; the sequencer runs: %t", replaced, running, r.rollup.Active())
	}
}

// failOver lets the standby's agent work while no sequencer is active. The other node's then becomes so.
func (p *pair) failOver() {
	p.t.Helper()
	p.rollup.SetActive(false)
	p.itsPasses()
	p.wantBatcherStopped()
	p.rollup.SetActive(true)
}

func TestTheBatcherIsStoppedThoughAnOperatorHasPausedTheConductors(t *testing.T) {
	p := newPair(t, asStandby)
	for _, conductor := range p.conductors {
		must(t, optest.Dial(t, conductor.URL).Call(nil, "conductor_pause"))
	}
	p.failOver()
	p.settle()
	eventually.Succeeds(t, func() error {
		p.seal()
		return p.itsAgent.pass(t.Context())
	})
	p.wantTheReplacementBatched()
}

func TestAStandbyThatHasStoppedTheBatcherAndIsChosenRebuilds(t *testing.T) {
	r := newRig(t)
	r.rollup.SetActive(false)
	r.rollup.SetLeader(false)
	r.passes()
	r.wantBatcherStopped()
	r.restart()
	r.rollup.SetLeader(true)
	r.settle()
	r.wantTheReplacementBatched()
}

func TestAStandbyStartsTheBatcherOnlyOnceTheSequencerHasGoneOn(t *testing.T) {
	p := newPair(t, asStandby)
	p.failOver()
	p.heldUpBy("waiting for the rollup node to reset")
	p.itsPasses()
	p.wantBatcherStopped()
	p.settle()
	p.itSettles()
	p.wantTheReplacementBatched()
}

func TestAStandbyStartsNoBatcherThatAnOperatorHadStopped(t *testing.T) {
	p := newPair(t, asStandby)
	must(t, optest.Dial(t, p.batcher.URL).Call(nil, "admin_stopBatcher"))
	p.failOver()
	p.goOnUnposted()
	p.itSettles()
	p.wantBatcherStopped()
}

// Belay does not read the sequencer's node, so the standby sees no replacement until that is posted.
func TestAStandbyLeavesTheBatcherToTheActiveSequencersAgent(t *testing.T) {
	p := newPair(t, asStandby)
	_ = p.itsAgent.pass(t.Context())
	p.heldUpBy("to pass settlement's block")
	p.itsPasses()
	p.settle()
	p.itsAgent.close()
	p.itsAgent = p.open(p.itsConfig)
	p.itsPasses()
	p.wantRunningOn(p.replacement())
}

func TestAStandbyStartsNoBatcherDuringALaterRebuild(t *testing.T) {
	p := newPair(t, asStandby)
	p.failOver()
	p.settle()
	p.rollup.Replicas = nil // The standby never has the next invalid block.
	p.order(p.seal())
	p.standsStill.Store(true)
	p.heldUpBy("to pass settlement's block")
	for _, belay := range []optest.Interceptor{nil, optest.Down, nil} {
		p.belay.Intercept(belay)
		_ = p.itsAgent.pass(t.Context())
		p.wantBatcherStopped()
	}
	p.standsStill.Store(false)
	p.settle()
	p.wantTheReplacementBatched()
}

func TestAStandbyStartsTheBatcherThoughItsOwnProgramsFail(t *testing.T) {
	for name, fail := range map[string]func(*pair){
		"the rollup node is down": func(p *pair) { p.second.Intercept(optest.Down) },
		"the node is down":        func(p *pair) { p.itsBlocks.Intercept(optest.Down) },
		"the node is behind":      func(p *pair) { p.itsBlocks.FallBack(0) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, asStandby)
			p.failOver()
			p.batcher.Intercept(optest.Down)
			p.heldUpBy("admin_startBatcher")
			p.batcher.Intercept(nil)
			fail(p)
			_ = p.itsAgent.pass(t.Context())
			p.wantTheReplacementBatched()
		})
	}
}

func TestAStandbyStopsABatcherThatHasRestarted(t *testing.T) {
	p := newPair(t, asStandby)
	p.rollup.SetActive(false)
	p.itsPasses()
	must(t, optest.Dial(t, p.batcher.URL).Call(nil, "admin_startBatcher"))
	p.itsPasses()
	p.wantBatcherStopped()
}

// The standby finds the batcher running, and stops it. The other agent's next stop then shows nothing.
func TestEveryAgentWaitsAfreshForABatcherThatOneHasFoundRunning(t *testing.T) {
	p := newPair(t, asStandby)
	p.config.Obey.BatchWait = time.Hour
	p.bothPass()
	must(t, optest.Dial(t, p.batcher.URL).Call(nil, "admin_startBatcher"))
	p.itsPasses()
	p.obeyer.wait.stoppedAt = p.obeyer.wait.stoppedAt.Add(-time.Hour)
	if p.passes(); p.execution.Head().Hash != p.oldHead.Hash {
		t.Error("the block was replaced, though a batch may be on its way")
	}
}

func TestAStopOfTheBatcherThatComesLateIsUndone(t *testing.T) {
	p := newPair(t, asStandby)
	during(p.batcher.Server, "admin_stopBatcher", p.settle)
	p.itsPasses()
	p.wantRunningOn(p.replacement())
}

// The standby's stops come late, and the first agent starts the batcher again after each.
func TestAStandbyTakesNoBatcherThatOthersStartForOneThatShowsNothing(t *testing.T) {
	p := newPair(t, asStandby)
	during(p.batcher.Server, "admin_stopBatcher", func() {
		p.settle()
		p.batcher.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
			p.batcher.Restart()
			return next(c)
		})
	})
	_ = p.itsAgent.pass(t.Context())
	p.batcher.Intercept(nil)
	if p.itsPasses(); p.itsBlocks.At(2) != p.replacement() || p.itsAgent.batcher.stopsTwice {
		t.Errorf("its node is at %v; it would look at the batcher by a flush: %t",
			p.itsBlocks.Head().Block(), p.itsAgent.batcher.stopsTwice)
	}
}

func TestAStopThatComesADayLateIsUndoneThoughItsAgentDies(t *testing.T) {
	p := newPair(t, asStandby)
	_ = p.itsAgent.pass(t.Context())
	p.awaitResumed(p.conductors[0])
	p.obeyer.stageSeenAt = p.obeyer.stageSeenAt.Add(-24 * time.Hour)
	p.passes()
	must(t, optest.Dial(t, p.batcher.URL).Call(nil, "admin_stopBatcher"))
	must(t, optest.Dial(t, p.conductors[1].URL).Call(nil, "conductor_pause"))
	p.heldUpBy("waiting for " + p.itsAgent.plan.Name)
	p.wantRunningOn(p.replacement())

	t.Log("the record closes once that agent is back")
	p.itsAgent.close()
	p.itsAgent = p.open(p.itsConfig)
	if p.bothPass(); p.record().Open() {
		t.Errorf("the record is %+v", p.record())
	}
}

// The standby's calls were decided on a reading from just before the first agent started the programs.
func TestLateStopsOfAnAgentThatThenDiesAreUndone(t *testing.T) {
	p := newPair(t, asStandby)
	_ = p.itsAgent.pass(t.Context())
	p.awaitResumed(p.conductors[0])
	must(t, optest.Dial(t, p.batcher.URL).Call(nil, "admin_stopBatcher"))
	must(t, optest.Dial(t, p.conductors[1].URL).Call(nil, "conductor_pause"))
	p.settle()
	p.wantRunningOn(p.replacement())
}
