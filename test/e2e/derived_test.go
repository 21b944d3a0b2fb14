package e2e

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

// opNode gives a node a fake op-node, which only derives.
func (n *network) opNode(g *geth) *optest.Node {
	id, _ := g.id.Uint64()
	return optest.NewNode(n.t, id, g.genesis, g.engine, func() api.Block { return n.settlement.blockAt("latest") })
}

func TestRealNodesOfDerivedChains(t *testing.T) {
	t.Parallel()
	n := newNetworkWith(t)
	one, two := n.opNode(n.one), n.opNode(n.two)
	n.initAndServe("--settlement", n.settlement.wsURL(), "--inbox", common.Address{},
		"--chain", n.one.wsURL(), "--chain", n.two.httpURL(), "--chain", one.URL, "--chain", two.URL)
	relay := func(text string) (sent, arrived, derivedFrom block) {
		sent = n.seal(n.one, send(n.two, text))
		arrived = n.seal(n.two, consume(sent.messages[0]))
		n.reaches(api.CrossUnsafe, arrived.messages[0])
		derivedFrom = n.seal(n.settlement)
		must(t, errors.Join(one.MoveTo(sent.Block), one.Derive(sent.Block)))
		return sent, arrived, derivedFrom
	}

	t.Log("a message rises to finalized by the rollup nodes, with no batch in any inbox")
	kept, consumer, derivedFrom := relay("hello")
	must(t, errors.Join(two.MoveTo(consumer.Block), two.Derive(consumer.Block)))
	n.settlement.finalize(derivedFrom.Block)
	must(t, errors.Join(one.Finalize(), two.Finalize()))
	n.reaches(api.Finalized, consumer.messages[0])
	n.command(0, "none is needed … it shows what it has derived", "doctor")

	t.Log("a rival un-posts a safe block, and its consumer falls")
	sent, arrived, _ := relay("doomed")
	n.reaches(api.CrossSafe, sent.messages[0])
	n.one.choose(kept.Block, kept.Block)
	n.seal(n.one, send(n.two, "instead"))
	n.seal(n.one)
	wantNotice(t, n.notice(1), api.CauseRollback, fall(n.one, sent, kept), fall(n.two, arrived, consumer))
}
