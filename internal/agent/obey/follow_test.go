package obey

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

// pair is a rig whose chain has a second node, with a conductor and an agent of its own.
type pair struct {
	*rig
	second    *optest.Node
	itsBlocks *optest.Execution
	itsConfig config.Agent
	itsAgent  *Obeyer
}

func asReplica(*rig) *config.AgentObey   { return new(config.AgentObey) }
func asStandby(r *rig) *config.AgentObey { return r.config.Obey }

func newPair(t *testing.T, obey func(*rig) *config.AgentObey) *pair {
	p := &pair{itsBlocks: optest.NewExecution(t)}
	p.rig = newRig(t, func(r *rig) {
		p.second = r.newRollupNode(p.itsBlocks)
		p.second.SetLeader(false)
		r.rollup.Replicas = []*optest.Node{p.second}
		r.conductors[0], r.conductors[1] = optest.NewConductor(t, r.rollup, p.second), optest.NewConductor(t, p.second, r.rollup)
		r.config.Obey.Conductors = []string{r.conductors[0].URL, r.conductors[1].URL}
	})
	p.itsConfig = config.Agent{
		Chain: chain, RollupNode: p.second.URL, DataDir: t.TempDir(), Obey: obey(p.rig),
		Engine: &config.AgentEngine{URL: p.itsBlocks.URL, JWTSecretFile: p.config.Engine.JWTSecretFile},
	}
	p.itsAgent = p.open(p.itsConfig)
	return p
}

func (p *pair) belaySees(nodes ...api.NodeStatus) {
	p.belay.With(func(s *agenttest.Script) { s.Nodes = nodes })
}

func (p *pair) wantSecondOnOldHead() {
	p.t.Helper()
	if head := p.itsBlocks.Head().Block(); head != p.oldHead.Block() {
		p.t.Fatalf("the second node has gone to %v, which the sequencer never had", head)
	}
}

func TestAReplicaKeepsABlockWhoseBatchIsOnItsWay(t *testing.T) {
	for name, obey := range map[string]func(*rig) *config.AgentObey{"a replica": asReplica, "a standby": asStandby} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, obey)
			must(t, p.batcher.Load())
			p.batcher.Send()
			p.belaySees(api.NodeStatus{Sequencer: true, Head: new(p.oldHead.Block())})
			for range 12 {
				_ = p.itsAgent.pass(t.Context())
			}
			p.wantSecondOnOldHead()

			t.Log("the batch never lands")
			p.settle()
			p.belaySees(api.NodeStatus{Sequencer: true, Replacement: new(p.replacement())})
			eventually.Succeeds(t, func() error { return p.itsAgent.pass(t.Context()) })
			if sealed := p.seal(); p.itsBlocks.Head().Hash != sealed.Hash {
				t.Errorf("the second node is at %v, want %v", p.itsBlocks.Head().Block(), sealed.Block())
			}
		})
	}
}

func TestAReplicaTakesOnlyTheSequencersReplacement(t *testing.T) {
	p := newPair(t, asReplica)
	p.belaySees(api.NodeStatus{Sequencer: true, Replacement: &api.Block{Number: 2, Hash: common.Hash{9}}})
	eventually.Holds(t, "the agent gives up", func() bool {
		err := p.itsAgent.pass(t.Context())
		p.wantSecondOnOldHead()
		return strings.Contains(fmt.Sprint(err), "which the node must import")
	})
}

func TestOneNodesOtherBlockDoesNotMakeAReplicaGiveUp(t *testing.T) {
	for name, obey := range map[string]func(*rig) *config.AgentObey{"a replica": asReplica, "a standby": asStandby} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, obey)
			stale := api.NodeStatus{Replacement: &api.Block{Number: 2, Hash: common.Hash{9}}}
			p.belaySees(stale)
			for range 12 {
				_ = p.itsAgent.pass(t.Context())
			}
			p.wantSecondOnOldHead()

			p.settle()
			p.belaySees(stale, api.NodeStatus{Replacement: new(p.replacement())})
			eventually.Succeeds(t, func() error { return p.itsAgent.pass(t.Context()) })
			if sealed := p.seal(); p.itsBlocks.Head().Hash != sealed.Hash {
				t.Errorf("the second node is at %v, want %v", p.itsBlocks.Head().Block(), sealed.Block())
			}
		})
	}
}

func TestAReplicaWhoseAgentWasDownAcrossARestoreCatchesUp(t *testing.T) {
	r, execution, _, obeyer := replicaRig(t, (*rig).replacement)
	r.belay.With((*agenttest.Script).Restore)
	eventually.Succeeds(t, func() error { return obeyer.pass(t.Context()) })
	if sealed := r.seal(); execution.Head().Hash != sealed.Hash {
		t.Errorf("the replica is at %v, want %v", execution.Head().Block(), sealed.Block())
	}
}

func TestANoticeBetweenTwoLeadersSkipsNoWaitForBatches(t *testing.T) {
	r := newRig(t, patientWithBatches)
	r.rollup.SetActive(false)
	if r.passes(); r.execution.Head().Hash != r.oldHead.Hash {
		t.Fatal("the block was replaced, though no agent has stopped the batcher")
	}
	r.rollup.SetActive(true)
	r.heldUpBy("what the batcher has sent")
	r.wantBatcherStopped()
}
