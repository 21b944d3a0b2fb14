package obey

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

// In these tests a batch of the old branch is still on its way as the sequencer starts.

// goOnUnposted has an operator end the wait for a batcher that was stopped before the rebuild.
func (r *rig) goOnUnposted() {
	r.t.Helper()
	r.heldUpBy("start the batcher")
	r.operate(func(r *api.RebuildRecord) { r.Unposted = false })
	r.settle()
}

// sealWhileBatchesAreLate lets the agent go as far as it will, and returns the blocks that the sequencer has made.
func (r *rig) sealWhileBatchesAreLate() (sealed []api.Block) {
	r.batchesAreLate.Store(true)
	r.vetoed.Store(true)
	for range 20 {
		_ = r.obeyer.pass(r.t.Context())
		if block := r.seal(); block.Hash != (common.Hash{}) {
			sealed = append(sealed, block.Block())
		}
	}
	if running, _ := r.batcher.State(); !running || !r.rollup.Active() {
		r.t.Fatalf("nothing will post the new branch; the record is %+v", r.record())
	}
	return sealed
}

func (r *rig) wantALateBatchToUndoNothing() {
	r.t.Helper()
	sealed := r.sealWhileBatchesAreLate()
	must(r.t, r.batcher.Land())
	if len(sealed) > 0 {
		r.t.Fatalf("the batch has undone the sound blocks %v", sealed)
	}
	eventually.Holds(r.t, "the rebuild ends", func() bool {
		r.seal()
		_ = r.passAlone(r.obeyer)
		return !r.record().Open()
	})
	r.wantRunningOn(r.oldHead.Block())
	if kept := r.record().Kept; kept != keptAsPosted {
		r.t.Errorf("the record says %q of the block", kept)
	}
}

func TestABatchThatOutlastsTheWaitUndoesNoSoundBlock(t *testing.T) {
	r := newRig(t)
	must(t, r.batcher.Load())
	r.batcher.Send()
	r.wantALateBatchToUndoNothing()
}

// The standby's stop finds the batcher running, and its agent dies. The first agent's next stop shows nothing.
func TestARestartOfTheBatcherThatNoAgentRecordsUndoesNoSoundBlock(t *testing.T) {
	p := newPair(t, asStandby)
	p.config.Obey.BatchWait = time.Hour
	p.bothPass()
	p.batcher.Restart()
	must(t, p.batcher.Load())
	p.batcher.Send()
	stops := p.record().BatcherStops
	during(p.batcher.Server, "admin_stopBatcher", func() { p.belay.Intercept(optest.Down) })
	_ = p.itsAgent.pass(t.Context())
	p.belay.Intercept(nil)
	if p.wantBatcherStopped(); p.record().BatcherStops != stops {
		t.Fatal("the restart was recorded")
	}
	p.obeyer.wait.stoppedAt = p.obeyer.wait.stoppedAt.Add(-time.Hour)
	p.wantALateBatchToUndoNothing()
}

func TestTheChainGoesOnOnceItsFirstNewBlockIsPosted(t *testing.T) {
	r := newRig(t)
	r.sealWhileBatchesAreLate()
	r.restart()
	if sealed := r.seal(); sealed.Hash != (common.Hash{}) {
		t.Fatal("a restarted agent lets the sequencer build")
	}
	r.batchesAreLate.Store(false)
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestTheBatcherIsFlushedAgainIfItLackedTheBlock(t *testing.T) {
	r := newRig(t)
	r.sealWhileBatchesAreLate()
	r.batchesAreLate.Store(false)
	r.obeyer.flushedAt = r.obeyer.flushedAt.Add(-flushEvery)
	r.passes()
	if record := r.record(); record.Unposted {
		t.Errorf("the record is %+v", record)
	}
}

func TestASequencerWhoseNodeHasLostTheBlockMakesOnlyOneUntilThatIsPosted(t *testing.T) {
	r := newRig(t, func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, nil })
	r.standsStill.Store(true)
	r.heldUpBy("to pass settlement's block")
	r.standsStill.Store(false)
	r.execution.FallBack(1)
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if optest.Param[common.Hash](c, 0) == r.invalid.Hash {
			return nil, nil
		}
		return next(c)
	})
	sealed := r.sealWhileBatchesAreLate()
	if len(sealed) != 1 {
		t.Fatalf("it has sealed %v", sealed)
	}
	if err := r.obeyer.pass(t.Context()); err == nil || !strings.Contains(err.Error(), "--unposted") {
		t.Errorf("the agent says %v", err)
	}
	must(t, r.rollup.Derive(sealed[0]))
	r.settle()
	r.wantRunningOn(sealed[0])
}
