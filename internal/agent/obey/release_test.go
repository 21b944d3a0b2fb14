package obey

import (
	"net/http"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

func patientWithBatches(r *rig) { r.config.Obey.BatchWait = time.Hour }

func (r *rig) wantBatcherStopped() {
	r.t.Helper()
	if running, _ := r.batcher.State(); running {
		r.t.Error("the batcher runs on the invalid block")
	}
}

func TestASecondRebuildOutlastsAMomentWithoutBelay(t *testing.T) {
	r := newRig(t)
	r.order(r.oldHead)
	r.heldUpBy("waiting for the rollup node to reset")
	r.order(r.invalid)
	r.config.Obey.BatchWait = time.Hour
	r.heldUpBy("what the batcher has sent")
	r.belay.Intercept(optest.Down)
	r.passes()
	r.wantBatcherStopped()
}

func TestANodeThatIsBehindHasNotLeftTheBlock(t *testing.T) {
	r := newRig(t, patientWithBatches)
	r.heldUpBy("what the batcher has sent")
	r.execution.FallBack(0)
	r.passes()
	r.wantBatcherStopped()
}

func TestARestartedAgentStillWithholdsTheBlock(t *testing.T) {
	proxy := new(proxied)
	r := newRig(t, func(r *rig) { r.holdback = proxy })
	during(r.execution.Server, "engine_newPayloadV4", func() { panic(http.ErrAbortHandler) })
	r.heldUpBy("engine_newPayloadV4")
	r.belay.Intercept(optest.Down)
	proxy.StopWithholding()
	r.restart()
	if r.passes(); proxy.from == 0 {
		t.Error("nothing is withheld")
	}
}

// Nothing shows whether that call stopped it, and the chain must be able to go on.
func TestABatcherIsStartedIfItsFirstStopGotNoReply(t *testing.T) {
	for _, takesEffect := range []bool{false, true} {
		r := newRig(t)
		during(r.batcher.Server, "admin_stopBatcher", func() {
			if takesEffect {
				must(t, optest.Dial(t, r.batcher.URL).Call(nil, "admin_stopBatcher"))
			}
			panic(http.ErrAbortHandler)
		})
		r.settle()
		r.wantRunningOn(r.replacement())
	}
}

func TestALostCallStartsNoBatcherWhoseStatusSaidThatItWasStopped(t *testing.T) {
	r := newRig(t, batchers["Base's"])
	must(t, optest.Dial(t, r.batcher.URL).Call(nil, "admin_stopBatcher"))
	during(r.batcher.Server, "admin_stopBatcher", func() { panic(http.ErrAbortHandler) })
	r.goOnUnposted()
	r.wantBatcherStopped()
}

func TestAReplicaCatchesUpAfterNineRebuilds(t *testing.T) {
	r, _, _, obeyer := replicaRig(t, (*rig).replacement)
	r.belay.With(func(s *agenttest.Script) {
		for number := uint64(10); number < 18; number++ {
			s.Notify(api.Fall{ChainID: chain, FirstReplaced: &api.Block{Number: number + 1}, RebuildOn: &api.Block{Number: number}})
		}
	})
	eventually.Succeeds(t, func() error { return obeyer.pass(t.Context()) })
	if stays, _ := obeyer.node.OnBranch(t.Context(), r.invalid.Block()); stays {
		t.Error("the replica is still on the invalid block")
	}
}

func TestAStepThatHangsIsReported(t *testing.T) {
	r := newRig(t)
	var status agentlink.Status
	during(r.batcher.Server, "admin_stopBatcher", func() {
		time.Sleep(troubleAfter + time.Second)
		r.obeyer.Report(&status)
	})
	if r.passes(); len(status.Troubles) == 0 {
		t.Error("no trouble is reported")
	}
}

func TestNoTimeOutPostsAnInvalidBlock(t *testing.T) {
	for name, failing := range map[string]func(*rig) *optest.Server{
		"only settlement stands still": func(r *rig) *optest.Server { return new(optest.Server) },
		"Belay is down":                func(r *rig) *optest.Server { return r.belay.Server },
		"the rollup node is down":      func(r *rig) *optest.Server { return r.rollup.Server },
		"the node is down":             func(r *rig) *optest.Server { return r.execution.Server },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(r *rig) { r.standsStill.Store(true) })
			r.heldUpBy("to pass settlement's block")
			failing(r).Intercept(optest.Down)
			r.restart()
			r.obeyer.wait.stoppedAt = time.Now().Add(-24 * time.Hour)
			if r.passes(); r.obeyer.pass(t.Context()) == nil {
				t.Error("the agent reports no failure")
			}
			r.wantBatcherStopped()
			failing(r).Intercept(nil)
			r.standsStill.Store(false)
			r.settle()
			r.wantRunningOn(r.replacement())
		})
	}
}

