package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// A's batcher posts A2 in the place of A1, and A's node has never had A2. A1 is then posted rightly.
func TestBatchThatIsOffByOneDisplacesNothingThoughNoNodeHasItsHeader(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2 := a1.Child(hello)
	v.endpoints[n.A].Tamper(chaintest.Calls(a2.Hash.Hex()), notFound)
	n.S.Add(misnumbered(a1.Parent, a2), post(a1), post(b1))
	v.outlasts(10*time.Second, b1)
	v.withholds(a1.Message(0))
	v.endpoints[n.A].Heal()
	v.shows("cross-safe", b1)
	v.told()
}

// The batcher skips a block by mistake, while A's node restarts. No cascade's clock runs meanwhile, as nobody reaches A.
func TestBatch_NoFalseNoticeIfABatchIsOffByOneWhileItsChainsNodeRestarts(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	refusesAll(v.endpoints[n.A])
	a2 := n.A.Add(hello)
	n.S.Add(misnumbered(a1.Parent, a2), post(a1, a2), post(b1))
	v.outlasts(12*time.Second, b1)
	v.endpoints[n.A].Heal()
	v.shows("cross-safe", b1)
	v.told()
}

// The same mistake, where A's node answers at once for its head, and takes 1.5 s over that header.
func TestBatch_NoFalseNoticeIfABatchIsOffByOneAndItsHeaderIsSlow(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2 := a1.Child(hello)
	delay(v.endpoints[n.A], chaintest.Calls(a2.Hash.Hex()), 1500*time.Millisecond)
	n.S.Add(misnumbered(a1.Parent, a2), post(a1), post(b1))
	v.shows("cross-safe", b1)
	v.told()
}

// A's node says that it has no such block, and that is true until it has caught up.
func TestBatch_NoFalseNoticeIfABatchIsOffByOneWhileItsChainsNodeCatchesUp(t *testing.T) {
	n, v := alone(t)
	early := grow(n.A, 40)
	last, b1 := n.A.Head(), n.B.Head()
	b1 = n.B.Move(b1.ChildAt(last.Time, consume(last.Message(0))))
	v.shows("cross-unsafe", b1)
	e, next := v.endpoints[n.A], last.Child(hello)
	e.Lag(early[0])
	e.Tamper(chaintest.Calls(next.Hash.Hex()), notFound)
	v.hears(n.A)
	n.S.Add(misnumbered(n.anchors[n.A], next), post(early...), post(b1))
	for _, b := range early[1:36] {
		e.Lag(b)
		v.outlasts(250*time.Millisecond, b1)
	}
	e.Heal()
	e.Lag(nil)
	v.shows("cross-safe", b1)
	v.told()
}

// A's node last said that it has no such block while it was behind. It has caught up since, and is slow to serve that header.
func TestBatch_NoFalseNoticeByWhatANodeDeniedBeforeItCaughtUp(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	a2, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	e, next := v.endpoints[n.A], a2.Child(hello)
	e.Lag(a1)
	e.Tamper(chaintest.Calls(next.Hash.Hex()), notFound)
	v.hears(n.A)
	n.S.Add(misnumbered(n.anchors[n.A], next), post(a1, a2), post(b1))
	v.outlasts(2*time.Second, b1)
	delay(e, chaintest.Calls(next.Hash.Hex()), 700*time.Millisecond)
	time.Sleep(200 * time.Millisecond)
	e.Lag(nil)
	v.shows("cross-safe", b1)
	v.told()
}

// The batch is agreed while A's node is down. That then shows its own block, and is slow with the posted one's header.
func TestBatch_NoChainIsSentBackToAMisplacedBatchWhoseHeaderIsSlow(t *testing.T) {
	n, v := alone(t)
	refusesAll(v.endpoints[n.A])
	a1 := n.A.Add(hello)
	a2 := a1.Child(hello)
	n.S.Add(misnumbered(a1.Parent, a2))
	v.shows("needs receipts A1", a2)
	delay(v.endpoints[n.A], chaintest.Calls(a2.Hash.Hex()), 3*time.Second)
	v.shows("cross-unsafe", a1)
	v.told()
}

// Only the last node has the block, and the others deny it or keep silent.
func TestBatch_OneNodesHeaderShowsThatABatchIsOffByOne(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	a2 := a1.Child(hello)
	itsHeader := chaintest.Calls(a2.Hash.Hex())
	nodes[0].Hold(itsHeader)
	nodes[1].Tamper(itsHeader, notFound)
	delay(nodes[2], itsHeader, 1500*time.Millisecond)
	n.S.Add(misnumbered(a1.Parent, a2), post(a1), post(b1))
	v.shows("cross-safe", b1)
	v.told()
}

func TestBatch_ANodeThatReplacesADeadOneIsAskedForAMisplacedHeader(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	refusesAll(v.endpoints[n.A])
	n.S.Add(misnumbered(a1.Parent, a1.Child(hello)), post(a1), post(b1))
	v.outlasts(2*time.Second, b1)
	v.follows(n.A).RPC = n.A.Serve(t).URL
	v.writeConfig()
	v.shows("cross-safe", b1)
	v.told()
}

// A's only node comes back empty and stays so. With no block time it is heard, but it is not healthy, and so the conflict's clock stands still.
func TestBatch_NoFalseNoticeIfABatchIsOffByOneWhileItsChainsNodeStaysEmpty(t *testing.T) {
	for name, settledFirst := range map[string]bool{"below the settled head": true, "below the batch that follows": false} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			base := n.anchors[n.A]
			if settledFirst {
				base = n.A.Add(hello)
				n.S.Add(post(base))
				v.shows("cross-safe", base)
			}
			a := n.A.Add(hello)
			b1 := n.B.Move(n.B.Head().ChildAt(a.Time, consume(a.Message(0))))
			v.shows("cross-unsafe", b1)
			e, next := v.endpoints[n.A], a.Child(hello)
			e.Lag(n.anchors[n.A])
			e.Tamper(chaintest.Calls(next.Hash.Hex()), notFound)
			v.hears(n.A)
			n.S.Add(misnumbered(base, next), post(a), post(b1))
			v.outlasts(10*time.Second, b1)
			e.Heal()
			e.Lag(nil)
			v.shows("cross-safe", b1)
			v.told()
		})
	}
}

// A's only node stays at A1, which rolls A2 back. A batch has A3 in the place of A1, and no node serves that header. A1 is not at fault.
func TestBatchThatIsOffByOneDisplacesNothingUnderALowHead(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	e, next := v.endpoints[n.A], a2.Child(hello)
	e.Tamper(chaintest.Calls(next.Hash.Hex()), notFound)
	e.Lag(a1)
	v.hears(n.A)
	n.S.Add(misnumbered(a1.Parent, next))
	v.outlasts(14*time.Second, b1)
	v.told("rollback A2: A1")
	v.outlasts(9*time.Second, b1)
}
