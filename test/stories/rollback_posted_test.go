package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// Nothing is faulty. Settlement's three nodes trail by 0.6 s, which is healthy.
func TestRollback_NoFalseNoticeIfABlockIsLeftJustAfterItsBatch(t *testing.T) {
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
func TestRollback_NoFalseNoticeBeforeAFarNodeHasFirstAnswered(t *testing.T) {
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
func TestRollback_NoFalseNoticeNeedsAFarNodeToBeHeardAtAll(t *testing.T) {
	n, v := alone(t)
	v.kill()
	delay(v.endpoints[n.S], chaintest.Everything, 750*time.Millisecond)
	v.start()
	waitFor(t, "a head from settlement's node", func() bool { return v.status().Settlement.Nodes[0].Head != nil })
}

// Settlement's node shows the block that posts A1 at once, and takes 12 s to serve its receipts.
func TestRollback_NoFalseNoticeWhileTheBlockThatPostsIsUnread(t *testing.T) {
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

// The voter that hears A does not hear settlement. The two others do, and are reading the batch.
func TestRollback_NoFalseNoticeWhileOtherVotersReadSettlement(t *testing.T) {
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
func TestRollback_NoFalseNoticeOfABlockWhoseBatchAnotherVoterHasRead(t *testing.T) {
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

// A1's batch has been read, and waits behind a block that has not. Settlement's node then restarts behind, and returns to the same blocks.
func TestRollback_NoFalseNoticeOfABlockWhoseBatchWasReadBeforeItsNodeFellBehind(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	node, old := v.endpoints[n.S], n.S.Head()
	unread := old.Child()
	node.Tamper(chaintest.Calls(`Receipts","params":["`+unread.Hash.Hex()), func(string) string { return "" })
	n.S.Move(unread.Child(post(a1), post(b1)))
	v.meetsFault(n.S, 3)
	time.Sleep(time.Second)
	node.Lag(old)
	replace(a1)
	v.outlasts(6*time.Second, b1)
	node.Lag(nil)
	node.Heal()
	v.shows("cross-safe", b1)
}

// The first voter has read A1's batch, which waits behind a block that it has not. Settlement's node
// restarts behind before the others have seen those blocks, so to them it seems healthy.
func TestRollback_NoFalseNoticeOfABlockWhoseBatchOnlyAnotherVoterSawBeforeItsNodeFellBehind(t *testing.T) {
	for name, drop := range map[string]func(a1 *block, voters []*node){
		"a rival": func(a1 *block, _ []*node) { replace(a1) },
		"an abandon": func(a1 *block, voters []*node) {
			for _, v := range voters {
				refusesAll(v.endpoints[a1.Chain])
			}
			for began := time.Now(); time.Since(began) < 6*time.Second && voters[1].abandon(a1.Chain) != nil; {
				time.Sleep(5 * lookPace)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, voters := threeVoters(t)
			a1, b1 := n.pair()
			v, old := voters[0], n.S.Head()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
				v.hears(n.S)
			}
			for _, other := range voters[1:] {
				other.endpoints[n.S].Lag(old)
			}
			unread := old.Child(n.idleBatch())
			v.endpoints[n.S].Tamper(chaintest.Calls(`Receipts","params":["`+unread.Hash.Hex()), func(string) string { return "" })
			n.S.Move(unread.Child(post(a1), post(b1)))
			v.meetsFault(n.S, 3)
			time.Sleep(time.Second)
			v.endpoints[n.S].Lag(old)
			drop(a1, voters)
			v.outlasts(6*time.Second, b1)
			for _, v := range voters {
				v.endpoints[n.S].Lag(nil)
				v.endpoints[n.S].Heal()
			}
			v.shows("cross-safe", b1)
		})
	}
}
