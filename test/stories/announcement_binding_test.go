package stories

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// A's node is 30 ms away. Its sequencer announces blocks that never were, within its ration.
func TestAnnouncement_IdleAnnouncementsHideNoRollback(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string { time.Sleep(30 * time.Millisecond); return reply })
	v.shows("cross-unsafe", b1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for k, tick := uint64(1000), time.Tick(21*time.Millisecond); ctx.Err() == nil; k++ {
			<-tick
			never := api.Block{Number: k, Hash: common.Hash{1}}
			go func() { _ = sequencer.Call(ctx, nil, "belay_announceRewind", announcement(n.A, never, never, k)...) }()
		}
	}()
	time.Sleep(time.Second)

	replace(a1)
	v.told("rollback A1: A0 B0")
}

// A drops A1 to A3, says so, and goes back while that waits for settlement. One voter does not hear A.
func TestAnnouncementCountsThoughItIsTakenBack(t *testing.T) {
	for name, goBack := range map[string]func(a1, a3 *block){
		"to its last block":       func(_, a3 *block) { a3.Chain.Move(a3) },
		"to a child of its first": func(a1, _ *block) { a1.Chain.Move(a1.Child()) },
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restart), func(t *testing.T) {
				n, voters := threeVoters(t)
				v := voters[0]
				refusesAll(voters[2].endpoints[n.A])
				a1, b1 := n.pair()
				a3 := grow(n.A, 2)[1]
				v.shows("cross-unsafe", b1, a3)
				release := n.withholdSettlement(voters...)
				n.A.Move(a1.Parent)
				v.announces(a1, a3)
				goBack(a1, a3)
				n.A.Pause() // A block above A3 could bring A1 back before C1 is refuted, and C1 might then stand.
				v.hears(n.A)
				if restart {
					killAll(voters...)
					start(voters...)
				}
				c1 := n.C.Add(consume(a1.Message(0)))
				v.shows("needs source A1", c1)
				release()
				v.shows("invalid", b1, c1)
				v.shows("rolled-back", a1)
				n.A.Resume()

				// A1 returns under a block above A3, and only a new consumer stands.
				v.shows("cross-unsafe", grow(n.A, 2)[1], a1)
				v.shows("cross-unsafe", n.C.Move(c1.Parent.Child(consume(a1.Message(0)))))
				v.shows("invalid", b1)
			})
		}
	}
}

// The same, but A's new branch has passed A3 before the notice. So A1 returns, and B1 falls all the same.
func TestAnnouncementCountsThoughANewBranchHasPassedItsLastBlock(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	refusesAll(voters[2].endpoints[n.A])
	a1, b1 := n.pair()
	a3 := grow(n.A, 2)[1]
	v.shows("cross-unsafe", b1, a3)
	release := n.withholdSettlement(voters...)
	n.A.Move(a1.Parent)
	v.announces(a1, a3)
	n.A.Move(a1.Child())
	grow(n.A, 2)
	v.hears(n.A)
	killAll(voters...)
	start(voters...)
	release()
	v.shows("invalid", b1)
	v.shows("cross-unsafe", n.A.Add(), a1)
	v.shows("invalid", b1)
}

func TestAnnouncementInvalidatesNothingOnceItsLastBlockHasAChild(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	release := n.withholdSettlement(v)
	v.announces(a1, a1)
	a2 := n.A.Add()
	waitFor(t, "the child", func() bool { return v.standing(a2) != "unknown" })
	release()
	v.keeps("cross-unsafe", b1, a2)
	v.told()
}

// Every announcement undoes one more block from the top, faster than the node answers. Each ends at a block that
// Belay has never seen, since one whose last block has fallen already is taken for a late one, and does nothing.
func TestAnnouncement_AStreamOfAnnouncementsHidesNoDeeperRollback(t *testing.T) {
	for _, to := range []string{"a rival", "a branch that it had left", "a rival of a posted block", "a lower head"} {
		t.Run(to, func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			n.S.Add(post(a1))
			left := n.A.Add(emit("left"))
			v.shows("cross-unsafe", left)
			n.A.Move(a1)
			_, b1 := n.pair()
			a := grow(n.A, 1400)
			v.shows("cross-unsafe", b1, n.A.Head())
			v.endpoints[n.A].Tamper(chaintest.Heads, func(reply string) string {
				time.Sleep(30 * time.Millisecond)
				return reply
			})
			heads := map[string]*block{"a rival": a1.Child().Child(), "a branch that it had left": left.Child(), "a rival of a posted block": a1.Parent.Child(), "a lower head": a1}
			sequencer, tick := v.sequencerOf(n.A), time.Tick(22*time.Millisecond)
			var calls sync.WaitGroup
			defer calls.Wait()
			for k := len(a) - 1; v.standing(b1) != "invalid"; k-- {
				if <-tick; k == len(a)-10 {
					n.A.Move(heads[to])
				} else if k == 0 {
					t.Fatal("the rollback was hidden until the announcements ran out")
				}
				calls.Go(func() {
					params := announcement(n.A, a[k].Block, api.Block{Number: 5000, Hash: a[k].Hash}, uint64(len(a)-k))
					_ = sequencer.Call(t.Context(), nil, "belay_announceRewind", params...)
				})
			}
		})
	}
}

