package stories

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// A is sent back, and a further batch of it lands. The client prefers a voter that does not hear A.
func TestNotice_AnOwedRebuildIsToldThoughThePreferredValidatorDoesNotHearTheChain(t *testing.T) {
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
	belay, err := newClient(urls, client.Options{})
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
	must(t, voters[0].sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, n.A.Head().Block, n.A.Head().End())) // Its key is still taken there.
}

// The two notices are lost, as they may be. But the next one is new, and B's sequencer has been running all along.
func TestNotice_ASequencerIsToldOfARebuildAfterEveryDiskWentBack(t *testing.T) {
	n, v := alone(t)
	v.status()
	v.kill()
	putBack := keepDisks(t, v)
	v.start()
	told := make(chan api.Rebuild, 16)
	sequencer := v.withKey("")
	go func() { _ = sequencer.FollowRebuilds(t.Context(), n.B.ID, func(r api.Rebuild) { told <- r }) }()
	v.cascadeOnB()
	source, consumer := n.pair()
	v.shows("cross-unsafe", consumer)
	replace(source)
	// B obeys only once it is told. A rebuild that is no longer owed would never be.
	waitFor(t, "the second rebuild", func() bool { return len(told) > 0 && (<-told).Notice == 2 })
	v.shows("cross-unsafe", replace(consumer))

	v.kill()
	putBack()
	v.start()
	source, consumer = n.pair()
	v.shows("cross-unsafe", consumer)
	replace(source)
	v.shows("invalid", consumer)
	for limit := time.After(10 * time.Second); ; {
		select {
		case r := <-told:
			if r.FirstReplaced == consumer.Block {
				return
			}
		case <-limit:
			t.Fatalf("B has not been told of notice %d after 10 s", v.status().Notice)
		}
	}
}

// The batch was on its way when A left its posted block. Settlement's next block is far off.
func TestNotice_ARebuildStaysOwedThoughAFurtherBatchLands(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = time.Minute
	v.start()
	a := grow(n.A, 4)
	n.S.Add(post(a[:2]...))
	v.shows("cross-safe", a[1])
	replace(a[1])
	stop := n.keepProducing(n.S, 500*time.Millisecond)
	v.owes(n.A, "A2")
	stop()
	n.S.Add(post(a[2:]...))
	v.shows("cross-safe", a[3])
	v.owes(n.A, "A4")

	// With its node gone, it may or may not have obeyed.
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.owes(n.A, "that chain's nodes do not show this validator whether a rebuild is still owed; ask another, or seal without messages")
}

// B obeys and posts, just after its two replicas have frozen. Its sequencer's node shows that, for as long as it is heard.
func TestNotice_AChainThatHasObeyedIsNotToldAgainOnTheWordOfFrozenReplicas(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.B, v)
	v.follows(n.S).BlockTime = time.Minute // So it is not sent back, which would be a new order.
	a1, b1 := n.pair()
	v.start().seesMove(n.S)
	v.shows("cross-unsafe", b1)
	replace(a1)
	stop := n.S.KeepFilling(t)
	v.owes(n.B, "B0")
	stop()
	ask := func() client.Action { return v.client.BeforeSeal(t.Context(), client.Draft{ChainID: n.B.ID}).Action }
	waitFor(t, "the order", func() bool { return ask() == client.Rebuild })
	n.B.Pause()
	nodes[1].Lag(b1)
	nodes[2].Lag(b1)
	n.B.Move(b1.Parent)
	rebuilt := grow(n.B, 3)
	n.S.Add(post(rebuilt[0]))
	v.shows("cross-safe", rebuilt[0])
	v.owes(n.B, "nothing")

	nodes[0].Hold(chaintest.Everything)
	v.owes(n.B, "B1'")
	if ask() == client.Rebuild {
		t.Error("the client gives the same order a second time")
	}
}

func TestNotice_AChainCutOffThroughSeveralNoticesGetsItsDeepestRebuild(t *testing.T) {
	n, v := alone(t)
	a1, _ := n.pair()
	a2, b2 := n.pair()
	v.shows("cross-unsafe", b2)

	v.endpoints[n.B].Hold(chaintest.Everything)
	b3 := n.B.Add(hello)
	replace(a2)
	v.told("rollback A2: A1 B1")
	replaceBranch(a1)
	v.told("rollback A2: A1 B1", "rollback A1: A0 B0")

	v.endpoints[n.B].Heal()
	v.shows("invalid", b3)
	v.owes(n.B, "B0")

	// Obeying is no rollback.
	v.shows("cross-unsafe", n.B.Move(n.anchors[n.B].Child()))
	v.owes(n.B, "nothing")
	v.told("rollback A2: A1 B1", "rollback A1: A0 B0")
}

// These stories have a sequencer that does just what docs/using/integration.md says.

// cascadeTime is what the promise allows for telling a chain.
const cascadeTime = 10 * time.Second

