package obey

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

// These tests have another sequencer start, or the old branch come back, in the middle of a rebuild.

func TestNoSequencerStartsBesideOneWhoseBlocksNobodyHasSeen(t *testing.T) {
	for _, step := range []string{"to pass settlement's block", "waiting for the rollup node to reset"} {
		p := newPair(t, withoutConductors)
		p.heldUpBy(step)
		p.standsStill.Store(true)
		p.itsPasses()
		p.second.SetActive(true)
		if p.itsAgent.maySeal() == nil {
			t.Error("a sequencer that the record does not name may seal")
		}
		p.standsStill.Store(false)
		p.bothPass()
		p.wantSequencing(true, false)
	}
}

// The second agent is down throughout, so its sequencer has made no block.
func TestASequencerThatWasStartedBehindADeadAgentIsStopped(t *testing.T) {
	p := newPair(t, withoutConductors)
	p.second.SetActive(true)
	p.settle()
	sound := p.seal()
	p.bothPass()
	p.wantSequencing(true, false)
	p.wantRunningOn(sound.Block())
}

func TestAStandbyMovesNoHeadBeforeTheSequencersAgentHasJoined(t *testing.T) {
	p := newPair(t, withoutConductors)
	p.itsPasses()
	p.wantSecondOnOldHead()
	p.bothPass()
	p.wantSequencing(true, false)
}

func TestAnOperatorMovesTheSequencerByTheRecord(t *testing.T) {
	p := newPair(t, withoutConductors)
	p.heldUpBy("waiting for the rollup node to reset")
	p.operate(func(r *api.RebuildRecord) { r.Sequencer = p.itsAgent.plan.Name })
	p.bothPass()
	p.wantSequencing(false, true)
	p.wantSecondToFinish(p.replacement())
}

// activeInMidRebuild returns a pair with no conductors, whose first sequencer runs while the record is still in charge.
func activeInMidRebuild(t *testing.T) *pair {
	p := newPair(t, withoutConductors)
	during(p.rollup.Server, "admin_startSequencer", func() {
		p.operate(func(r *api.RebuildRecord) { r.Sequencer = p.itsAgent.plan.Name })
	})
	eventually.Holds(t, "the first sequencer starts", func() bool {
		_ = p.obeyer.pass(t.Context())
		return p.record().Stage == api.StageRunning
	})
	return p
}

func TestAMoveWaitsForTheLastSequencerAndItsBlocks(t *testing.T) {
	p := activeInMidRebuild(t)
	p.itsPasses()
	p.wantSequencing(true, false)

	p.rollup.Replicas = nil
	sound := p.seal()
	p.bothPass()
	p.wantSequencing(false, false)
	if last := p.record().LastSealed; last != sound.Block() {
		t.Errorf("the record has %v as the last block, want %v", last, sound.Block())
	}
}

func TestAMoveFromAHostThatIsLostNeedsTheOperatorsWord(t *testing.T) {
	p := activeInMidRebuild(t)
	p.rollup.SetActive(false)
	if p.itsPasses(); p.second.Active() {
		t.Fatal("a second sequencer runs")
	}
	p.operate(func(r *api.RebuildRecord) { r.Active = "" })
	p.wantSecondToFinish(p.replacement())
}

