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
		r.conductors[0], r.conductors[1] = optest.NewConductor(t, r.rollup), optest.NewConductor(t, p.second)
		r.config.Obey.Conductors = []string{r.conductors[0].URL, r.conductors[1].URL}
	})
	its := obey(p.rig)
	p.second.SetLeader(len(p.conductors) == 0)
	p.itsConfig = config.Agent{
		Chain: chain, Belay: p.config.Belay, RollupNode: p.second.URL, DataDir: t.TempDir(), Obey: its,
		Engine: &config.AgentEngine{URL: p.itsBlocks.URL, JWTSecretFile: p.config.Engine.JWTSecretFile},
	}
	p.itsAgent = p.open(p.itsConfig)
	return p
}

// withoutConductors makes a pair's second node a standby that only an operator would start.
func withoutConductors(r *rig) *config.AgentObey {
	r.conductors, r.config.Obey.Conductors = nil, nil
	r.restart()
	return r.config.Obey
}

func (p *pair) itsPasses() {
	for range 12 {
		_ = p.itsAgent.pass(p.t.Context())
	}
}

// bothPass has the two agents take turns.
func (p *pair) bothPass() {
	for range 12 {
		_, _ = p.obeyer.pass(p.t.Context()), p.itsAgent.pass(p.t.Context())
	}
}

func (p *pair) itSettles() {
	p.t.Helper()
	eventually.Succeeds(p.t, func() error { return p.passAlone(p.itsAgent) })
}

// itSeals has the second sequencer make its next block.
func (p *pair) itSeals() api.Block {
	p.t.Helper()
	sealed, err := p.second.Seal(uint64(p.itsBlocks.Head().Timestamp) + 2)
	must(p.t, err)
	return sealed.Block()
}

// elect has the conductors choose the second node's, as they do even while they are paused.
func (p *pair) elect() {
	p.rollup.SetLeader(false)
	p.second.SetLeader(true)
}

// wantSequencing says which sequencers are to run, and be let seal.
func (p *pair) wantSequencing(first, second bool) {
	p.t.Helper()
	got := [...]bool{p.rollup.Active(), p.obeyer.maySeal() == nil, p.second.Active(), p.itsAgent.maySeal() == nil}
	if got[0] != first || got[2] != second || (first && !got[1]) || (second && !got[3]) {
		p.t.Fatalf("each runs, and may seal: %v; want %t and %t. The record is %+v", got, first, second, p.record())
	}
}

// wantSecondToFinish demands that the second sequencer alone takes the chain on from a block, until all is at rest.
func (p *pair) wantSecondToFinish(from api.Block) {
	p.t.Helper()
	eventually.Succeeds(p.t, func() error {
		if p.second.Active() && p.itsAgent.maySeal() == nil {
			p.itSeals()
		}
		return p.passAlone(p.itsAgent)
	})
	has, err := p.itsAgent.node.OnBranch(p.t.Context(), from)
	if running, _ := p.batcher.State(); !has || !running || !p.second.Active() || p.record().Open() {
		p.t.Errorf("it has %v: %t, %v; the batcher runs: %t; the record is %+v", from, has, err, running, p.record())
	}
}

// belayHas makes Belay call a block live.
func (r *rig) belayHas(block optest.Payload) {
	r.belay.With(func(s *agenttest.Script) {
		s.Blocks[block.Number.String()] = api.BlockReport{Standing: api.Live, Block: block.Block(), ParentHash: block.Parent}
	})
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
			p.standsStill.Store(true)
			p.bothPass()
			p.wantSecondOnOldHead()

			t.Log("the batch never lands")
			p.standsStill.Store(false)
			p.settle()
			p.itSettles()
			if sealed := p.seal(); p.itsBlocks.Head().Hash != sealed.Hash {
				t.Errorf("the second node is at %v, want %v", p.itsBlocks.Head().Block(), sealed.Block())
			}
		})
	}
}

func TestAReplicaTakesOnlyTheSequencersReplacement(t *testing.T) {
	p := newPair(t, asReplica)
	p.heldUpBy("waiting for the rollup node to reset")
	p.operate(func(r *api.RebuildRecord) { r.Replacement.Hash = common.Hash{9} })
	eventually.Holds(t, "the agent gives up", func() bool {
		err := p.itsAgent.pass(t.Context())
		p.wantSecondOnOldHead()
		return strings.Contains(fmt.Sprint(err), "which the node must import")
	})
}

func TestAReplicaWhoseAgentWasDownAcrossARestoreCatchesUp(t *testing.T) {
	r, execution, _, obeyer := replicaRig(t, (*rig).replacement)
	r.belay.With((*agenttest.Script).Restore)
	eventually.Succeeds(t, func() error { return obeyer.pass(t.Context()) })
	if sealed := r.seal(); execution.Head().Hash != sealed.Hash {
		t.Errorf("the replica is at %v, want %v", execution.Head().Block(), sealed.Block())
	}
}

// After a restore, Belay needs both nodes to agree before it gives an order, or says which block the chain has.
func TestAStandbyJoinsTheSequencerThoughBelayCannotFollowTheChainWithoutIt(t *testing.T) {
	p := newPair(t, asStandby)
	p.settle()
	p.belay.With(func(s *agenttest.Script) { s.Gate.Rebuild = nil })
	p.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == "belay_block" && optest.Param[string](c, 1) == "0x2" {
			return nil, &api.Error{Code: api.CodeRetry, Message: "the cluster has yet to catch up with that chain"}
		}
		return next(c)
	})
	during(p.itsBlocks.Server, "engine_newPayloadV4", func() { p.itsBlocks.FallBack(1) }) // as go-ethereum does
	eventually.Holds(t, "the standby's node has the replacement", func() bool {
		_ = p.itsAgent.pass(t.Context())
		return p.itsBlocks.At(2) == p.replacement()
	})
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