// ordersFor runs FollowRebuilds until the story ends, and returns once it has had time to subscribe.
func ordersFor(t *testing.T, belay *client.Client, c *chain) <-chan api.Rebuild {
	ctx, stop := context.WithCancel(t.Context())
	orders := make(chan api.Rebuild, 1000)
	var following sync.WaitGroup
	following.Go(func() { _ = belay.FollowRebuilds(ctx, c.ID, func(r api.Rebuild) { orders <- r }) })
	t.Cleanup(func() { stop(); following.Wait() })
	time.Sleep(time.Second)
	return orders
}

// orderToLeave reports whether an order to leave a block comes in time.
func orderToLeave(orders <-chan api.Rebuild, b *block, within time.Duration) bool {
	for late := time.After(within); ; {
		select {
		case order := <-orders:
			if order.FirstReplaced == b.Block {
				return true
			}
		case <-late:
			return false
		}
	}
}

// Where every disk that held something was lost, what is reported afterwards is still covered in full.
func TestNotice_AChainIsToldToRebuildAfterEveryVoterCameBackOnAnOldDisk(t *testing.T) {
	n, voters := threeVoters(t)
	putBack := keepDisks(t, voters...)
	for k := range 3 {
		c1 := n.C.Move(n.anchors[n.C].Child(hello))
		voters[0].shows("cross-unsafe", c1)
		waitFor(t, "the last notice", func() bool { return voters[0].status().Notice == hexutil.Uint64(k) })
	}
	orders := ordersFor(t, voters[0].client, n.B)

	killAll(voters...)
	putBack()
	start(voters...)
	n.S.Add()
	n.C.Add()
	a1, b1 := n.pair()
	voters[0].shows("cross-unsafe", b1)
	replace(a1)
	voters[0].owes(n.B, "B0")
	if !orderToLeave(orders, b1, cascadeTime) {
		t.Errorf("FollowRebuilds has not told B to leave %v, for its cursor is 2, and that notice is number %d", b1, voters[0].status().Notice)
	}
}

// A chain may return to a branch that it left. An order that is no longer owed would then be a new rollback.
func TestNotice_ASequencerThatWasCutOffIsNotToldToLeaveFinalizedBlocks(t *testing.T) {
	for name, goAndReturn := range map[string]func(n *network, v *node, a1 *block){
		"the chain took its rollback back": func(_ *network, v *node, a1 *block) {
			replace(a1)
			v.told("rollback A1: A0")
		},
		"settlement dropped the rival": func(n *network, v *node, a1 *block) {
			s1 := n.S.Add(post(a1.Parent.Child(emit("rival"))))
			v.owes(n.A, "A1'")
			n.S.Move(s1.Parent.Child().Child())
			v.owes(n.A, "nothing")
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			link := linkSequencerTo(t, v)
			orders := ordersFor(t, link.client, n.A)

			link.setDown(true)
			goAndReturn(n, v, a1)
			a2 := n.A.Move(a1.Child(hello))
			v.shows("cross-unsafe", a2)
			n.S.Finalize(n.S.Add(post(a1, a2)))
			v.shows("finalized", a2)
			v.owes(n.A, "nothing")

			link.setDown(false)
			if orderToLeave(orders, a1, 3*time.Second) {
				t.Errorf("FollowRebuilds tells A to leave %v, which is on its branch, and finalized", a1)
			}
		})
	}
}

// A node that has restarted is behind for a while, so the block that a notice names is not on its branch. Then it is again.
func TestNotice_ARebuildThatCameWhileTheNodeWasBehindComesAgain(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	orders := ordersFor(t, v.client, n.B)

	n.B.Move(b1.Parent)
	replace(a1)
	if !orderToLeave(orders, b1, patience) { // The sequencer does nothing, as the guide says.
		t.Fatal("B was never told")
	}
	b2 := n.B.Move(b1.Child(hello))
	v.shows("invalid", b2)
	v.owes(n.B, "B0")
	if !orderToLeave(orders, b1, cascadeTime) {
		t.Errorf("B has built %v on an invalid block, and owes a rebuild, but FollowRebuilds says nothing", b2)
	}
}

// Two of B's three nodes do not give B2 as their head, so it is known only from its batch.
func TestNotice_TheGateOrdersTheRebuildOfABlockThatNoNodeHasShown(t *testing.T) {
	eachCase(t, []string{"it is slow", "it is behind"}, func(t *testing.T, how string) {
		n := newNetwork(t)
		v := n.configure("validator-0")
		faulty := n.threeNodes(n.B, v)[1:]
		v.follows(n.B).Sequencer = ""
		v.start().shows("cross-unsafe", n.B.Add())
		for _, e := range faulty {
			if e.Lag(n.B.Head()); how == "it is slow" {
				e.Hold(chaintest.Heads)
			}
		}
		a1, b2 := n.pair()
		n.S.Add(post(b2.Parent, b2))
		v.says(b2.Message(0), "valid cross-unsafe")
		replace(a1)
		v.told("rollback A1: A0 B1")
		v.owes(n.B, "B1")

		rebuilt := replace(b2)
		for _, e := range faulty {
			e.Heal()
			e.Lag(nil)
		}
		v.shows("cross-unsafe", rebuilt)
		v.owes(n.B, "nothing")
	})
}
