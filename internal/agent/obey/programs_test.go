package obey

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

// These tests have one of the chain's programs die, fail or restart during a rebuild.

func (r *rig) awaitResumed(conductor *optest.Conductor) {
	r.t.Helper()
	eventually.Succeeds(r.t, func() error {
		r.seal()
		err := r.obeyer.pass(r.t.Context())
		if paused, _ := conductor.Look(); paused {
			return fmt.Errorf("the conductor is still paused: %w", err)
		}
		return nil
	})
}

func TestADeadBatcherKeepsNoConductorPaused(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("first new block to be posted") // Its batch has then been sent.
	r.batcher.Intercept(optest.Down)
	r.awaitResumed(r.conductors[0])
	r.batcher.Intercept(nil)
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestAnotherSequencerFinishesForOneThatDiesWhileItIsStopped(t *testing.T) {
	for _, step := range []string{"to pass settlement's block", "waiting for the rollup node to reset", "stay paused"} {
		t.Run(step, func(t *testing.T) {
			p := newPair(t, asStandby)
			p.heldUpBy(step)
			p.rollup.Intercept(optest.Down)
			p.execution.Intercept(optest.Down)
			p.elect()
			p.wantSecondToFinish(p.replacement())

			p.rollup.Restart()
			p.rollup.Intercept(nil)
			p.execution.Intercept(nil)
			p.bothPass()
			p.wantSequencing(false, true)
		})
	}
}

func TestADeadConductorSpoilsNoLaterPauseOrRebuild(t *testing.T) {
	r := newRig(t, func(r *rig) {
		r.conductors = append(r.conductors, optest.NewConductor(t, r.rollup))
		r.config.Obey.Conductors = append(r.config.Obey.Conductors, r.conductors[2].URL)
	})
	r.heldUpBy("waiting for the rollup node to reset")
	r.conductors[1].Intercept(optest.Down)
	r.awaitResumed(r.conductors[0])
	must(t, optest.Dial(t, r.conductors[0].URL).Call(nil, "conductor_pause"))
	r.heldUpBy("conductor_resume")
	if paused, _ := r.conductors[0].Look(); !paused {
		t.Error("the agent has resumed a conductor that an operator had paused")
	}

	r.seal()
	r.order(r.seal())
	r.conductors[1].Intercept(nil)
	r.settle()
	if paused, _ := r.conductors[1].Look(); paused {
		t.Error("the conductor that was down stays paused")
	}
}

func TestANodeThatFailsIsNoProofThatABlockIsUnposted(t *testing.T) {
	r := newRig(t, func(r *rig) { r.config.RollupNode, r.config.Obey = "", new(config.AgentObey) })
	failSafeTag := func(code int, text string) {
		r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
			if optest.Param[string](c, 0) == "safe" {
				return nil, &api.Error{Code: code, Message: text}
			}
			return next(c)
		})
	}
	failSafeTag(-32002, "request timed out")
	r.heldUpBy("request timed out")
	failSafeTag(-32000, "safe block not found")
	eventually.Succeeds(t, func() error { return r.obeyer.pass(t.Context()) })
	if head := r.execution.Head().Block(); head != r.replacement() {
		t.Errorf("a node with no safe block is at %v", head)
	}
}

func TestAStartThatFailsIsTriedAgain(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("to pass settlement's block")
	r.batcher.Intercept(optest.Down)
	must(t, r.rollup.Derive(r.invalid.Block()))
	r.heldUpBy("admin_startBatcher")
	r.batcher.Intercept(nil)
	r.passes()
	r.wantRunningOn(r.oldHead.Block())
}

func TestARebuildOutlastsARestartOfTheRollupNode(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("the conductors stay paused")
	r.rollup.SetActive(false)
	if r.passes(); !r.rollup.Active() {
		t.Fatal("nobody sequences")
	}
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestARollupNodeThatHasMissedItsLastReplyUndoesNoBlock(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("the conductors stay paused")
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		result, err := next(c)
		if c.Method == "engine_forkchoiceUpdatedV3" && optest.Param[*optest.Attributes](c, 1) == nil {
			return optest.Down(c, next)
		}
		return result, err
	})
	if _, err := r.rollup.Seal(100); err == nil {
		t.Fatal("it got the reply")
	}
	r.execution.Intercept(nil)
	r.rollup.SetActive(false)
	sound := r.execution.Head().Block()
	r.settle()
	r.wantRunningOn(sound)
}
