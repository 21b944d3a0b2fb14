package stories

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/chaintest"
)

// Each call reads two blocks of its chain, and the next must go on from the second.
func TestAnchor_TwoChainsThatAreAddedAtOnceAfterARetirementBothGetOn(t *testing.T) {
	n, v := alone(t)
	n.S.Finalize(n.S.Add(post(grow(n.B, 8)...), post(grow(n.C, 8)...)))
	v.shows("finalized", n.B.Head(), n.C.Head())
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "closed", Force: true, Retire: true})
	must(t, err)
	var requests []api.ChainRequest
	for _, c := range []*chain{chaintest.New("D", 4, genesisTime), chaintest.New("E", 5, genesisTime+1)} {
		for range 5 {
			c.Add(hello)
		}
		through := c.Serve(t)
		through.Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(1100 * time.Millisecond); return reply })
		requests = append(requests, api.ChainRequest{
			ChainID: c.ID, Endpoints: []string{through.URL}, Anchor: c.Head().Block, AnchorTimestamp: hexutil.Uint64(c.Head().Time),
		})
	}
	for _, reached := range []int{4, 3} {
		var calls sync.WaitGroup
		for _, request := range requests {
			calls.Go(func() {
				err := v.admin.Call(t.Context(), nil, "admin_addChain", request)
				if failure, _ := errors.AsType[*api.Error](err); failure == nil || !strings.HasSuffix(failure.Message, fmt.Sprint("its block ", reached)) {
					t.Errorf("chain %v was to be read down to block %d, and the reply is: %v", request.ChainID, reached, err)
				}
			})
		}
		calls.Wait()
	}
}

// C's batcher began at C2, so C1 can only be an anchor. That is refused for as long as its source may be rolled back, whoever chose it.
func TestAnchor_AChainIsAddedOnlyOnceItsAnchorRestsOnWhatIsFinalized(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	added := *v.follows(n.C)
	v.config.Network.Chains = v.config.Network.Chains[:2]
	delete(v.endpoints, n.C)
	countSeconds(v)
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
	must(t, provision.FindAnchors(onNetwork(t.Context()), found, n.A.Head().Time, 0, slog.New(slog.DiscardHandler)))
	if anchor := found.Chains[0].Anchor; anchor.Hash != c1.Hash {
		t.Errorf("the anchor is block %d, not C1", anchor.Number)
	}
	must(t, v.admin.Call(t.Context(), nil, "admin_addChain", request))
	v.says(c2.Message(0), "valid finalized")
}

// The same for `belay chains add`, with a chain whose batcher began at C2. That batch is not final.
func TestAnchor_AnAddedChainIsAnchoredNoLaterThanEveryFinalizedHead(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	added := *v.follows(n.C)
	v.config.Network.Chains = v.config.Network.Chains[:2]
	delete(v.endpoints, n.C)
	v.start()
	n.S.Finalize(n.S.Add(post(grow(n.A, 3)...), post(grow(n.B, 3)...)))
	v.shows("finalized", n.A.Head(), n.B.Head())
	a4 := n.A.Add(hello)
	c1 := n.C.Add(consume(a4.Message(0)))
	n.S.Add(post(n.C.Add(hello)))
	v.shows("cross-unsafe", a4)

	var finalizedTime hexutil.Uint64
	must(t, v.admin.Call(t.Context(), &finalizedTime, "admin_finalizedTime"))
	found := &config.Network{Settlement: v.config.Network.Settlement, Chains: []config.Chain{added}}
	if provision.FindAnchors(onNetwork(t.Context()), found, uint64(finalizedTime), 0, slog.New(slog.DiscardHandler)) != nil {
		return // To refuse is right too.
	}
	anchor := found.Chains[0].Anchor
	if v.admin.Call(t.Context(), nil, "admin_addChain", api.ChainRequest{
		ChainID: n.C.ID, Endpoints: []string{added.RPC}, Anchor: api.Block{Number: anchor.Number, Hash: anchor.Hash},
		AnchorTimestamp: hexutil.Uint64(anchor.Timestamp), SettledBy: hexutil.Uint64(found.Settlement.Anchor.Number),
	}) != nil {
		return
	}
	waitFor(t, "C to be followed", func() bool { return strings.HasPrefix(v.ask(checkOf(c1.Message(0), api.LocalUnsafe)), "valid") })
	if standing := v.standing(c1); standing != "cross-unsafe" {
		t.Errorf("C1 is %s, though its source A4 is unposted", standing)
	}
}

// The file is changed before its validator has learned of the chain, as on one that is cut off or behind, or when files are rolled out first.
func TestAnchor_AFileThatNamesAChainBeforeItIsAddedIsReadAgain(t *testing.T) {
	n, v := alone(t)
	v.status()
	d := chaintest.New("D", 4, genesisTime-1)
	agreed, own, old := d.Serve(t), d.Serve(t), v.endpoints[n.A]
	v.endpoints[n.A] = n.A.Serve(t)
	v.follows(n.A).RPC = v.endpoints[n.A].URL
	v.config.Network.Chains = append(v.config.Network.Chains, config.Chain{ID: d.ID, RPC: own.URL, Anchor: config.Anchor{Hash: d.Head().Hash, Timestamp: d.Head().Time}})
	v.writeConfig()
	v.logs("the changed configuration is ignored")
	must(t, v.addChain(d, agreed))

	// The file is now right in every line, and a restart would take it.
	old.Hold(chaintest.Everything)
	for deadline := time.Now().Add(20 * time.Second); own.Polls() == 0 || v.endpoints[n.A].Polls() == 0; time.Sleep(lookPace) {
		if time.Now().After(deadline) {
			t.Fatalf("the file's node of the new chain was asked %d times, and its node of A %d times. A new block of A is: %s",
				own.Polls(), v.endpoints[n.A].Polls(), v.ask(checkOf(n.A.Add(hello).Message(0), api.LocalUnsafe)))
		}
	}
	v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
}
