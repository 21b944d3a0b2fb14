package obey

import (
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

// withSecondNode returns a rig whose chain has a second node, and that node's agent.
func withSecondNode(t *testing.T, obey func(*rig) *config.AgentObey) (*rig, *optest.Node, *Obeyer) {
	execution := optest.NewExecution(t)
	var second *optest.Node
	r := newRig(t, func(r *rig) {
		second = r.newRollupNode(execution)
		r.rollup.Replicas = []*optest.Node{second}
	})
	return r, second, r.open(config.Agent{
		Chain: chain, RollupNode: second.URL, DataDir: t.TempDir(), Obey: obey(r),
		Engine: &config.AgentEngine{URL: execution.URL, JWTSecretFile: r.config.Engine.JWTSecretFile},
	})
}

func TestARebuildOutlastsAnElectionOfTheConductors(t *testing.T) {
	if known.Bug(t, "nobody-sequences", `nobody sequences`) {
		return
	}
	r, standby, itsAgent := withSecondNode(t, func(r *rig) *config.AgentObey { return r.config.Obey })
	standby.SetLeader(false)
	r.heldUpBy("to pass settlement's block")
	r.rollup.SetLeader(false)
	standby.SetLeader(true)
	for range 12 {
		_, _ = r.obeyer.pass(t.Context()), itsAgent.pass(t.Context())
	}
	if !standby.Active() && !r.rollup.Active() {
		t.Error("nobody sequences")
	}
}

func TestAReplicaKeepsABlockWhoseBatchIsOnItsWay(t *testing.T) {
	if known.Bug(t, "replica-does-not-wait", `the replica has replaced`) {
		return
	}
	r, _, itsAgent := withSecondNode(t, func(*rig) *config.AgentObey { return new(config.AgentObey) })
	must(t, r.batcher.Load())
	r.batcher.Send()
	_ = itsAgent.pass(t.Context())
	if stays, _ := itsAgent.node.OnBranch(t.Context(), r.invalid.Block()); !stays {
		t.Error("the replica has replaced a block whose batch is on its way")
	}
}
