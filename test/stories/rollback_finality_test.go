package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/test/chaintest"
)

// A's sequencer comes back from an old disk, and builds on that, a block a second. B1 consumes the unposted block that it has lost.
func TestRollback_AChainThatForksBelowItsFinalizedHeadIsSentBack(t *testing.T) {
	for name, rivals := range map[string]int{"as high": 90, "lower": 1} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a := grow(n.A, 100)
			n.S.Finalize(n.S.Add(post(a...)))
			v.shows("finalized", a[99])
			_, b1 := n.pair()
			v.shows("cross-unsafe", b1)

			n.A.Move(extend(a[9], rivals)[rivals-1])
			defer n.keepProducing(n.A, time.Second)()
			defer n.keepProducing(n.S, 500*time.Millisecond)()
			inTime(t, "B1 has not fallen, or A is not told to go back", func() (string, bool) {
				gate, err := v.client.Gate(t.Context(), n.A.ID)
				standing := v.standing(b1)
				return "B1 is " + standing, err == nil && standing == "invalid" && gate.Rebuild != nil && gate.Rebuild.RebuildOn == a[99].Block
			})
		})
	}
}

// B obeys its notice while its replicas are down, so Belay learns of the new blocks from their batch, and finalizes them. The sequencer then restarts.
func TestRollback_NoChainIsToldToRebuildBelowItsFinalizedHead(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.B, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	replace(a1)
	v.owes(n.B, "B0")

	nodes[1].Hold(chaintest.Everything)
	nodes[2].Hold(chaintest.Everything)
	time.Sleep(verdict.MaxLag)
	n.B.Move(b1.Parent)
	n.S.Finalize(n.S.Add(post(grow(n.B, 5)...)))
	v.shows("finalized", n.B.Head())
	if d := v.client.BeforeSeal(t.Context(), client.Draft{ChainID: n.B.ID}); d.Action == client.Rebuild {
		t.Errorf("B5 is finalized, and B is told to rebuild on %s", n.B.NameOf(d.Rebuild.RebuildOn))
	}
}

// The same fork, on three nodes of which two trail, beside a settlement that is slow. A is told once, and obeys.
func TestRollback_AForkBelowFinalityIsToldOnceThoughItsNodesShowDifferentHeads(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	v.follows(n.S).BlockTime = time.Minute
	a := grow(n.A, 1000)
	n.S.Finalize(n.S.Add(post(a...)))
	n.A.Pause()
	v.start().seesMove(n.S)
	v.shows("finalized", a[999])
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	tip := a[9].Child(hello).Child(hello).Child(hello)
	build := func() {
		tip = tip.Child(hello)
		for k, shown := range []*block{tip, tip.Parent, tip.Parent.Parent} {
			nodes[k].Lag(shown)
		}
		n.S.Add()
		time.Sleep(300 * time.Millisecond)
	}
	waitFor(t, "A to be sent back", func() bool {
		build()
		gate, err := v.client.Gate(t.Context(), n.A.ID)
		return err == nil && gate.Rebuild != nil && gate.Rebuild.RebuildOn == a[999].Block
	})
	v.shows("invalid", b1)
	notices := v.status().Notice
	for range 10 {
		build()
	}
	if now := v.status().Notice; now != notices {
		t.Errorf("as the fork grew, the notices went from %d to %d", notices, now)
	}

	// The sequencer is given a newer disk, which is still too old. The order that it has names no block of that.
	tip = a[499].Child(hello).Child(hello).Child(hello)
	waitFor(t, "an order for the second fork", func() bool {
		build()
		gate, err := v.client.Gate(t.Context(), n.A.ID)
		return err == nil && gate.Rebuild != nil && gate.Rebuild.FirstReplaced.Number > 500
	})

	n.A.Resume()
	rebuilt := n.A.Move(a[999].Child())
	for _, node := range nodes {
		node.Lag(nil)
	}
	v.shows("cross-unsafe", rebuilt)
}

// A's only node comes back from an old disk, on a block that was rolled back, and then catches up through the final blocks.
func TestRollback_ANodeThatIsBehindFinalityShowsNoFork(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 100)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a[99])
	a101, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	defer n.keepProducing(n.S, 500*time.Millisecond)()
	n.A.Move(a[9].Child(hello, hello))
	time.Sleep(3 * verdict.MaxLag)
	for _, b := range a[11:20] {
		n.A.Move(b)
		time.Sleep(300 * time.Millisecond)
	}
	n.A.Move(a101)
	v.shows("cross-unsafe", b1)
	v.told()
}

// As above, but B's new blocks are only cross-safe.
func TestRollback_NoChainIsToldToRebuildBelowItsCrossSafeHead(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.B, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	replace(a1)
	v.owes(n.B, "B0")

	nodes[1].Hold(chaintest.Everything)
	nodes[2].Hold(chaintest.Everything)
	time.Sleep(verdict.MaxLag)
	n.B.Move(b1.Parent)
	n.S.Add(post(grow(n.B, 5)...))
	v.shows("cross-safe", n.B.Head())
	if gate, err := v.client.Gate(t.Context(), n.B.ID); err != nil || gate.Rebuild != nil {
		t.Errorf("B5 is cross-safe, and B is told %+v: %v", gate.Rebuild, err)
	}
}
