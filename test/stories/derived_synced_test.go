package stories

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// After an execution-layer sync, op-node calls the head that it synced to safe and finalized, and has derived none of it.

// nextSecond publishes a block that does not share its parent's timestamp, as no block of the OP Stack does.
func nextSecond(c *chain) *block {
	return c.Move(c.Head().ChildAt(max(c.Head().Time+1, uint64(time.Now().Unix())), hello))
}

// A1 has no batch, and settlement's finality has passed its timestamp.
func TestDerived_ASyncPostsNothing(t *testing.T) {
	eachCase(t, []string{"watched", "unwatched", "reset afterwards"}, func(t *testing.T, name string) {
		n, v, op := withOpNode(t, chainA)
		a1 := nextSecond(n.A)
		v.shows("cross-unsafe", a1)
		n.S.Finalize(nextSecond(n.S))
		n.keepFinalizing()
		if name != "watched" {
			v.stop()
		}
		op.SyncTo(a1)
		if name != "watched" {
			v.start()
		}
		v.neverSays(3*time.Second, "valid", a1.Message(0), api.CrossSafe)
		if name == "reset afterwards" {
			op.Distort(func(s *chaintest.SyncStatus) { *s = chaintest.SyncStatus{Finalized: s.Finalized} })
			v.neverSays(2*time.Second, "valid", a1.Message(0), api.CrossSafe)
			op.Distort(nil)
			v.neverSays(3*time.Second, "valid", a1.Message(0), api.CrossSafe)
		}

		n.derive(a1)
		op.DeriveAgain()
		v.shows("finalized", a1)
	})
}

// The node derives A1, syncs to A2, and derives A3 on top of it. Nothing shows that A2 has a batch.
func TestDerived_NoBlockIsPostedAboveOneThatItsNodeOnlySyncedTo(t *testing.T) {
	withAndWithout(t, "it derived A1 unseen", func(t *testing.T, derivedA1 bool) {
		n, v, op := withOpNode(t, chainA)
		a1, a2, a3 := nextSecond(n.A), nextSecond(n.A), nextSecond(n.A)
		v.shows("cross-unsafe", a3)
		v.stop()
		if derivedA1 {
			n.derive(a1)
		}
		op.SyncTo(a2)
		n.derive(a3)
		n.keepFinalizing()
		if v.start(); derivedA1 {
			v.shows("finalized", a1)
		}
		v.neverSays(3*time.Second, "valid", a2.Message(0), api.CrossSafe)

		const advice = "have it derive again from below the block"
		waitFor(t, "the status to name the wait", func() bool { return v.diagnosisSays(advice) })
		op.DeriveAgain()
		v.shows("finalized", a3)
		waitFor(t, "the wait to end", func() bool { return !v.diagnosisSays(advice) })
	})
}

// The chain's only batch became final while the validator was down, and the chain posts no more.
func TestDerived_BlocksThatBecameFinalUnwatchedAreFinalizedAtOnce(t *testing.T) {
	n, v, _ := withOpNode(t, chainA)
	a1 := nextSecond(n.A)
	v.shows("cross-unsafe", a1)
	v.stop()
	n.derive(a1)
	n.S.Finalize(grow(n.S, 300)[299]) // The core keeps fewer final blocks.
	n.S.Add()
	v.start().shows("finalized", a1)
}

// A1 has no final batch. In each case one thing that the node says is wrong.
func TestDerived_NoOneFieldFinalizesABlock(t *testing.T) {
	eachCase(t, []string{"current_l1", "safe_l2", "finalized_l2", "required_l1"}, func(t *testing.T, field string) {
		n, v, op := withOpNode(t, chainA)
		a1 := nextSecond(n.A)
		v.shows("cross-unsafe", a1)
		switch field {
		case "current_l1": // It has stalled, and names settlement's head. The batch is dropped.
			batch := n.derive(a1)
			v.shows("cross-safe", a1)
			replace(batch)
			n.keepFinalizing()
		case "safe_l2":
			op.Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = a1, a1 })
			n.keepFinalizing()
		case "finalized_l2":
			op.Distort(func(s *chaintest.SyncStatus) { s.Finalized = a1 })
			n.derive(a1)
		case "required_l1":
			n.S.Finalize(n.derive(a1.Parent))
			op.Distort(func(s *chaintest.SyncStatus) { s.Finalized = a1.Parent })
			n.A.MakeSafe(a1)
		}
		v.neverSays(5*time.Second, "valid", a1.Message(0), api.Finalized)
	})
}

