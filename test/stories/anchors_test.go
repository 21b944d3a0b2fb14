package stories

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/config/provision"
)

// anchored configures a validator as `belay init` would.
func (n *network) anchored() *node {
	v := n.configure("validator-0")
	must(n.t, provision.FindAnchors(n.t.Context(), &v.config.Network, provision.AnyTime, 0, slog.New(slog.DiscardHandler)))
	return v
}

// The network is running when the cluster is set up. B's last batch is final, and A has yet to post its source.
func TestInitAnchorsNoBlockWhoseSourceIsUnposted(t *testing.T) {
	n := newNetwork(t)
	n.S.Add(post(grow(n.A, 3)...), post(grow(n.B, 3)...), post(grow(n.C, 6)...))
	a4, b4 := n.pair()
	n.S.Finalize(n.S.Add(post(b4, n.B.Add())))
	v := n.anchored().start()
	v.shows("finalized", a4.Parent, b4.Parent, n.C.Head()) // Each anchor lies inside a batch.
	v.keeps("cross-unsafe", a4, b4)

	replace(a4)
	v.shows("invalid", b4)
	v.told("rollback A4: A3 B3")
}

// A's and B's batchers began late, so their first blocks are never posted. C has posted nothing.
func TestInitAnchorsNoChainBelowItsFirstBatch(t *testing.T) {
	n := newNetwork(t)
	a, b, c := grow(n.A, 5), grow(n.B, 5), grow(n.C, 2)
	n.C.Finalize(c[0])
	n.S.Finalize(n.S.Add(post(a[3:]...)))
	n.S.Add(post(b[4]))
	v := n.anchored().start()
	n.S.Finalize(n.S.Add(post(c[1])))
	v.shows("finalized", a[4], b[4], c[1])
	v.told()
}

// A posts its first block a second time, as a batcher's retry would. That settles nothing.
func TestInitIsNotMisledByARepeatedBatch(t *testing.T) {
	n := newNetwork(t)
	a := grow(n.A, 3)
	n.S.Add(post(a...))
	n.S.Add(post(a[0]))
	b1 := n.B.Add(consume(a[2].Message(0)))
	n.S.Finalize(n.S.Add(post(b1), post(n.C.Add())))
	n.anchored().start().shows("finalized", b1, a[2])
}

func TestInitIsNotStoppedByABatchWithAnImpossibleNumber(t *testing.T) {
	n := newNetwork(t)
	n.S.Add(post(grow(n.A, 3)...), post(grow(n.B, 3)...), post(grow(n.C, 3)...))
	n.S.Finalize(n.S.Add(junk(&block{Chain: n.A, Block: api.Block{Number: 1 << 63}}, 1)))
	n.anchored().start().shows("finalized", n.A.Head(), n.B.Head(), n.C.Head())
}

// C's batcher began at C2, so C1 can only be an anchor. That is refused for as long as its source may be rolled back, whoever chose it.
func TestAChainIsAddedOnlyOnceItsAnchorRestsOnWhatIsFinalized(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	added := *v.follows(n.C)
	v.config.Network.Chains = v.config.Network.Chains[:2]
	delete(v.endpoints, n.C)
	v.start()
	a1 := n.A.Add(hello)
	c1, c2 := n.C.Add(consume(a1.Message(0))), n.C.Add(hello)
	n.S.Add(post(c2))
	v.shows("cross-unsafe", a1)
	request := api.ChainRequest{ChainID: n.C.ID, Endpoints: []string{added.RPC}, Anchor: c1.Block, AnchorTimestamp: hexutil.Uint64(c1.Time)}
	if err := v.admin.Call(t.Context(), nil, "admin_addChain", request); err == nil || !strings.Contains(err.Error(), "Try again once") {
		t.Fatalf("C1 rests on the unposted A1, and adding it as an anchor gave %v", err)
	}

	n.S.Finalize(n.S.Add(post(a1, n.A.Add()), post(grow(n.B, 2)...)))
	v.shows("finalized", n.A.Head(), n.B.Head())
	found := &config.Network{Settlement: v.config.Network.Settlement, Chains: []config.Chain{added}}
	must(t, provision.FindAnchors(t.Context(), found, n.A.Head().Time, 0, slog.New(slog.DiscardHandler)))
	if anchor := found.Chains[0].Anchor; anchor.Hash != c1.Hash {
		t.Errorf("the anchor is block %d, not C1", anchor.Number)
	}
	must(t, v.admin.Call(t.Context(), nil, "admin_addChain", request))
	v.says(c2.Message(0), "valid finalized")
}
