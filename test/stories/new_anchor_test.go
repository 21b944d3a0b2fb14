package stories

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestADerivedChainsNewAnchorWaitsForItsNodeToReachSettlement(t *testing.T) {
	n, v := alone(t)
	restore := v.backUp()
	final := n.S.Add()
	n.S.Finalize(final)
	restore()
	d := chaintest.New("D", 4, genesisTime-1)
	request := api.ChainRequest{
		ChainID: d.ID, Endpoints: []string{d.Serve(t).URL},
		Anchor: d.Head().Block, AnchorTimestamp: genesisTime - 1, NewAnchor: true, Derived: true,
	}
	err := v.admin.Call(t.Context(), nil, "admin_addChain", request)
	if err == nil || !strings.Contains(err.Error(), "its nodes are behind") {
		t.Fatalf("with a node that is behind, adding the chain gave %v", err)
	}
	d.Move(d.Head().ChildAt(final.Time))
	must(t, v.admin.Call(t.Context(), nil, "admin_addChain", request))
}
