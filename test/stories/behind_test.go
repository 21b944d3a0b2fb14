package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// B consumes a log an hour before it expires, while Belay does not hear B. The others finalize two hours more. Then A dies, and B is heard again.
func TestALogOutlastsAChainThatIsBehindAndMayHaveConsumedIt(t *testing.T) {
	n, v := alone(t)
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
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.endpoints[n.B].Heal()
	v.shows("cross-unsafe", consumer)
}

// A is sent back, and a further batch of it lands. The client prefers a voter that does not hear A.
func TestAnOwedRebuildIsToldThoughThePreferredValidatorDoesNotHearTheChain(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	var urls []string
	for _, v := range voters {
		v.follows(n.S).BlockTime = time.Minute
		urls = append(urls, "http://"+v.config.Listen.RPC)
	}
	start(voters...)
	v, a := voters[1], grow(n.A, 4)
	n.S.Add(post(a[:2]...))
	v.shows("cross-safe", a[1])
	refusesAll(voters[0].endpoints[n.A])
	time.Sleep(1500 * time.Millisecond)
	rival := replace(a[1])
	stop := n.keepProducing(n.S, 500*time.Millisecond)
	v.owes(n.A, "A2")
	stop()
	n.S.Add(post(a[2:]...))
	v.shows("cross-safe", a[3])
	v.owes(n.A, "A4")
	belay, err := client.New(urls, client.Options{})
	must(t, err)
	defer belay.Close()
	gate, err := belay.Gate(t.Context(), n.A.ID)
	if must(t, err); gate.Rebuild == nil {
		t.Error("the gate owes no rebuild")
	}
	draft := client.Draft{ChainID: n.A.ID, Sources: []message.ChainID{n.C.ID}, Notice: uint64(gate.Notice), OnBranch: func(b api.Block) bool { return b == rival.Block }}
	if d := belay.BeforeSeal(t.Context(), draft); d.Action != client.Rebuild {
		t.Errorf("BeforeSeal says %v", d.Action)
	}
	must(t, voters[0].sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, n.A.Head().Block, n.A.Head().Block)) // Its key is still taken there.
}

// A's node hangs on one of the final blocks above the last whole segment, which no archive takes.
func TestAChainsHistoryIsNotDoneWhileItsNewestFinalBlocksAreUnread(t *testing.T) {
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

// B1 forges a log of A2, which A's node has pruned. Only a node of A can end the wait.
func TestTheChainIsNamedWhoseBlockCannotBeReadAgain(t *testing.T) {
	n, v := alone(t)
	a := n.finalize(5, hello)
	v.shows("finalized", a[4])
	v.says(a[1].Message(0), "valid finalized")
	n.A.Forget(a[:3]...)
	n.B.Add(consume(forged(a[1].Message(0))))
	waitFor(t, "a problem that names A", func() bool {
		return slices.ContainsFunc(v.status().Chains[1].Problems, func(p api.Problem) bool { return strings.Contains(p.Detail, "of chain "+n.A.ID.String()) })
	})
}
