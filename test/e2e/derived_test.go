package e2e

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// makeSafe moves only the safe tag, as a rollup node does when it has derived a block.
func (g *geth) makeSafe(safe api.Block) {
	final := g.genesis
	_ = g.engine.Call(&final, "eth_getBlockByNumber", "finalized", false) // It fails if there is none yet.
	forkchoice := map[string]common.Hash{
		"headBlockHash": g.blockAt("latest").Hash, "safeBlockHash": safe.Hash, "finalizedBlockHash": final.Hash,
	}
	must(g.t, g.engine.Call(nil, "engine_forkchoiceUpdatedV3", forkchoice, nil))
}

func TestRealNodesOfDerivedChains(t *testing.T) {
	n := newNetworkWith(t)
	n.initAndServe("--settlement", n.settlement.wsURL(), "--inbox", common.Address{},
		"--chain", n.one.wsURL(), "--chain", n.two.httpURL(), "--derived", "901,902")
	relay := func(text string) (sent, arrived, derivedFrom block) {
		sent = n.seal(n.one, send(n.two, text))
		arrived = n.seal(n.two, consume(sent.messages[0]))
		n.reaches(api.CrossUnsafe, arrived.messages[0])
		derivedFrom = n.seal(n.settlement)
		n.one.makeSafe(sent.Block)
		n.two.makeSafe(arrived.Block)
		return sent, arrived, derivedFrom
	}

	t.Log("a message rises to finalized by the tags, with no batch in any inbox")
	kept, consumer, derivedFrom := relay("hello")
	n.settlement.finalize(derivedFrom.Block)
	n.one.finalize(kept.Block)
	n.two.finalize(consumer.Block)
	n.reaches(api.Finalized, consumer.messages[0])
	n.command(0, "none is needed … by the safe tag", "doctor")

	t.Log("a rival un-posts a safe block, and its consumer falls")
	sent, arrived, _ := relay("doomed")
	n.one.choose(kept.Block, kept.Block)
	n.two.makeSafe(consumer.Block)
	n.seal(n.one, send(n.two, "instead"))
	wantNotice(t, n.notice(1), api.CauseRollback, fall(n.one, sent, kept), fall(n.two, arrived, consumer))
}
