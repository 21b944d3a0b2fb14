package obey

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/known"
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

func (p *pair) itsPasses() {
	for range pausedPasses {
		_ = p.itsAgent.pass(p.t.Context())
	}
}

func (p *pair) itSettles() {
	p.t.Helper()
	eventually.Succeeds(p.t, func() error { return p.itsAgent.pass(p.t.Context()) })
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
	p.wantSecondOnOldHead()
	p.rollup.SetActive(true)
}

func TestTheBatcherIsStoppedThoughAnOperatorHasPausedTheConductors(t *testing.T) {
	p := newPair(t, asStandby)
	for _, conductor := range p.conductors {
		must(t, optest.Dial(t, conductor.URL).Call(nil, "conductor_pause"))
	}
	p.failOver()
	p.settle()
	p.belaySees(api.NodeStatus{Sequencer: true, Replacement: new(p.replacement())})
	eventually.Succeeds(t, func() error {
		p.seal()
		return p.itsAgent.pass(t.Context())
	})
	p.wantTheReplacementBatched()
}

func TestAStandbyThatHasStoppedTheBatcherAndIsChosenRebuilds(t *testing.T) {
	r := newRig(t)
	r.rollup.SetActive(false)
	r.passes()
	r.wantBatcherStopped()
	r.restart()
	r.rollup.SetActive(true)
	r.settle()
	r.wantTheReplacementBatched()
}

func TestAStandbyStartsTheBatcherOnlyOnceTheSequencerHasGoneOn(t *testing.T) {
	p := newPair(t, asStandby)
	p.failOver()
	p.heldUpBy("waiting for the rollup node to reset")
	p.belaySees(api.NodeStatus{Sequencer: true, Replacement: new(p.replacement())})
	p.itsPasses()
	p.wantBatcherStopped()
	p.settle()
	p.itSettles()
	p.wantTheReplacementBatched()
}

func TestAStandbyStartsTheBatcherIfItMustImportTheReplacement(t *testing.T) {
	p := newPair(t, asStandby)
	p.failOver()
	p.belaySees(api.NodeStatus{Sequencer: true, Replacement: &api.Block{Number: 2, Hash: common.Hash{9}}})
	eventually.Holds(t, "the batcher runs", func() bool {
		_ = p.itsAgent.pass(t.Context())
		running, _ := p.batcher.State()
		return running
	})
}

func TestAStandbyStartsNoBatcherThatAnOperatorHadStopped(t *testing.T) {
	p := newPair(t, asStandby)
	must(t, optest.Dial(t, p.batcher.URL).Call(nil, "admin_stopBatcher"))
	p.failOver()
	p.settle()
	p.belaySees(api.NodeStatus{Sequencer: true, Replacement: new(p.replacement())})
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

// belayGoesOnTo makes Belay owe nothing, and show a sound block at a height.
func (r *rig) belayGoesOnTo(number string) {
	r.belay.With(func(s *agenttest.Script) {
		s.Gate.Rebuild, s.Blocks[number] = nil, api.BlockReport{Standing: api.Live, Level: api.CrossUnsafe}
	})
}

func TestAStandbyStartsNoBatcherDuringALaterRebuild(t *testing.T) {
	p := newPair(t, asStandby)
	p.failOver()
	p.heldUpBy("waiting for the rollup node to reset")
	p.belaySees(api.NodeStatus{Sequencer: true, Replacement: new(p.replacement())})
	p.itsPasses()
	p.settle()
	p.belay.With(func(s *agenttest.Script) {
		s.Gate.Rebuild = &api.Rebuild{FirstReplaced: api.Block{Number: 0x100, Hash: common.Hash{9}}}
	})
	for _, change := range []func(){
		func() {},
		func() { p.belay.Intercept(optest.Down) },
		func() { p.belay.Intercept(nil); p.belayGoesOnTo("0x3") },
	} {
		change()
		_ = p.itsAgent.pass(t.Context())
		p.wantBatcherStopped()
	}
	p.belayGoesOnTo("0x101")
	p.itSettles()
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
			p.settle()
			fail(p)
			_ = p.itsAgent.pass(t.Context())
			p.wantBatcherStopped()
			p.belay.With(func(s *agenttest.Script) {
				s.Blocks["0x2"] = api.BlockReport{Standing: api.Live, Block: p.replacement(), ParentHash: p.sound.Hash}
			})
			p.belayGoesOnTo("0x3")
			_ = p.itsAgent.pass(t.Context())
			p.wantTheReplacementBatched()
		})
	}
}

func TestAStandbyStopsABatcherThatHasRestarted(t *testing.T) {
	if known.Bug(t, "batcher-restarts-in-failover", `the batcher runs on the invalid block`) {
		return
	}
	p := newPair(t, asStandby)
	p.rollup.SetActive(false)
	p.itsPasses()
	must(t, optest.Dial(t, p.batcher.URL).Call(nil, "admin_startBatcher"))
	p.itsPasses()
	p.wantBatcherStopped()
}
