package e2e

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// Chain one leaves two blocks whose batch then lands. It is sent back to the second, which is later than the block that it must leave.
func TestAnAgentGoesBackToPostedBlocks(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	agent := n.obey(n.one)
	first := n.one.seal(n.now+1, send(n.two, "first"))
	second := n.one.seal(n.now+2, send(n.two, "second"))
	n.now += 2
	n.reaches(api.CrossUnsafe, second.messages[0])
	n.one.rewind(n.one.genesis)
	rival := n.one.seal(n.now-1, send(n.two, "rival"))
	n.one.seal(n.now) // Until it has a child, the rival may only be a way back to the first block.
	n.notice(1)
	n.reaches(api.CrossUnsafe, rival.messages[0])

	n.seal(n.settlement, post(n.one, n.one.genesis, first, second))
	n.notice(2)
	agent.says(t, "rebuilt on "+second.String())
}

func TestAnAgentLeavesNoSafeBlockOnTheBranchThatWent(t *testing.T) {
	t.Parallel()
	n := startChains(t)
	n.startValidators()
	agent := n.obey(n.one)
	posted := n.seal(n.one, send(n.two, "posted"))
	n.reaches(api.CrossUnsafe, posted.messages[0])
	n.one.rewind(n.one.genesis)
	rival := n.seal(n.one, send(n.two, "rival"))
	child := n.seal(n.one)
	n.notice(1)
	n.reaches(api.CrossUnsafe, rival.messages[0])
	forkchoice := map[string]common.Hash{"headBlockHash": child.Hash, "safeBlockHash": rival.Hash, "finalizedBlockHash": {}}
	must(t, n.one.engine.Call(nil, "engine_forkchoiceUpdatedV3", forkchoice, nil))

	n.seal(n.settlement, post(n.one, n.one.genesis, posted))
	n.notice(2)
	agent.says(t, "rebuilt on "+posted.String())
	if safe := n.one.blockAt("safe"); safe != n.one.genesis {
		t.Errorf("the node calls %v safe, and has left %v", safe, rival.Block)
	}
}
