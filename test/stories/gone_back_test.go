package stories

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A drops six blocks, and announces that. It builds the very same first block again, and others on top, while one of its three nodes is dead.
func TestADeadNodeRefutesNoConsumerOfABlockThatWasBuiltOnAnAnnouncedOne(t *testing.T) {
	for name, c := range map[string]struct {
		blockTime, pace time.Duration
		stuck           bool
	}{
		"with a block time":             {2 * time.Second, 1500 * time.Millisecond, false},
		"with none":                     {0, 1500 * time.Millisecond, false},
		"or one that is stuck, for 8 s": {0, 2750 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			v.follows(n.A).BlockTime = c.blockTime
			v.start()
			a := grow(n.A, 6)
			v.shows("cross-unsafe", a...)
			n.A.Move(a[0].Parent)
			must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a[0].Block, a[5].Block))
			v.told("rollback A1: A0")
			if c.stuck {
				nodes[0].Lag(a[0])
			} else {
				nodes[0].Hold(chaintest.Everything)
			}
			source := n.A.Move(a[0].Child(emit("new")))
			consumer := n.B.Add(consume(source.Message(0)))
			for range 4 {
				v.outlasts(c.pace, consumer)
				if n.A.Add(); v.standing(source) == "rolled-back" {
					t.Fatalf("%v is called rolled back", source)
				}
			}
			n.A.Add()
			v.shows("cross-unsafe", source, consumer)
		})
	}
}

// The batch was on its way when A left its posted block. Settlement's next block is far off.
func TestARebuildStaysOwedThoughAFurtherBatchLands(t *testing.T) {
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

// Settlement's node restarts from an old disk, whose head was dropped before its rival became final.
func TestASettlementNodeThatComesBackOnADroppedBlockHaltsNothing(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = time.Minute
	v.start()
	old := n.S.Add()
	waitFor(t, "settlement's block", func() bool { head := v.status().Settlement.Head; return head != nil && *head == old.Block })
	final := replace(old)
	v.told("settlement-reorg S1:")
	n.S.Finalize(final)
	waitFor(t, "finality", func() bool { return *v.status().Settlement.Finalized == final.Block })

	n.S.Finalize(final.Parent)
	n.S.Move(old)
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(5 * lookPace) {
		if halt := v.status().Halt; halt != nil {
			t.Fatalf("it halts: %s", halt.Reason)
		}
	}
	// A node that builds on that block does contradict finality.
	n.S.Add()
	waitFor(t, "a halt", func() bool { return v.status().Halt != nil })
}

// dropsUnread has A publish a block with some log, and rewind before anyone has read that. Its node then no longer serves the block.
// B consumes hello from that height, which A has in twin.
func dropsUnread(t *testing.T, log chaintest.Log) (n *network, v *node, twin, b1 *block) {
	n, v = alone(t)
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(string) string { return "" })
	a1 := n.A.Add(log)
	twin = a1.Parent.Child(hello)
	b1 = n.B.Add(consume(twin.Message(0)))
	v.shows("needs receipts A1", a1)
	n.A.Move(a1.Parent)
	n.A.Forget(a1)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.shows("rolled-back", a1)
	v.endpoints[n.A].Heal()
	return n, v, twin, b1
}

func TestAConsumerFallsWithASourceThatWasDroppedBeforeItWasRead(t *testing.T) {
	if known.Bug(t, "C-unread-source", `10 s after the rollback, B1 is needs source A1`) {
		return
	}
	_, v, _, b1 := dropsUnread(t, hello)
	if time.Sleep(10 * time.Second); v.standing(b1) != "invalid" {
		t.Errorf("10 s after the rollback, %v is %s", b1, v.standing(b1))
	}
}

// The other world. The dropped block did not have the log, and the next one of that timestamp does.
func TestAConsumerStandsIfItsLogComesAfterAnUnreadBlockWasDropped(t *testing.T) {
	n, v, twin, b1 := dropsUnread(t, emit("another"))
	v.outlasts(2*time.Second, b1)
	n.A.Move(twin)
	v.shows("cross-unsafe", b1)
}

// B obeys and posts, just after its two replicas have frozen. Its sequencer's node shows that, for as long as it is heard.
func TestAChainThatHasObeyedIsNotToldAgainOnTheWordOfFrozenReplicas(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.B, v)
	v.follows(n.S).BlockTime = time.Minute // So it is not sent back, which would be a new order.
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	replace(a1)
	v.owes(n.B, "B0")
	ask := func() client.Action { return v.client.BeforeSeal(t.Context(), client.Draft{ChainID: n.B.ID}).Action }
	waitFor(t, "the order", func() bool { return ask() == client.Rebuild })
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

func TestAVoterThatCaughtUpFromAnOldDiskRecoversItsNotices(t *testing.T) {
	n, voters := threeVoters(t)
	v, old := voters[2], voters[2].config.DataDir+".old"
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()
	must(t, os.CopyFS(old, os.DirFS(v.config.DataDir)))
	v.start()
	n.A.Move(a1.Parent.Child(hello))
	v.shows("invalid", b1)
	v.kill()
	must(t, os.RemoveAll(v.config.DataDir))
	must(t, os.Rename(old, v.config.DataDir))
	v.start().shows("invalid", b1)

	killAll(voters...)
	if said, err := v.recoverAlone(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	v.start()
	must(t, v.admin.ConfirmChains(t.Context(), votersStopped))
	waitFor(t, "B1 to be judged", func() bool { return v.standing(b1) == "invalid" || v.standing(b1) == "cross-unsafe" })
	if got := v.standing(b1); got != "invalid" {
		t.Errorf("%v is %s", b1, got)
	}
}

// The replicas get as far as a dropped block that Belay had not seen, and stay there.
func TestReplicasThatAreLeftAmongAnnouncedBlocksHoldUpNoLateConsumerForLong(t *testing.T) {
	if known.Bug(t, "C-idle-source", `10 s after its publication, B1 is not invalid`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	for _, e := range nodes {
		e.Lag(a1)
	}
	later := grow(n.A, 3)
	nodes[0].Lag(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, later[2].Block))
	nodes[1].Lag(later[1])
	nodes[2].Lag(later[1])
	v.fellsNewBlock(n.B.Add(consume(a1.Message(0))))
}
