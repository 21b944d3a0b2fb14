//go:build floods

package stories

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// These attack the waits that keep a posted block from falling. `make attacks` runs them.

// A1 was posted and finalized at the end of an outage.
func TestAttackAStuckNodeAnswersLongBeforeOneWithABacklog(t *testing.T) {
	for _, gap := range []int{1000, 1500} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			v.stop()
			nodes[0].Lag(n.S.Head())
			delay(nodes[1], chaintest.Everything, 50*time.Millisecond)
			delay(nodes[2], chaintest.Everything, 200*time.Millisecond)
			for range gap {
				n.S.Add()
			}
			n.S.Finalize(n.S.Add(post(a1), post(b1)))
			replace(a1)
			v.start().shows("finalized", b1)
		})
	}
}

func TestAttackOneVoterIsCutOffWhileTheOthersReadABacklog(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	for _, v := range voters {
		v.kill()
		delay(v.endpoints[n.S], chaintest.Everything, 100*time.Millisecond)
	}
	dead(voters[0].endpoints[n.S])
	grow(n.S, 1000)
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	replace(a1)
	start(voters...)
	voters[1].shows("finalized", b1)
}

// One voter sees a rival for one poll, and then does not hear A. Much later A1 is posted, and A leaves it.
func TestAttackARivalWasSeenOnceLongAgo(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	v := voters[0]
	v.shows("cross-unsafe", b1)
	e := v.endpoints[n.A]
	rival := a1.Parent.Child()
	var shown atomic.Bool
	e.Tamper(chaintest.Everything, func(reply string) string {
		if shown.Load() {
			return ""
		}
		if strings.Contains(reply, rival.Hash.Hex()) {
			shown.Store(true)
			n.A.Move(a1)
		}
		return reply
	})
	for _, other := range voters[1:] {
		other.endpoints[n.A].Lag(a1)
	}
	n.A.Move(rival)
	waitFor(t, "one poll", shown.Load)
	for _, other := range voters[1:] {
		other.endpoints[n.A].Lag(nil)
	}
	time.Sleep(13 * time.Second)
	for _, v := range voters {
		delay(v.endpoints[n.S], chaintest.Receipts, 3*time.Second)
	}
	n.S.Add(post(a1), post(b1))
	time.Sleep(1500 * time.Millisecond)
	n.A.Move(rival)
	e.Heal()
	v.shows("cross-safe", b1)
}

func TestAttackOneLiarMakesUpABacklogBesideSlowReceipts(t *testing.T) {
	for _, liar := range []bool{false, true} {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			if liar {
				fake := n.S.Head()
				for range 2000 {
					fake = fake.Child()
				}
				nodes[2].Lag(fake)
				nodes[2].Tamper(chaintest.Everything, func(reply string) string {
					if strings.HasPrefix(reply, "[") || strings.Contains(reply, `"logs"`) {
						return ""
					}
					time.Sleep(100 * time.Millisecond)
					return reply
				})
			} else {
				dead(nodes[2])
			}
			delay(nodes[0], chaintest.Receipts, 1300*time.Millisecond)
			delay(nodes[1], chaintest.Receipts, 1300*time.Millisecond)
			defer n.keepProducing(n.S, 500*time.Millisecond)()
			time.Sleep(4 * time.Second)
			replace(a1)
			v.within(cascadeBound, "invalid", b1)
		})
	}
}

// The blocks after it are.
func TestAttackOneSettlementBlockIsNeverServed(t *testing.T) {
	if known.Bug(t, "C-slow-receipts", `B1 is\s+not vouched for\s+and not\s+invalid`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	s1 := n.S.Head().Child()
	forgets(v.endpoints[n.S], s1, func() {})
	n.S.Move(s1)
	defer n.keepProducing(n.S, 2*time.Second)()
	time.Sleep(time.Second)
	replace(a1)
	v.within(cascadeBound, "invalid", b1)
}

func TestAttackOneLiarHoldsBackMisplacedHeaders(t *testing.T) {
	for _, count := range []int{1, 20} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			var slow atomic.Int64
			v.follows(n.A).Nodes[2] = proxy(t, nodes[2].URL, func(w http.ResponseWriter, request, reply []byte) {
				if bytes.Contains(request, []byte("ByHash")) {
					time.Sleep(time.Duration(slow.Load()))
				}
				_, _ = w.Write(reply)
			})
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			// The liar is quick, and overtakes the others.
			delay(nodes[0], chaintest.Everything, 100*time.Millisecond)
			delay(nodes[1], chaintest.Everything, 100*time.Millisecond)
			for range 6 {
				v.shows("cross-unsafe", n.A.Add(hello))
			}
			// It then teaches that a header takes long.
			slow.Store(int64(600 * time.Millisecond))
			nodes[2].Lag(n.A.Head().Child().Child())
			time.Sleep(1500 * time.Millisecond)
			nodes[2].Lag(nil)
			slow.Store(int64(3 * time.Second))
			n.S.Add(misplacedBatches(a1, count)...)
			time.Sleep(time.Second)
			v.keeps("cross-unsafe", b1)
		})
	}
}

