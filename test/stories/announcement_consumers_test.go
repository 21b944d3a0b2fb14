package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A's sequencer announces a rewind, and then stops. Its two replicas keep the old branch, as real ones do.
func TestAnnouncement_ALateConsumerOfAnAnnouncedRewindWaitsUntilTheReplicasShowANewBlock(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	nodes[0].Lag(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.told("rollback A1: A0")
	nodes[0].Hold(chaintest.Everything)

	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)
	v.withholds(b1.Message(0))
	replace(a1)
	v.shows("invalid", b1)
}

// C consumes A1 while its announcement waits. A1 then proves posted.
func TestAnnouncement_AConsumerThatCameDuringAnAnnouncementRisesOnceItIsDropped(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add(post(a1))
	v.announces(a1, a1)
	c1 := n.C.Add(consume(a1.Message(0)))
	v.withholds(c1.Message(0))
	v.endpoints[n.S].Heal()
	v.shows("cross-unsafe", c1)
	v.told()
}

// A drops six blocks, and announces that. It builds the very same first block again, and others on top, while one of its three nodes is dead.
func TestAnnouncement_ADeadNodeRefutesNoConsumerOfABlockThatWasBuiltOnAnAnnouncedOne(t *testing.T) {
	for name, c := range map[string]struct {
		blockTime, pace   time.Duration
		stuck, heardAfter bool
	}{
		"with a block time":               {2 * time.Second, 1500 * time.Millisecond, false, false},
		"that was heard after the notice": {2 * time.Second, 1500 * time.Millisecond, false, true},
		"with none":                       {0, 1500 * time.Millisecond, false, false},
		"or one that is stuck, for 8 s":   {0, 2750 * time.Millisecond, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			v.follows(n.A).BlockTime = c.blockTime
			v.start()
			a := grow(n.A, 6)
			v.shows("cross-unsafe", a...)
			isReadAgain := func() {
				polls := nodes[0].Polls()
				waitFor(t, "the sequencer's node is read again", func() bool { return nodes[0].Polls() > polls+2 })
			}
			n.A.Move(a[0].Parent)
			if !c.stuck && !c.heardAfter {
				isReadAgain()
				nodes[0].Hold(chaintest.Everything)
			}
			must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a[0].Block, a[5].End()))
			v.told("rollback A1: A0")
			if c.stuck {
				nodes[0].Lag(a[0])
			} else if c.heardAfter {
				isReadAgain()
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
			// If the sequencer's node was heard below A1 since the notice, the replicas must move again to show that they do not just trail it.
			if c.heardAfter {
				for range 2 {
					v.outlasts(c.blockTime, consumer)
					n.A.Add()
				}
			}
			v.shows("cross-unsafe", source, consumer)
		})
	}
}

// The replicas get as far as a dropped block that Belay had not seen, and stay there.
func TestAnnouncement_ReplicasThatAreLeftAmongAnnouncedBlocksHoldUpNoLateConsumerForLong(t *testing.T) {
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
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, later[2].End()))
	nodes[1].Lag(later[1])
	nodes[2].Lag(later[1])
	v.invalidatesNewBlock(n.B.Add(consume(a1.Message(0))))
}

func TestAnnouncement_AnAnnouncedRewindIsNotUndoneByReplicasThatTrail(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	// The replicas deliver the old branch's last block only after the announcement.
	a2 := a1.Child(hello)
	rewind(nodes, a1, a1.Parent)
	if v.sequencerOf(n.B).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.End()) == nil {
		t.Error("another chain's key was accepted")
	}
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.End()))
	v.shows("invalid", b1)
	rewind(nodes, a2, a1.Parent)
	v.keeps("rolled-back", a1)

	// A consumer of the new branch comes while they still show the old one.
	other := n.A.Add(emit("other"))
	c1 := n.C.Add(consume(other.Message(0)))
	v.keeps("needs source A1", c1)
	nodes[1].Lag(nil)
	v.shows("cross-unsafe", c1)
	v.told("rollback A1: A0 B0")
}

// A builds A2 on A1, and drops just that again before the validator has read it.
func TestAnnouncement_AnAnnouncedRewindToABlockRefutesNoConsumerOfIt(t *testing.T) {
	n, v, nodes, a1, sequencer := wentBack(t)
	a2 := a1.Child()
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.End()))
	nodes[0].Hold(chaintest.Everything)
	rewind(nodes, a2, a1)
	v.sees(n.A, "unreachable healthy healthy")
	b1 := n.B.Add(consume(a1.Message(0)))
	waitFor(t, "the block", func() bool { return v.standing(b1) != "unknown" })
	waitFor(t, "the validator to have had its chance", v.hadItsChance())

	n.A.Add()
	nodes[1].Lag(nil)
	nodes[2].Lag(nil)
	v.shows("cross-unsafe", b1)
}
