package obey

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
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