// A1 returned by a batch, which was then dropped. A drops it a second time, and says so in the same words.
func TestAnnouncement_ASecondAnnouncementOfABlockThatHasReturnedCounts(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	sequencer := v.sequencerOf(n.A)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	batch := n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	b1 := n.B.Add(consume(a1.Message(0)))
	replace(batch)
	v.shows("cross-unsafe", a1, b1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	if got := v.standing(b1); got != "invalid" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
}

// A has obeyed a notice by rewinding from A2 to A1, and has built nothing. It then drops A1 too, and says so.
func TestAnnouncementCountsUnderABlockThatIsInvalid(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)
	a2 := n.A.Add(consume(c1.Message(0)))
	v.shows("cross-unsafe", b1, a2)
	replace(c1)
	v.shows("invalid", a2)
	n.A.Move(a1)
	v.hears(n.A)
	n.A.Move(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	if got := v.standing(b1); got != "invalid" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
}

// A drops A2, goes back to it, and builds nothing. It then drops A1 and A2.
func TestAnnouncementCountsThoughItsLastBlockHasFallenBefore(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	sequencer := v.sequencerOf(n.A)
	n.A.Move(a1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.End()))
	n.A.Move(a2)
	v.hears(n.A)
	n.A.Move(a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.End()))
	if got := v.standing(b1); got != "invalid" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
}

// A replaces A2 and A3 with one block. Before that is reported, it drops A1 and the new block.
func TestAnnouncementCountsThoughItsLastBlockIsARivalThatIsNotYetAgreed(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	above := grow(n.A, 2)
	v.shows("cross-unsafe", b1, above[1])
	sequencer, rival := v.sequencerOf(n.A), replace(above[0])
	n.A.Move(a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, rival.End()))
	if got := v.standing(b1); got != "invalid" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
}

// A's sequencer's node restarts a block behind, and catches up. B then consumes that block. Much later A drops it, and says so, and that node dies.
func TestAnnouncementCountsThoughItsNodeOnceRestartedBelowItsBlock(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	for _, head := range []*block{a1, a1.Parent, a1} {
		nodes[0].Lag(head)
		v.hears(n.A)
	}
	b1 := n.B.Add(consume(a1.Message(0)))
	v.shows("cross-unsafe", b1)
	time.Sleep(11 * time.Second) // No notice can be true of a moment that is so old.
	refusesAll(nodes[0])
	rewind(nodes, a1, a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	if got := v.standing(b1); got == "cross-unsafe" || got == "not vouched for" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
	v.shows("invalid", b1)
}

// Settlement's newest block cannot be read, so the announcement waits. Its caller gives up, and the validator that took it dies.
func TestAnnouncementOutlivesItsCallAndItsValidator(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	sequencer := voters[0].sequencerOf(n.A)
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
		v.endpoints[n.S].Hold(chaintest.Receipts)
	}
	n.S.Add()
	waitFor(t, "the announcement to be recorded", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if sequencer.AnnounceRewind(ctx, n.A.ID, a1.Block, a1.End()) == nil {
			t.Fatal("the call returned before the notice")
		}
		return voters[1].ask(checkOf(a1.Message(0), api.LocalUnsafe)) == "retry not-seen"
	})
	voters[0].kill()
	for _, v := range voters[1:] {
		v.withholds(a1.Message(0), b1.Message(0))
	}
	for _, v := range voters[1:] {
		v.endpoints[n.S].Heal()
	}
	voters[1].told("rollback A1: A0 B0")
}

// backOnFallen has A drop A2, and say so. It then goes back to A2, and builds nothing. So an announcement of A1 and A2 looks like a late copy.
func backOnFallen(t *testing.T) (v *node, sequencersNode *chaintest.Endpoint, b1 *block, announce func(limit time.Duration) error) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	sequencer := v.sequencerOf(n.A)
	n.A.Move(a1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.End()))
	n.A.Move(a2)
	return v, nodes[0], b1, func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return sequencer.AnnounceRewind(ctx, n.A.ID, a1.Block, a2.End())
	}
}

// Its sequencer's node dies, and A drops A1. The replicas keep the old branch, so no node shows that.
func TestAnnouncementThatLooksLikeALateCopyCountsThoughTheSequencersNodeIsDead(t *testing.T) {
	v, sequencersNode, b1, announce := backOnFallen(t)
	sequencersNode.Hold(chaintest.Everything)
	if err := announce(10 * time.Second); v.standing(b1) != "invalid" {
		t.Errorf("10 s after the announcement, B1 is %s, and the call gave %v", v.standing(b1), err)
	}
}

// A drops A1 to A3, and says so. Its replicas stay on A2, so A3 is never agreed.
func TestAnnouncement_ATrueAnnouncementOfAnUnseenBlockCountsThoughTheReplicasAreStuck(t *testing.T) {
	for _, builds := range []bool{true, false} {
		t.Run(map[bool]string{true: "the chain builds", false: "its node had shown A3, and dies"}[builds], func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			v.follows(n.A).BlockTime = 2 * time.Second
			v.start().hears(n.A)
			a1, b1 := n.pair()
			a2 := n.A.Add(hello)
			v.shows("cross-unsafe", b1, a2)
			v.hears(n.A)
			rewind(nodes, a2, a2)
			a3 := a2.Child(hello)
			asked := func() {
				polls := nodes[0].Polls()
				waitFor(t, "polls of the sequencer's node", func() bool { return nodes[0].Polls() >= polls+4 })
			}
			if asked(); !builds {
				n.A.Move(a3)
				asked()
			}
			n.A.Move(a1.Parent)
			if asked(); builds {
				defer n.keepProducing(n.A, 500*time.Millisecond)()
			} else {
				refusesAll(nodes[0])
			}
			v.announces(a1, a3)
			v.shows("invalid", b1)
		})
	}
}
