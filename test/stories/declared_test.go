package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestADeclaredConsumerFallsThoughItsReceiptsNeverCome(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	b1 := n.B.Add(consume(a1.Message(0)))
	declaration := api.Declaration{Block: b1.Block, Messages: 1, Links: []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}}
	wantCode(t, v.sequencerOf(n.A).DeclareLinks(t.Context(), n.B.ID, declaration), api.CodeUnauthorized)
	sequencer := v.sequencerOf(n.B)
	waitFor(t, "the link", func() bool {
		must(t, sequencer.DeclareLinks(t.Context(), n.B.ID, declaration))
		exposure, _ := v.client.Exposure(t.Context(), n.A.ID, a1.Number)
		return len(exposure.Chains) == 2
	})
	v.says(a1.Message(0), "valid cross-unsafe")
	v.keeps("needs receipts B1", b1)

	replace(a1)
	v.told("rollback A1: A0 B0")
}
