package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// B consumes a log an hour before it expires, while Belay does not hear B. The others finalize two hours more. Then A dies, and B is heard again.
func TestArchive_ALogOutlastsAChainThatIsBehindAndMayHaveConsumedIt(t *testing.T) {
	n := longAgo(t, expiryWindow+2*3600)
	v := n.configure("validator-0")
	countSeconds(v)
	v.start()
	past := n.finalize(600, hello)
	v.shows("finalized", past[599])
	finalizeAt := func(at uint64, chains ...*chain) {
		var batches []chaintest.Log
		for _, c := range chains {
			batches = append(batches, post(c.Move(c.Head().ChildAt(at))))
		}
		n.S.Finalize(n.S.Add(batches...))
		v.shows("finalized", n.A.Head(), n.C.Head())
	}
	log := past[10].Message(0)
	then := log.Identifier.Timestamp + expiryWindow - 3600
	finalizeAt(then, n.A, n.B, n.C)
	refusesAll(v.endpoints[n.B])
	time.Sleep(1500 * time.Millisecond)
	consumer := n.B.Move(n.B.Head().ChildAt(then+2, consume(log)))
	finalizeAt(then+7200, n.A, n.C)
	time.Sleep(7 * time.Second) // The index is pruned every five.
	v.kill()                    // This empties its memory, as two hours of real traffic would.
	refusesAll(v.endpoints[n.A])
	v.start()
	defer n.keepProducing(n.S, time.Second)()
	succeeds(t, "the abandon", func() error { return v.abandon(n.A) })
	v.endpoints[n.B].Heal()
	v.shows("cross-unsafe", consumer)
}

// A's node hangs on one of the final blocks above the last whole segment, which no archive takes.
func TestArchive_AChainsHistoryIsNotDoneWhileItsNewestFinalBlocksAreUnread(t *testing.T) {
	n, store := newNetwork(t), s3test.Start(t)
	a := grow(n.A, 300)
	v := n.configure("validator-0")
	v.config.Archive = &store.Archive
	v.endpoints[n.A].Hold(chaintest.Calls(a[290].Hash.Hex()))
	v.start()
	waitFor(t, "the object", func() bool { return len(store.Objects()) == 1 })
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(5 * lookPace) {
		node, err := v.client.Node(t.Context())
		must(t, err)
		for _, h := range node.History {
			if h.ChainID == n.A.ID && uint64(h.Since) < a[290].Time {
				t.Fatalf("A is said to be checkable since %d, though %v of %d is held nowhere", h.Since, a[290], a[290].Time)
			}
		}
	}
	v.endpoints[n.A].Heal()
	v.hasFilled()
}