func TestANodeThatRestartsOnTheParentGetsTheReplacement(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("to pass settlement's block")
	r.execution.FallBack(1)
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestADeadMinorityOfConductorsStopsNoRebuild(t *testing.T) {
	dead := optest.Serve(t, nil)
	dead.Intercept(optest.Down)
	r := newRig(t, func(r *rig) { r.config.Obey.Conductors = append([]string{dead.URL}, r.config.Obey.Conductors...) })
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestConductorsThatRestartInMidRebuildArePausedAgain(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("waiting for the rollup node to reset")
	for _, conductor := range r.conductors {
		conductor.Restart()
	}
	r.restart()
	r.heldUpBy("the conductors stay paused")
	for i, conductor := range r.conductors {
		if paused, _ := conductor.Look(); !paused {
			t.Errorf("conductor %d is at work below its record of the head", i)
		}
	}
	eventually.Succeeds(t, func() error { r.seal(); return r.obeyer.pass(t.Context()) })
	r.wantTheReplacementBatched()
}

func TestAStaleHeadOfSettlementEndsNoWaitForBatches(t *testing.T) {
	r := newRig(t, func(r *rig) { r.standsStill.Store(true) })
	r.rollup.FreezeHeadL1()
	r.settlement.Add(10)
	r.heldUpBy("to pass settlement's block")
	r.settlement.Add(1)
	r.settle()
	r.wantRunningOn(r.replacement())
}

// The node crashes during the wait, and an operator voids the first block that it has lost.
func TestADeeperOrderEndsTheWaitForANodeThatIsBehind(t *testing.T) {
	for _, forgets := range []bool{false, true} {
		r := newRig(t, func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, nil })
		r.order(r.oldHead)
		r.heldUpBy("to pass settlement's block")
		r.execution.FallBack(1)
		must(t, r.rollup.MoveTo(r.sound.Block()))
		r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
			if forgets && optest.Param[common.Hash](c, 0) == r.invalid.Hash {
				return nil, nil
			}
			return next(c)
		})
		r.heldUpBy("void the first of them")
		r.order(r.invalid)
		r.settle()
		r.wantRunningOn(r.sound.Block())
		if stays, _ := r.obeyer.node.OnBranch(t.Context(), r.invalid.Block()); stays {
			t.Error("the chain runs on the voided block")
		}
		r.execution.Intercept(nil)
		r.dropFirstBatch()
		must(t, r.rollup.MoveTo(r.oldHead.Block())) // Gossip brings it back.
		r.settle()
		r.wantRunningOn(r.replacement())
	}
}

func TestABlockWhoseBatchIsDroppedIsReplacedAfterAll(t *testing.T) {
	r := newRig(t)
	r.rollup.VerifyLate()
	must(t, r.rollup.Derive(r.invalid.Block()))
	r.heldUpBy("as it is posted")

	t.Log("a reset only hides the batch")
	must(t, optest.Dial(t, r.rollup.URL).Call(nil, "admin_resetDerivationPipeline"))
	r.passes()
	if _, stops := r.batcher.State(); stops > 0 {
		t.Error("the batcher was stopped for a posted block")
	}

	must(t, r.rollup.Derive(r.sound.Block()))
	if r.passes(); r.execution.Head().Hash == r.oldHead.Hash {
		t.Fatal("the block stays, though it is no longer posted")
	}
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestABlockWhoseNoticeWasLostIsNotPostedBeforeItIsJudgedAgain(t *testing.T) {
	for _, level := range []api.Level{0, api.LocalUnsafe} {
		r := newRig(t, patientWithBatches)
		r.heldUpBy("what the batcher has sent")
		r.belay.With(func(s *agenttest.Script) {
			s.Gate.Rebuild, s.Blocks[r.invalid.Hash.Hex()] = nil, api.BlockReport{Standing: api.Live, Level: level}
		})
		r.passes()
		r.wantBatcherStopped()
	}
}
