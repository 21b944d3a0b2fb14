package obey

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

// These tests have one of the chain's programs die, fail or restart during a rebuild.

// loseAllPatience has each wait run out that the next pass finds.
func (r *rig) loseAllPatience() {
	_ = r.obeyer.pass(r.t.Context())
	for _, wait := range []*patience{&r.obeyer.restarting, &r.obeyer.rising} {
		if !wait.since.IsZero() {
			wait.since = wait.since.Add(-handBackAfter)
		}
	}
}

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
	r.heldUpBy("waiting for the rollup node to reset")
	r.batcher.Intercept(optest.Down)
	r.awaitResumed(r.conductors[0])
	r.batcher.Intercept(nil)
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestTheConductorsMayReplaceASequencerThatDiesWhileItIsStopped(t *testing.T) {
	for name, node := range map[string]optest.Interceptor{"its node lives": nil, "its node dies too": optest.Down} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.heldUpBy("waiting for the rollup node to reset")
			r.rollup.Intercept(optest.Down)
			r.execution.Intercept(node)
			r.loseAllPatience()
			r.awaitResumed(r.conductors[0])
			if running, _ := r.batcher.State(); !running {
				t.Error("the batcher is still stopped")
			}
			r.rollup.Intercept(nil)
			r.execution.Intercept(nil)
			eventually.Holds(t, "the rebuild ends", func() bool {
				_ = r.obeyer.pass(t.Context())
				return !r.obeyer.plan.begun()
			})
			if r.rollup.Active() {
				t.Error("the agent has started its sequencer, though another may run by now")
			}
		})
	}
}

func TestADeadConductorSpoilsNoLaterPauseOrRebuild(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("waiting for the rollup node to reset")
	r.conductors[1].Intercept(optest.Down)
	r.restart()
	r.awaitResumed(r.conductors[0])
	must(t, optest.Dial(t, r.conductors[0].URL).Call(nil, "conductor_pause"))
	r.heldUpBy("conductor_resume")
	if paused, _ := r.conductors[0].Look(); !paused {
		t.Error("the agent has resumed a conductor that an operator had paused")
	}

	r.loseAllPatience()
	on, invalid := r.seal(), r.seal()
	r.belay.With(func(s *agenttest.Script) {
		s.Gate.Rebuild = &api.Rebuild{FirstReplaced: invalid.Block(), RebuildOn: on.Block()}
	})
	r.conductors[1].Intercept(nil)
	r.settle()
}

func TestABatcherThatRestartsIsWaitedForAfresh(t *testing.T) {
	r := newRig(t, func(r *rig) { r.config.Obey.BatchWait = time.Hour })
	r.heldUpBy("what the batcher has sent")
	must(t, optest.Dial(t, r.batcher.URL).Call(nil, "admin_startBatcher"))
	must(t, r.batcher.Load())
	r.batcher.Send()
	r.obeyer.wait.stoppedAt = r.obeyer.wait.stoppedAt.Add(-time.Hour)
	r.heldUpBy("what the batcher has sent")
	must(t, r.batcher.Land())
	r.heldUpBy("as it is posted")
	r.wantRunningOn(r.oldHead.Block())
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

func TestAStartThatFailsIsTriedAgainWhileBelayIsDown(t *testing.T) {
	r := newRig(t)
	r.heldUpBy("to pass settlement's block")
	r.belay.Intercept(optest.Down)
	r.batcher.Intercept(optest.Down)
	must(t, r.rollup.Derive(r.invalid.Block()))
	r.heldUpBy("admin_startBatcher")
	r.batcher.Intercept(nil)
	r.heldUpBy("asking Belay")
	r.wantRunningOn(r.oldHead.Block())
}
