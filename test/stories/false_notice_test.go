package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// In each of these stories B1 is sound throughout, and some evidence is only late. So B1 must never be invalid.

func refusesAll(e *chaintest.Endpoint) {
	e.Tamper(chaintest.Everything, func(string) string { return "" })
}

// outlasts lets a fault go on for a time, in which a block must not become invalid.
func (v *node) outlasts(span time.Duration, b *block) {
	v.t.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(5 * lookPace) {
		if v.standing(b) == "invalid" {
			v.t.Fatalf("after %.1f s, sound %v is invalid for ever", time.Since(began).Seconds(), b)
		}
	}
}

// inBothWays runs a story once with a chain that leaves a block for a rival, and once with one that announces that.
func inBothWays(t *testing.T, story func(t *testing.T, leaving func(*node, *block) (leave func()))) {
	t.Run("a rival", func(t *testing.T) {
		story(t, func(_ *node, b *block) func() { return func() { replace(b) } })
	})
	t.Run("an announcement", func(t *testing.T) {
		story(t, func(v *node, b *block) func() {
			sequencer := v.sequencerOf(b.Chain)
			return func() { go sequencer.AnnounceRewind(t.Context(), b.Chain.ID, b.Block, b.Block) } //nolint:errcheck // It may be told to try again.
		})
	})
}

func (v *node) abandonsDead(c *chain, validators ...*node) {
	for _, other := range append(validators, v) {
		refusesAll(other.endpoints[c])
	}
	waitFor(v.t, "the abandon", func() bool { return v.abandon(c) == nil })
}

// Nothing is faulty. Settlement's three nodes trail by 0.6 s, which is healthy.
func TestNoFalseNoticeIfABlockIsLeftJustAfterItsBatch(t *testing.T) {
	inBothWays(t, func(t *testing.T, leaving func(*node, *block) func()) {
		n := newNetwork(t)
		v := n.configure("validator-0")
		nodes := n.threeNodes(n.S, v)
		a1, b1 := n.pair()
		v.start().shows("cross-unsafe", b1)
		leave := leaving(v, a1)
		for _, e := range nodes {
			e.LagFor(600*time.Millisecond, n.S.Head())
		}
		n.S.Add(post(a1), post(b1))
		leave()
		v.shows("cross-safe", b1)
	})
}

// One of settlement's nodes is stuck. The two others are healthy, and one of them is far away.
func TestNoFalseNoticeBeforeAFarNodeHasFirstAnswered(t *testing.T) {
	for _, away := range []time.Duration{400, 700} {
		t.Run(fmt.Sprint(int(away), " ms"), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			v.kill()
			nodes[0].Lag(n.S.Head())
			delay(nodes[2], chaintest.Everything, away*time.Millisecond)
			grow(n.S, 3)
			n.S.Add(post(a1), post(b1))
			replace(a1)
			v.start().outlasts(12*time.Second, b1)
			nodes[2].Heal()
			v.shows("cross-safe", b1)
		})
	}
}

// This is why the node that is 700 ms away is waited for in vain: it is never heard at all.
func TestNoFalseNoticeNeedsAFarNodeToBeHeardAtAll(t *testing.T) {
	n, v := alone(t)
	v.kill()
	delay(v.endpoints[n.S], chaintest.Everything, 750*time.Millisecond)
	v.start()
	waitFor(t, "a head from settlement's node", func() bool { return v.status().Settlement.Nodes[0].Head != nil })
}

// Settlement's node shows the block that posts A1 at once, and takes 12 s to serve its receipts.
func TestNoFalseNoticeWhileTheBlockThatPostsIsUnread(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add(post(a1), post(b1))
	v.hears(n.S)
	replace(a1)
	v.outlasts(12*time.Second, b1)
	v.endpoints[n.S].Heal()
	v.shows("cross-safe", b1)
}

// A never drops A1. Its sequencer's node only comes back a block lower. A1 is posted 5 s later, and those receipts take 7 s.
func TestNoFalseNoticeOfALowHeadWhileItsBatchIsUnread(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add(post(a1), post(b1))
	v.outlasts(7*time.Second, b1)
	v.endpoints[n.S].Heal()
	v.shows("cross-safe", b1)
}

// The voter that hears A does not hear settlement. The two others do, and are reading the batch.
func TestNoFalseNoticeWhileOtherVotersReadSettlement(t *testing.T) {
	for _, backlog := range []int{0, 1500} {
		t.Run(fmt.Sprint("a backlog of ", backlog), func(t *testing.T) {
			n, voters := threeVoters(t)
			a1, b1 := n.pair()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
			}
			span := 12 * time.Second
			refusesAll(voters[0].endpoints[n.S])
			for _, v := range voters[1:] {
				refusesAll(v.endpoints[n.A])
				if v.endpoints[n.S].Hold(chaintest.Receipts); backlog > 0 {
					delay(v.endpoints[n.S], chaintest.Receipts, 800*time.Millisecond) // Sixteen at a time, so at least 75 s.
					span = 70 * time.Second
				}
			}
			head := n.S.Head()
			for range backlog {
				head = head.Child()
			}
			n.S.Move(head.Child(post(a1), post(b1)))
			time.Sleep(2 * time.Second)
			replace(a1)
			voters[1].outlasts(span, b1)
			for _, v := range voters[1:] {
				v.endpoints[n.S].Heal()
			}
			voters[1].shows("cross-safe", b1)
		})
	}
}

