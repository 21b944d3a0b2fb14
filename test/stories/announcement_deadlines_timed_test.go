//go:build timed

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// C consumes A1 while its announcement waits. A builds nothing, and its replicas keep the old branch.
func TestAnnouncement_AConsumerComesWhileAnAnnouncementWaits(t *testing.T) {
	for _, sequencer := range []string{"is low", "dies"} {
		t.Run("the sequencer's node "+sequencer, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			v.follows(n.A).BlockTime = chainPace
			v.start()
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			if nodes[0].Lag(a1.Parent); sequencer == "dies" {
				dead(nodes[0])
			}
			v.announces(a1, a1)
			c1 := n.C.Add(consume(a1.Message(0)))
			v.within(cascadeBound, "invalid", c1)
		})
	}
}

// A leaves A1, which is posted, and says so, which does nothing. Settlement then drops its batch. A's sequencer's node is dead,
// and the replicas keep A1. Nothing shows that rollback, so its clock starts at the first rival.
func TestAnnouncement_ABlockThatWasAnnouncedWhilePostedFallsAtItsFirstRival(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	batch, sequencer := n.S.Add(post(a1)), v.sequencerOf(n.A)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	dead(nodes[0])
	rewind(nodes, a1, a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.outlasts(2*time.Second, b1)
	replace(batch)
	v.shows("cross-unsafe", a1)
	rival, cause := replace(a1), time.Now()
	nodes[1].Lag(rival)
	nodes[2].Lag(rival)
	v.isInvalidBy(cause, b1)
	if got := v.standing(a1); got != "rolled-back" {
		t.Errorf("%v is %s", a1, got)
	}
}

// Settlement drops A1's batch while its node is dead. A then drops A1, which is no longer posted, and says so until that is acknowledged.
// A's sequencer's node is dead, and the replicas keep A1.
func TestAnnouncementCountsThoughItsBatchWasDroppedUnseen(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	batch, sequencer := n.S.Add(post(a1)), v.sequencerOf(n.A)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	dead(nodes[0])
	dead(v.endpoints[n.S])
	replace(batch)
	rewind(nodes, a1, a1.Parent)
	announce := func() bool { return sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()) == nil }
	acknowledged := announce()
	if v.endpoints[n.S].Heal(); !acknowledged {
		waitFor(t, "the announcement to be acknowledged", announce)
	}
	cause := time.Now()
	v.invalidatesInTime(b1, cause)
	v.isNotValidBy(cause, b1)
}

// A drops A1, and says so. The replicas keep A1, and the sequencer's node comes back on it. Settlement takes 5 s to be read.
func TestAnnouncementFallsInTimeThoughTheSequencersNodeGoesBack(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	release := n.withholdSettlement(v)
	rewind(nodes, a1, a1.Parent)
	cause := time.Now()
	v.announces(a1, a1)
	v.hears(n.A)
	nodes[0].Lag(a1)
	time.Sleep(5 * time.Second)
	release()
	v.isInvalidBy(cause, b1)
}

// A publishes A3, drops A1 to A3, and says so. Two healthy replicas get A3, and keep it. The sequencer's node has frozen on A2.
func TestAnnouncement_AFrozenNodeHoldsAnAnnouncementWhoseLastBlockIsNotAgreed(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	v.follows(n.A).BlockTime = 4 * time.Second
	v.start().hears(n.A)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	nodes[0].Lag(a2)
	rewind(nodes, a2, a1.Parent)
	a3, cause := a2.Child(), time.Now()
	v.announces(a1, a3)
	rewind(nodes, a3, a1.Parent)
	v.isInvalidBy(cause, b1)
}

// Settlement drops A1's batch, and its node shows that half a second late. Meanwhile A drops A1, and says so. Its sequencer's node is dead.
func TestAnnouncementComesJustAfterItsBatchWasDropped(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	batch, sequencer := n.S.Add(post(a1)), v.sequencerOf(n.A)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	dead(nodes[0])
	v.endpoints[n.S].LagFor(time.Second/2, batch)
	replace(batch)
	rewind(nodes, a1, a1.Parent)
	cause := time.Now()
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.isInvalidBy(cause, b1)
}

// A drops A1 to A3, and says so. The replicas are healthy, and keep the old branch. The sequencer's node makes up a branch on A1.
func TestAnnouncement_OneLiarSaysThatAnAnnouncementWasTakenBack(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	above := grow(n.A, 2)
	v.shows("cross-unsafe", b1, above[1])
	nodes[0].Lag(a1.Child().Child())
	v.hears(n.A)
	rewind(nodes, above[1], a1.Parent)
	cause := time.Now()
	v.announces(a1, above[1])
	v.isInvalidBy(cause, b1)
}

// Settlement is dead, and so is A's sequencer's node. Only one voter hears A's replicas. All that it sends to a reader takes 4.5 s. The reader has a quorum by the other two.
// A stall lets those decide, and then nothing goes wrong.
func TestAnnouncementIsLeftToAVoterThatWaitsForADistantReader(t *testing.T) {
	thrice(t, func(n *network) {
		all, between := n.foundLinked(3, 1)
		nodes := map[*node][]*chaintest.Endpoint{}
		for _, v := range all {
			nodes[v] = n.threeNodes(n.A, v) // These stand for four links to each node.
		}
		a1, b1 := n.startWithPair(all...)
		voters, reader := leaderFirst(all[:3]), all[3]
		between.slowToReach(4500*time.Millisecond, reader, voters[2])
		for _, v := range all {
			refusesAll(v.endpoints[n.S])
			refusesAll(nodes[v][0])
			if v != voters[2] {
				refusesAll(nodes[v][1])
				refusesAll(nodes[v][2])
			}
		}
		for _, v := range all {
			rewind(nodes[v], a1, a1.Parent)
		}
		waitFor(n.t, "the nodes to be missed", voters[0].hadItsChance())
		go voters[0].sequencerOf(n.A).AnnounceRewind(n.t.Context(), n.A.ID, a1.Block, a1.End()) //nolint:errcheck // The story watches what comes of it.
		voters[0].waitsForSettlement(b1)
		for _, v := range all {
			v.endpoints[n.S].Heal()
		}
		voters[0].invalidatesAtAll(b1)
	})
}

// takenBackLongAgo has A take an announcement back at once, and build nothing. Settlement then cannot be read for 11 s.
func takenBackLongAgo(t *testing.T) (v *node, b1 *block, release func()) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	release = n.withholdSettlement(v)
	n.A.Move(a1.Parent)
	v.announces(a1, a1)
	v.hears(n.A)
	n.A.Move(a1)
	v.outlasts(11*time.Second, b1)
	return v, b1, release
}

func TestAnnouncementThatWasTakenBackLeavesNoDoubt(t *testing.T) {
	v, b1, release := takenBackLongAgo(t)
	release()
	v.isInvalidBy(time.Now(), b1)
	a1 := v.A.Head()
	v.reachesIn(recoveryBound, "cross-unsafe", v.A.Add(), a1)
}

// A announces A1 as dropped, goes back to it, and its sequencer dies. The replicas show the same as if it had not gone back.
func TestAnnouncementIsTakenBackAndTheSequencerDies(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	dead(nodes[0])
	time.Sleep(1500 * time.Millisecond)
	v.withholds(a1.Message(0))
}
