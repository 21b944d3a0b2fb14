//go:build floods

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A drops A2, and 5 s later A1 too. The replicas keep both. The voter then restarts.
func TestAttackNoCheckIsValidAfterARestartThoughALowHeadHasFallenFurther(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	a2, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	rewind(nodes, a2, a1)
	cause := time.Now()
	time.Sleep(5 * time.Second)
	n.A.Move(a1.Parent)
	time.Sleep(1500 * time.Millisecond)
	v.kill()
	v.start().isNotValidBy(cause, b1)
}

// A leaves A1, which is posted, and says so, which does nothing. Settlement then drops its batch. A's sequencer's node is dead,
// and the replicas keep A1. Nothing shows that rollback, so its clock starts at the first rival.
func TestAttackABlockThatWasAnnouncedWhilePostedFallsAtItsFirstRival(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	batch, sequencer := n.S.Add(post(a1)), v.sequencerOf(n.A)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	dead(nodes[0])
	rewind(nodes, a1, a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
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
func TestAttackAnAnnouncementCountsThoughItsBatchWasDroppedUnseen(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	batch, sequencer := n.S.Add(post(a1)), v.sequencerOf(n.A)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	dead(nodes[0])
	dead(v.endpoints[n.S])
	replace(batch)
	rewind(nodes, a1, a1.Parent)
	announce := func() bool { return sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block) == nil }
	acknowledged := announce()
	if v.endpoints[n.S].Heal(); !acknowledged {
		waitFor(t, "the announcement to be acknowledged", announce)
	}
	cause := time.Now()
	v.fellsInTime(b1, cause)
	v.isNotValidBy(cause, b1)
}

// A drops A1, and says so. The replicas keep A1, and the sequencer's node comes back on it. Settlement takes 5 s to be read.
func TestAttackAnAnnouncementFallsInTimeThoughTheSequencersNodeGoesBack(t *testing.T) {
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

// Settlement is dead. C1 is published before A drops A1, and its node shows it 0.9 s later.
func TestAttackLateAConsumerFromJustBeforeARollbackWhileSettlementIsDead(t *testing.T) {
	for name, drop := range map[string]func(v *node, a1 *block){
		"a rival": func(v *node, a1 *block) {
			delay(v.endpoints[v.C], chaintest.Receipts, 900*time.Millisecond)
			replace(a1)
		},
		"an announcement": func(v *node, a1 *block) { replace(a1); v.announces(a1, a1) },
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			dead(v.endpoints[n.S])
			time.Sleep(3 * time.Second)
			v.endpoints[n.C].LagFor(900*time.Millisecond, n.C.Head())
			c1, cause := n.C.Add(consume(a1.Message(0))), time.Now()
			drop(v, a1)
			v.isInvalidBy(cause, c1)
		})
	}
}

// A publishes A3, drops A1 to A3, and says so. Two healthy replicas get A3, and keep it. The sequencer's node has frozen on A2.
func TestAttackLateAFrozenNodeHoldsAnAnnouncementWhoseLastBlockIsNotAgreed(t *testing.T) {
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

// A drops A1, and builds nothing. Its sequencer's node is healthy, and 700 ms away.
func TestAttackLateALowHeadOfADistantNode(t *testing.T) {
	if known.Bug(t, "C-distant-low-head", `LATE: 10 s after the rollback, B1 is (not vouched for|cross-unsafe)`) {
		return
	}
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	delay(nodes[0], chaintest.Everything, 700*time.Millisecond)
	time.Sleep(2 * time.Second)
	rewind(nodes, a1, a1.Parent)
	v.isInvalidBy(time.Now(), b1)
}