// An earlier release accepted a chain with only tags.
func TestDerived_TagsPostNothingAndTheStatusSaysWhatWould(t *testing.T) {
	n, v := alone(t, func(v *node) { v.follows(v.A).Derived = true })
	a1 := nextSecond(n.A)
	n.derive(a1)
	n.A.Finalize(a1)
	n.keepFinalizing()
	v.neverSays(4*time.Second, "valid", a1.Message(0), api.CrossSafe)
	waitFor(t, "the status to name the wait", func() bool { return v.diagnosisSays("list them in its rollup_nodes") })

	v.stop()
	v.follows(n.A).RollupNodes = []string{n.A.ServeRollupNode(t, n.S).URL}
	v.start().shows("finalized", a1)
}

// A is ten hours behind, and catches up at four times its pace.
func TestDerived_TheStatusSaysThatAChainsHeadsAreOld(t *testing.T) {
	n, v, _ := withOpNode(t, func(n *network) *chain { return n.A }, func(v *node) { v.follows(v.A).BlockTime = 2 * time.Second })
	var caughtUp atomic.Bool
	built := time.Now().Add(-10 * time.Hour)
	n.every(time.Second/2, func() {
		if built = built.Add(2 * time.Second); caughtUp.Load() {
			built = time.Now()
		}
		n.A.Move(n.A.Head().ChildAt(uint64(built.Unix())))
	})
	const cause = "old by the voters' clocks"
	waitFor(t, "the status to name the cause", func() bool { return v.diagnosisSays(cause) })
	caughtUp.Store(true)
	waitFor(t, "the doubt to end", func() bool { return !v.diagnosisSays(cause) })
}

func (v *node) diagnosisSays(words string) bool {
	return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Text, words) })
}

// The node derives A1, and settlement drops its batch. The node comes back by a sync, with its old record, and Belay has
// been down for longer than it remembers settlement's blocks.
func TestDerived_ASyncOverTheRecordOfADroppedBatchFinalizesNothing(t *testing.T) {
	n, v, op := withOpNode(t, chainA)
	a1 := nextSecond(n.A)
	v.shows("cross-unsafe", a1)
	v.stop()
	replace(n.derive(a1))
	op.SyncTo(nextSecond(n.A))
	n.S.Finalize(grow(n.S, 300)[299])
	n.keepFinalizing()
	v.start().neverSays(6*time.Second, "valid", a1.Message(0), api.Finalized)
}

// Belay has been down for longer than it remembers settlement's blocks, so only settlement's nodes can place A1's batch.
func TestDerived_AnOldBatchIsPlacedThoughSettlementIsSlow(t *testing.T) {
	eachCase(t, []string{"far away", "silent about that block"}, func(t *testing.T, name string) {
		n, v, op := withOpNode(t, chainA)
		a1 := nextSecond(n.A)
		v.shows("cross-unsafe", a1)
		v.stop()
		op.Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe, s.Finalized = a1.Parent, a1.Parent, a1.Parent })
		batch, final := n.derive(a1), grow(n.S, 300)[299]
		n.S.Finalize(final)
		n.keepFinalizing()
		v.start()
		waitFor(t, "settlement to be read", func() bool { return v.status().Settlement.Finalized.Number >= final.Number })

		if name == "far away" {
			delay(v.endpoints[n.S], chaintest.Everything, 800*time.Millisecond)
			op.Distort(nil)
		} else {
			v.endpoints[n.S].Hold(chaintest.Calls(fmt.Sprintf(`"%#x"`, batch.Number)))
			op.Distort(nil)
			waitFor(t, "the status to name settlement", func() bool { return v.diagnosisSays("settlement's nodes have yet") })
			if v.diagnosisSays("have it derive again") {
				t.Error("the status blames the rollup node")
			}
			v.endpoints[n.S].Heal()
		}
		v.shows("finalized", a1)
	})
}
