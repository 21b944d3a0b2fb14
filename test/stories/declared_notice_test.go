package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// Nothing else could fell B1: its receipts are never read, and A's node says no more.
func TestADeclaredBlockFallsAtOnceIfItWasSealedBeforeItsSourcesNoticeWasSeen(t *testing.T) {
	n, v := alone(t)
	sequencer, a1 := v.sequencerOf(n.B), n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	decision := sequencer.BeforeSeal(t.Context(), client.Draft{ChainID: n.B.ID})
	must(t, decision.Err)

	n.A.Move(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.endpoints[n.B].Hold(chaintest.Calls("Receipts"))

	b1 := n.B.Add(consume(a1.Message(0)))
	must(t, sequencer.DeclareLinks(t.Context(), n.B.ID, api.Declaration{
		Block: b1.Block, Links: []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}, NextNotice: decision.NextNotice(),
	}))
	v.told("rollback A1: A0", "rollback A1: B0")
}
