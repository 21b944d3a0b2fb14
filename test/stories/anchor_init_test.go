package stories

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/provision"
)

// anchored configures a validator as `belay init` would.
func (n *network) anchored() *node {
	v := n.configure("validator-0")
	must(n.t, provision.FindAnchors(onNetwork(n.t.Context()), &v.config.Network, provision.AnyTime, 0, slog.New(slog.DiscardHandler)))
	return v
}

// The network is running when the cluster is set up. B's last batch is final, and A has yet to post its source.
func TestAnchor_InitAnchorsNoBlockWhoseSourceIsUnposted(t *testing.T) {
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
func TestAnchor_InitAnchorsNoChainBelowItsFirstBatch(t *testing.T) {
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
func TestAnchor_InitIsNotMisledByARepeatedBatch(t *testing.T) {
	n := newNetwork(t)
	a := grow(n.A, 3)
	n.S.Add(post(a...))
	n.S.Add(post(a[0]))
	b1 := n.B.Add(consume(a[2].Message(0)))
	n.S.Finalize(n.S.Add(post(b1), post(n.C.Add())))
	n.anchored().start().shows("finalized", b1, a[2])
}

func TestAnchor_InitIsNotStoppedByABatchWithAnImpossibleNumber(t *testing.T) {
	n := newNetwork(t)
	n.S.Add(post(grow(n.A, 3)...), post(grow(n.B, 3)...), post(grow(n.C, 3)...))
	n.S.Finalize(n.S.Add(junk(&block{Chain: n.A, Block: api.Block{Number: 1 << 63}}, 1)))
	n.anchored().start().shows("finalized", n.A.Head(), n.B.Head(), n.C.Head())
}

// C's node calls C2 final, and C has yet to post a batch. C1 consumes from A4, which is unposted.
func TestAnchor_InitFinalizesNoConsumerOfAnUnpostedLogOnAChainThatHasYetToPost(t *testing.T) {
	n := newNetwork(t)
	n.S.Finalize(n.S.Add(post(grow(n.A, 3)...), post(grow(n.B, 3)...)))
	a4 := n.A.Add(hello)
	c1 := n.C.Add(consume(a4.Message(0)))
	n.C.Finalize(n.C.Add(hello))
	v := n.configure("validator-0")
	if provision.FindAnchors(onNetwork(t.Context()), &v.config.Network, provision.AnyTime, 0, slog.New(slog.DiscardHandler)) != nil {
		return // To refuse is right too.
	}
	v.start().keeps("cross-unsafe", a4)
	if standing := v.standing(c1); standing != "cross-unsafe" {
		t.Errorf("C1 is %s, though its source A4 is unposted", standing)
	}
	replace(a4)
	v.fallsInTime(c1)
}

func TestAnchor_AChainThatRewritesItsAnchorKeepsNoValidatorFromStarting(t *testing.T) {
	n := newNetwork(t)
	anchor := n.A.Add(hello)
	v := n.configure("validator-0").start()
	replace(anchor)
	v.kill()
	v.start().says(n.B.Add(hello).Message(0), "valid cross-unsafe")
	v.logs("but the anchor is")

	v.kill()
	v.endpoints[n.A].Restart(n.C)
	v.start().says(n.B.Add(hello).Message(0), "valid cross-unsafe")
}

// One batch of A does not extend its settled head, and so settles nothing. The batcher then posts all again from A4.
// C's last final block puts the anchors' time just after A5.
func TestAnchor_InitIsNotMisledByABatchThatSettledNothing(t *testing.T) {
	for name, first := range map[string]int{"it skips blocks": 6, "it overlaps the one before": 3} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			a, b, c := grow(n.A, 10), grow(n.B, 10), grow(n.C, 6)
			n.S.Add(post(a[:3]...), post(b...), post(c...))
			n.S.Add(post(a[first-1 : 7]...))
			n.S.Finalize(n.S.Add(post(a[3:9]...)))
			v := n.anchored().start()
			n.S.Finalize(n.S.Add(post(a[9])))
			v.reachesIn(20*time.Second, "finalized", b[9], a[8], a[9])
		})
	}
}

// A's last batch skips A4 and A5, and the cluster is set up before the batcher has posted again. Only A1 to A3 are settled.
func TestAnchor_InitCallsNoBlockFinalThatABatchHasSkipped(t *testing.T) {
	n := newNetwork(t)
	a, b, c := grow(n.A, 7), grow(n.B, 10), grow(n.C, 10)
	n.S.Add(post(a[:3]...), post(b...), post(c...))
	n.S.Finalize(n.S.Add(post(a[5:7]...)))
	v := n.anchored().start()
	v.shows("finalized", b[9])
	if got := v.ask(checkOf(a[3].Message(0), api.Finalized)); strings.HasPrefix(got, "valid") || v.follows(n.A).Anchor.Number > 3 {
		v.says(a[3].Message(0), "valid finalized")
		t.Fatalf("A4 was never posted, and its log is valid finalized; A is anchored at %d", v.follows(n.A).Anchor.Number)
	}
}
