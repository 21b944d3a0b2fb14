package obey

import (
	"net/http"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/known"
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
	if known.Bug(t, "second-order-forgotten", `the batcher runs on the invalid block`) {
		return
	}
	r := newRig(t, patientWithBatches, func(r *rig) { r.holdback = sentUpTo(2) })
	r.order(r.oldHead)
	r.heldUpBy("waiting for the rollup node to reset")
	r.order(r.invalid)
	r.heldUpBy("what the batcher has sent")
	r.belay.Intercept(optest.Down)
	r.passes()
	r.wantBatcherStopped()
}

func TestANodeThatIsBehindHasNotLeftTheBlock(t *testing.T) {
	if known.Bug(t, "behind-taken-for-left", `the batcher runs on the invalid block`) {
		return
	}
	r := newRig(t, patientWithBatches)
	r.heldUpBy("what the batcher has sent")
	r.execution.FallBack(0)
	r.passes()
	r.wantBatcherStopped()
}

func TestNoTimeOutPostsAnInvalidBlock(t *testing.T) {
	if known.Bug(t, "gives-up-by-time", `the batcher runs on the invalid block`) {
		return
	}
	r := newRig(t, func(r *rig) { r.standsStill.Store(true) })
	r.heldUpBy("to pass settlement's block")
	r.loseAllPatience()
	r.passes()
	r.wantBatcherStopped()
}

func TestARestartedAgentStillWithholdsTheBlock(t *testing.T) {
	if known.Bug(t, "withholding-forgotten", `nothing is withheld`) {
		return
	}
	proxy := new(neverSent)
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

func TestTheConductorsAreResumedThoughTheSequencerComesBackStopped(t *testing.T) {
	if known.Bug(t, "conductors-stay-paused", `nobody will sequence`) {
		return
	}
	r := newRig(t)
	r.heldUpBy("the conductors stay paused")
	r.rollup.SetActive(false)
	r.passes()
	r.loseAllPatience()
	r.passes()
	if paused, _ := r.conductors[0].Look(); paused && !r.rollup.Active() {
		t.Error("nobody will sequence")
	}
}

func TestALostCallStartsNoBatcherThatAnOperatorStopped(t *testing.T) {
	if known.Bug(t, "starts-a-stopped-batcher", `the agent has started the batcher`) {
		return
	}
	r := newRig(t)
	must(t, optest.Dial(t, r.batcher.URL).Call(nil, "admin_stopBatcher"))
	during(r.batcher.Server, "admin_stopBatcher", func() { panic(http.ErrAbortHandler) })
	r.settle()
	if running, _ := r.batcher.State(); running {
		t.Error("the agent has started the batcher")
	}
}

func TestAReplicaCatchesUpAfterNineRebuilds(t *testing.T) {
	if known.Bug(t, "late-replica-stays", `the replica is still on the invalid block`) {
		return
	}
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
	if known.Bug(t, "hung-step-unreported", `no trouble is reported`) {
		return
	}
	r := newRig(t)
	var status agentlink.Status
	during(r.conductors[0].Server, "conductor_paused", func() {
		time.Sleep(troubleAfter + time.Second)
		r.obeyer.Report(&status)
	})
	if r.passes(); len(status.Troubles) == 0 {
		t.Error("no trouble is reported")
	}
}
