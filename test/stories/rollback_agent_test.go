package stories

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/chaintest"
)

// besideAnAgent begins a story in which B1 has consumed from A1, and A has an agent. Settlement then refuses requests,
// so no block can fall by its word.
func besideAnAgent(t *testing.T) (n *network, v *node, agent *agenttest.Agent, nodes []*chaintest.Endpoint) {
	n = newNetwork(t)
	v, agent = n.configure("validator-0"), agenttest.New(t, n.A.ID)
	nodes = n.threeNodes(n.A, v)
	v.follows(n.A).Agent = agent.Config
	v.start().takesAgentsWord(true)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	saysSlowDown(v.endpoints[n.S])
	return n, v, agent, nodes
}

// takesAgentsWord waits until the status says whether the word of A's agent counts.
func (v *node) takesAgentsWord(want bool) {
	v.t.Helper()
	waitFor(v.t, fmt.Sprint("the agent's word to count: ", want), func() bool {
		agent := v.status().Chains[0].Agent
		return agent != nil && agent.SaysUnsent == want
	})
}

// warns waits until a chain's gate warns of some blocks, such as "[A1 B1]".
func (v *node) warns(c *chain, want string, sources ...*chain) {
	v.t.Helper()
	params := []any{c.ID}
	for _, source := range sources {
		params = append(params, []any{source.ID})
	}
	eventually(v.t, "the doubt", want, func() string {
		var gate api.Gate
		if err := v.client.Call(v.t.Context(), &gate, "belay_gate", params...); err != nil {
			return err.Error()
		}
		var names []string
		for _, b := range gate.Doubt {
			names = append(names, v.chain(b.ChainID).NameOf(b.Block))
		}
		return fmt.Sprint(names)
	})
}

func TestRollback_AnAgentsWordFellsUnsentBlocksAndTheirLateConsumers(t *testing.T) {
	n, v, _, _ := besideAnAgent(t)
	a1 := n.A.Head()
	replace(a1)
	v.told("rollback A1: A0 B0")
	n.C.Add(consume(a1.Message(0)))
	v.told("rollback A1: A0 B0", "rollback A1: C0")
}

func TestRollback_ABlockThatMayHaveBeenSentWaitsForSettlement(t *testing.T) {
	for name, fault := range map[string]func(*agenttest.Agent){
		"it was sent":       func(agent *agenttest.Agent) { agent.Release(1) },
		"the agent is dead": (*agenttest.Agent).Silence,
	} {
		t.Run(name, func(t *testing.T) {
			n, v, agent, _ := besideAnAgent(t)
			fault(agent)
			replace(n.A.Head())
			v.keeps("not vouched for", n.B.Head())
			v.told()
			v.endpoints[n.S].Heal()
			v.told("rollback A1: A0 B0")
		})
	}
}

// The chain has shown a rival and gone back. Its replicas trail, and show the rival only now.
func TestRollback_AnAgentsWordFellsNoBlockThatTheSequencersNodeHas(t *testing.T) {
	n, v, _, nodes := besideAnAgent(t)
	rival := n.A.Head().Parent.Child()
	nodes[1].Lag(rival)
	nodes[2].Lag(rival)
	v.keeps("not vouched for", n.B.Head())
	v.told()
}

func TestRollback_SequencersAreWarnedAndTheNewBranchIsReadWhileTheNoticeWaits(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.warns(n.B, "[]")
	saysSlowDown(v.endpoints[n.S])
	count(v.endpoints[n.A], chaintest.Receipts)
	rivals := extend(a1.Parent, 2)
	n.A.Move(rivals[1])
	v.warns(n.B, "[A1 B1]")
	v.warns(n.B, "[B1]", n.C)
	v.warns(n.C, "[A1]", n.A)
	v.meetsFault(n.A, int64(len(rivals)))
	v.told()

	v.endpoints[n.S].Heal()
	v.told("rollback A1: A0 B0")
	v.warns(n.B, "[]")
	v.shows("cross-unsafe", rivals...)
}
