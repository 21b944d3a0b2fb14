package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A drops six blocks, and announces that. It builds the very same first block again, and others on top, while one of its three nodes is dead.
func TestADeadNodeRefutesNoConsumerOfABlockThatWasBuiltOnAnAnnouncedOne(t *testing.T) {
	for name, blockTime := range map[string]time.Duration{"with a block time": 2 * time.Second, "with none": 0} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			v.follows(n.A).BlockTime = blockTime
			v.start()
			a := grow(n.A, 6)
			v.shows("cross-unsafe", a...)
			n.A.Move(a[0].Parent)
			must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a[0].Block, a[5].Block))
			v.told("rollback A1: A0")
			nodes[0].Hold(chaintest.Everything)
			source := n.A.Move(a[0].Child(emit("new")))
			consumer := n.B.Add(consume(source.Message(0)))
			for range 4 {
				v.outlasts(1500*time.Millisecond, consumer)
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

	// With its node gone, it may have obeyed.
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.owes(n.A, "nothing")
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

// dropsUnread has A publish a block that B consumes from, and rewind before anyone has read its logs. Its node then no longer serves it.
func dropsUnread(t *testing.T) (n *network, v *node, a1, b1 *block) {
	n, v = alone(t)
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(string) string { return "" })
	a1, b1 = n.pair()
	v.shows("needs receipts A1", a1)
	n.A.Move(a1.Parent)
	n.A.Forget(a1)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.shows("rolled-back", a1)
	v.endpoints[n.A].Heal()
	return n, v, a1, b1
}

func TestAConsumerFallsWithASourceThatWasDroppedBeforeItWasRead(t *testing.T) {
	if known.Bug(t, "C-unread-source", `10 s after the rollback, B1 is needs source A1`) {
		return
	}
	_, v, _, b1 := dropsUnread(t)
	if time.Sleep(10 * time.Second); v.standing(b1) != "invalid" {
		t.Errorf("10 s after the rollback, %v is %s", b1, v.standing(b1))
	}
}

// The other world. Nothing shows that the dropped block had the log, and the next one of that timestamp does.
func TestAConsumerStandsIfItsLogComesAfterAnUnreadBlockWasDropped(t *testing.T) {
	n, v, a1, b1 := dropsUnread(t)
	v.outlasts(2*time.Second, b1)
	n.A.Move(a1.Parent.Child(hello))
	v.shows("cross-unsafe", b1)
}
