package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/agenttest"
)

// A's agent says that its batcher has had no block. But the batcher has turned to another URL, and A1's batch lands as
// the chain shows a rival.
func TestRollback_NoAgentsWordUndoesABlockThatTheBatcherGotElsewhere(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	n.threeNodes(n.A, v)
	v.follows(n.A).Agent = agenttest.New(t, n.A.ID).Config
	v.start()
	waitFor(t, "the agent to be reached", func() bool {
		agent := v.status().Chains[0].Agent
		return agent != nil && agent.Reached
	})
	time.Sleep(2 * time.Second) // 12f1ce31 took a word only for blocks after its second look at the agent.
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	saysSlowDown(v.endpoints[n.S])
	n.S.Add(post(a1))
	replace(a1)
	v.keeps("not vouched for", b1)
	v.told()

	n.A.Move(a1)
	v.endpoints[n.S].Heal()
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
}

// The block was never posted, but only settlement can show that.
func TestRollback_BesideAnAgentANoticeWaitsForSettlement(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	n.threeNodes(n.A, v)
	v.follows(n.A).Agent = agenttest.New(t, n.A.ID).Config
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)

	saysSlowDown(v.endpoints[n.S])
	replace(a1)
	v.keeps("not vouched for", b1)
	v.told()
	v.endpoints[n.S].Heal()
	v.told("rollback A1: A0 B0")
}
