package obey

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/eventually"
)

// In these tests op-node follows a source of safe heads, and ignores admin_resetDerivationPipeline.

func followingRig(t *testing.T, changes ...func(*rig)) *rig {
	r := newRig(t, changes...)
	r.rollup.FollowSource()
	r.vetoed.Store(true)
	return r
}

// startedOnItsStaleHead makes passes until the agent has given up on the call to reset.
func (r *rig) startedOnItsStaleHead() {
	r.t.Helper()
	r.heldUpBy("waiting for the rollup node to reset")
	r.obeyer.resetAt = r.obeyer.resetAt.Add(-resetIgnoredAfter)
	if r.passes(); !r.rollup.Active() {
		r.t.Fatal("nothing makes the rollup node reset")
	}
}

func TestARollupNodeThatIgnoresTheResetIsRebuiltWithNoOperator(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"with conductors": func(*rig) {},
		"with none":       func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			r := followingRig(t, change)
			r.startedOnItsStaleHead()
			if sealed := r.seal(); sealed.Hash != (common.Hash{}) || r.execution.Head().Block() != r.replacement() {
				t.Fatal("the old branch is back")
			}
			r.settle()
			r.wantRunningOn(r.replacement())
		})
	}
}

func TestASequencerOnItsStaleHeadBuildsNothingThoughItsAgentRestarts(t *testing.T) {
	r := followingRig(t)
	r.startedOnItsStaleHead()
	r.restart()
	if sealed := r.seal(); sealed.Hash != (common.Hash{}) {
		t.Fatal("it has built on the old branch")
	}
	r.startedOnItsStaleHead()
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestAnOperatorStopsASequencerThatRunsOnlyToReset(t *testing.T) {
	r := followingRig(t)
	r.startedOnItsStaleHead()
	r.operate(func(r *api.RebuildRecord) { r.Held = true })
	if r.passes(); r.rollup.Active() {
		t.Error("the sequencer runs")
	}
}

func TestARollupNodeThatIgnoresTheResetMayAlsoBeRestarted(t *testing.T) {
	r := followingRig(t)
	r.heldUpBy("If it does not, restart it")
	r.rollup.Restart()
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestAStaleHeadIsNotRefusedOnceAnOperatorHasTakenOver(t *testing.T) {
	r := followingRig(t)
	r.heldUpBy("waiting for the rollup node to reset")
	r.operate(func(r *api.RebuildRecord) { r.Stage, r.Kept = api.StageClosed, api.KeptByOperator })
	eventually.Succeeds(t, func() error {
		_ = r.obeyer.pass(t.Context())
		return r.obeyer.MayChoose(r.oldHead.Hash, true)
	})
}