// Only one voter reads C's batch. Its record is lost, unless that voter leads, and settlement then dies.
func TestAttackAnotherChainPostsTheHashOfABlockThatIsDropped(t *testing.T) {
	for k := range 3 {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			n, voters := threeVoters(t)
			a1, b1 := n.pair()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
			}
			for j, v := range voters {
				if j != k {
					dead(v.endpoints[n.S])
					v.pause()
				}
			}
			time.Sleep(2 * time.Second)
			n.S.Add(post(&block{Chain: n.C, Parent: a1, Block: api.Block{Number: 7, Hash: a1.Hash}}))
			time.Sleep(time.Second)
			dead(voters[k].endpoints[n.S])
			time.Sleep(7 * time.Second)
			for j, v := range voters {
				if j != k {
					dead(v.endpoints[n.A])
					v.wake()
				}
			}
			time.Sleep(3 * time.Second)
			replace(a1)
			voters[k].within(cascadeBound, "invalid", b1)
		})
	}
}

// Until its next block, its node may be frozen.
func TestAttackAnAbandonedChainReturnsBetweenTwoBlocks(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 4 * time.Second
	v.start().shows("cross-unsafe", n.A.Add(hello))
	v.abandonsOnceSilent(n.A)
	time.Sleep(17 * time.Second)
	a2 := n.A.Add(hello)
	v.endpoints[n.A].Heal()
	time.Sleep(2500 * time.Millisecond)
	b1 := n.B.Add(consume(a2.Message(0)))
	time.Sleep(1500 * time.Millisecond)
	defer n.keepProducing(n.A, 4*time.Second)()
	v.shows("cross-unsafe", b1)
}

func TestAttackAnAbandonedChainsFrozenNodeAnswersAgain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 12 * time.Second
	v.start().shows("cross-unsafe", n.A.Add(hello))
	v.abandonsOnceSilent(n.A)
	v.reboot()
	a2 := n.A.Add(hello)
	v.endpoints[n.A].Heal()
	v.start().hears(n.A)
	v.within(cascadeBound, "invalid", n.B.Add(consume(a2.Child(hello).Message(0))))
}

// While A is not heard it replaces A1, and B consumes from the rival. A posts that, and is then heard on A1 again.
func TestAttackARivalIsPostedWhileItsChainIsNotHeard(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	dead(v.endpoints[n.A])
	rival := n.A.Move(a1.Parent.Child(emit("other")))
	b1 := n.B.Add(consume(rival.Message(0)))
	time.Sleep(3 * time.Second)
	delay(v.endpoints[n.S], chaintest.Receipts, 3*time.Second)
	n.S.Add(post(rival), post(b1))
	time.Sleep(1500 * time.Millisecond)
	n.A.Move(a1)
	v.endpoints[n.A].Heal()
	v.shows("cross-safe", b1)
}

// A's rival was posted for a moment. Much later its source has the log, on a node that trails, and A publishes it.
func TestAttackADroppedRivalIsPublishedMuchLater(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = 4 * time.Second
	a0, c0, s0 := n.A.Head(), n.C.Head(), n.S.Head()
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.start().shows("cross-unsafe", a1, c1)
	rival := c0.Child(emit("other"))
	x := a0.Child(consume(rival.Message(0)))
	n.S.Add(post(x))
	time.Sleep(600 * time.Millisecond)
	n.S.Move(s0.Child())
	defer n.keepProducing(n.S, 4*time.Second)()
	time.Sleep(13 * time.Second)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.C].LagFor(800*time.Millisecond, c1)
	n.C.Move(rival)
	n.A.Move(x)
	v.shows("cross-unsafe", x)
}

// A announces A1 as dropped, goes back to it, and its sequencer dies. The replicas show the same as if it had not gone back.
func TestAttackAnAnnouncementIsTakenBackAndTheSequencerDies(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	dead(nodes[0])
	time.Sleep(1500 * time.Millisecond)
	v.withholds(a1.Message(0))
}