func TestAnOperatorStopsTheSequencerByTheRecord(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("the conductors stay paused")
	r.operate(func(r *api.RebuildRecord) { r.Held = true })
	if r.passes(); r.rollup.Active() || r.obeyer.maySeal() == nil {
		t.Fatal("the sequencer runs")
	}
	r.operate(func(r *api.RebuildRecord) { r.Held = false })
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestARecordThatAnOperatorClosesLeavesEveryProgramAsItIs(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("to pass settlement's block")
	r.operate(func(r *api.RebuildRecord) { r.Stage, r.Kept = api.StageClosed, api.KeptByOperator })
	r.forbidChanges()
	r.passes()
	r.rollup.SetActive(true)
	if r.passes(); r.obeyer.maySeal() != nil {
		t.Error("the operator's sequencer may not seal")
	}

	t.Log("the operator lets the agents try again")
	for _, server := range r.servers() {
		server.Intercept(nil)
	}
	r.batcher.Restart()
	r.operate(func(r *api.RebuildRecord) { r.Kept = "it is to be tried again" })
	r.settle()
	if replaced, _ := r.obeyer.node.OnBranch(t.Context(), r.replacement()); !replaced || !r.rollup.Active() {
		t.Errorf("replaced: %t; the sequencer runs: %t", replaced, r.rollup.Active())
	}
}

// Belay has a block on the replacement that the node lacks. Some other sequencer has made it.
func TestASequencerThatWasOvertakenStaysStopped(t *testing.T) {
	for name, belay := range map[string]optest.Interceptor{"Belay is up": nil, "Belay is down": optest.Down} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(r *rig) { r.config.Obey.Conductors = nil })
			r.heldUpBy("waiting for the rollup node to reset")
			r.belayHas(optest.Payload{Number: 3, Parent: r.replacement().Hash}.With())
			r.belay.Intercept(belay)
			if r.passes(); r.rollup.Active() {
				t.Error("a second sequencer runs")
			}
		})
	}
}

func TestConductorsThatWerePausedInMidHandoverGetTheChainBack(t *testing.T) {
	p := newPair(t, asStandby)
	during(p.conductors[1].Server, "conductor_pause", func() {
		p.rollup.SetActive(false)
		p.rollup.Intercept(optest.Down)
		p.elect()
	})
	p.heldUpBy("EOF")
	p.wantSecondToFinish(p.replacement())
	for i, conductor := range p.conductors {
		if paused, _ := conductor.Look(); paused {
			t.Errorf("conductor %d stays paused", i)
		}
	}
}

// backOnTheOldBranch returns a rig whose only sequencer had built a block on the replacement when the old branch came back.
func backOnTheOldBranch(t *testing.T) (*rig, api.Block) {
	r := newRig(t, func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, nil })
	r.vetoed.Store(true)
	r.settle()
	own := r.seal()
	r.belayHas(own)
	r.dropFirstBatch()
	must(t, r.rollup.MoveTo(r.oldHead.Block()))
	return r, own.Block()
}

func TestASequencerIsNotOvertakenByItsOwnBlocks(t *testing.T) {
	r, own := backOnTheOldBranch(t)
	r.settle()
	r.wantRunningOn(own)
}

func TestARestartedAgentKnowsItsSequencersOwnBlocks(t *testing.T) {
	r, own := backOnTheOldBranch(t)
	r.restart()
	r.settle()
	r.wantRunningOn(own)
}

func TestARecordThatARestoreHasLostIsPutBack(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("waiting for the rollup node to reset")
	open := r.record()
	r.belay.With(func(s *agenttest.Script) { s.Record = api.RebuildRecord{} })
	r.restart()
	r.settle()
	r.wantRunningOn(r.replacement())

	t.Log("a backup from the middle of the rebuild stops nothing")
	r.belay.With(func(s *agenttest.Script) { s.Record = open })
	r.forbidChangesBut("admin_startBatcher", "conductor_resume")
	if r.passes(); r.record().Open() {
		t.Errorf("the record is %+v", r.record())
	}
}

// The standby's agent was down from the middle of the rebuild until after the restore, and is the first to look.
func TestWhatAnAgentStopsByAnOldCopyOfTheRecordIsStartedAgain(t *testing.T) {
	p := newPair(t, asStandby)
	_ = p.itsAgent.pass(t.Context())
	p.settle()
	p.belay.With(func(s *agenttest.Script) { s.Record = api.RebuildRecord{} })
	_ = p.itsAgent.pass(t.Context())
	p.wantBatcherStopped()
	p.bothPass()
	p.wantRunningOn(p.replacement())
	if p.record().Open() {
		t.Errorf("the record is %+v", p.record())
	}
}

func TestNothingIsStoppedThatCannotBeRecorded(t *testing.T) {
	for words, change := range map[string]func(*rig){
		"belay.key": func(r *rig) { r.config.Belay.Key = "" },
		"upgrade them": func(r *rig) {
			r.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
				if c.Method == "belay_rebuildRecord" {
					return nil, optest.ErrNoMethod
				}
				return next(c)
			})
		},
	} {
		r := newRig(t, change)
		r.forbidChanges()
		r.heldUpBy(words)
	}
}