// One voter has read A1's batch, in the first block of a reorganization. Settlement dies before it has read the second, so nothing is recorded.
// Belay has seen that batch, so A1 does not count as unposted.
func TestNoFalseNoticeOfABlockWhoseBatchAnotherVoterHasRead(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)
	old := n.S.Add(post(c1))
	for _, v := range voters {
		v.shows("cross-safe", c1)
		v.shows("cross-unsafe", b1)
	}
	knows, head := voters[0], old.Parent.Child(post(c1), post(a1), post(b1)).Child()
	for _, v := range voters[1:] {
		refusesAll(v.endpoints[n.S])
	}
	knows.endpoints[n.S].Tamper(chaintest.Calls(`Receipts","params":["`+head.Hash.Hex()), func(string) string { return "" })
	n.S.Move(head)
	knows.meetsFault(n.S, 1)
	time.Sleep(2 * time.Second)
	refusesAll(knows.endpoints[n.S])
	time.Sleep(3 * time.Second)
	replace(a1)
	knows.outlasts(12*time.Second, b1)
	for _, v := range voters {
		v.endpoints[n.S].Heal()
	}
	knows.shows("cross-safe", b1)
}

// A is abandoned with A1 posted. One reorganization posts A1 again, so it is posted throughout.
func TestNoFalseNoticeIfAnAbandonedChainsBatchIsPostedAgain(t *testing.T) {
	for _, how := range []string{"in the 301st block", "in a block that is slow to read", "while a node restarts and another trails"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			head := n.S.Head().Child()
			n.S.Add(post(a1), post(b1))
			v.start().shows("cross-safe", b1)
			v.abandonsDead(n.A)
			span := 12 * time.Second
			switch how {
			case "in the 301st block":
				for range 299 {
					head = head.Child()
				}
			case "in a block that is slow to read":
				for _, e := range nodes {
					e.Hold(chaintest.Receipts)
				}
			default:
				refusesAll(nodes[0])
				nodes[1].Lag(head)
				span = 3 * time.Second
			}
			c1 := n.C.Add(hello)
			n.S.Move(head.Child(post(a1), post(b1), post(c1)))
			v.outlasts(span, b1)
			for _, e := range nodes {
				e.Heal()
			}
			v.shows("cross-safe", c1, b1)
		})
	}
}

// A comes back just after a block, and B consumes that. Its next block is on time.
func TestNoFalseNoticeForAConsumerOfAChainThatHasReturned(t *testing.T) {
	for _, c := range []struct {
		voters    int
		blockTime time.Duration
	}{{1, 6 * time.Second}, {1, 12 * time.Second}, {3, 6 * time.Second}} {
		t.Run(fmt.Sprint(c.voters, " voters, ", c.blockTime), func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(c.voters)
			for _, v := range voters {
				v.follows(n.A).BlockTime = c.blockTime
			}
			start(voters...)
			v := voters[0]
			v.shows("cross-unsafe", n.A.Add(hello))
			v.abandonsDead(n.A, voters...)
			time.Sleep(4*c.blockTime + time.Second)
			a2 := n.A.Add(hello)
			v.endpoints[n.A].Heal() // The other voters still do not hear it.
			v.hears(n.A)
			b1, c1 := n.B.Add(consume(a2.Message(0))), n.C.Add(consume(a2.Message(0))) // Two validators digest these.
			v.outlasts(c.blockTime-time.Second/2, b1)
			defer n.keepProducing(n.A, c.blockTime)()
			v.shows("cross-unsafe", b1, c1)
		})
	}
}

// The batcher skips a block by mistake, while A's node restarts. No cascade's clock runs meanwhile, as nobody reaches A.
func TestNoFalseNoticeIfABatchIsOffByOneWhileItsChainsNodeRestarts(t *testing.T) {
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
func TestNoFalseNoticeIfABatchIsOffByOneAndItsHeaderIsSlow(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2 := a1.Child(hello)
	delay(v.endpoints[n.A], chaintest.Calls(a2.Hash.Hex()), 1500*time.Millisecond)
	n.S.Add(misnumbered(a1.Parent, a2), post(a1), post(b1))
	v.shows("cross-safe", b1)
	v.told()
}

// A's only node comes back from an old disk, on a head that A rolled back long ago. It takes 3 s to return to the present blocks.
func TestNoFalseNoticeIfANodeComesBackOnAnOlderHeadThatWasRolledBack(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 2 * time.Second
	old := n.A.Add(emit("old"))
	v.start().shows("cross-unsafe", old)
	replace(old)
	v.told("rollback A1: A0")
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Lag(old)
	v.outlasts(3*time.Second, b1)
	v.endpoints[n.A].Lag(nil)
	v.keeps("cross-unsafe", b1)
	v.told("rollback A1: A0")
}

// A never drops A1. Its sequencer's node comes back a block lower twice, for 5 s each time, and catches up in between.
// One voter is paused for that moment, and the two others see it.
func TestNoFalseNoticeIfALowHeadRoseWhileOneVoterWasPaused(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	nodes := n.threeNodes(n.A, voters...)
	start(voters...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	time.Sleep(time.Second)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	voters[0].pause()
	nodes[0].Lag(nil)
	time.Sleep(3 * time.Second)
	nodes[0].Lag(a1.Parent)
	voters[0].wake()
	time.Sleep(5 * time.Second)
	nodes[0].Lag(nil)
	voters[1].keeps("cross-unsafe", b1)
	voters[1].told()
}

// A is abandoned. C consumes a final log of it, which is in the archive, while the archive's store restarts.
func TestNoFalseNoticeWhileTheArchiveIsDown(t *testing.T) {
	n, voters, store, past := archivedPast(t)
	forgetPast(n, voters)
	v := voters[0]
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
	must(t, err)
	store.Kill()
	c1 := n.C.Move(n.C.Head().ChildAt(n.A.Head().Time, consume(past[300].Message(0))))
	v.outlasts(12*time.Second, c1)
	store.Restart()
	v.shows("cross-unsafe", c1)
}
