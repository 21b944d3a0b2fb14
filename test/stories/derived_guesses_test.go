package stories

import (
	"context"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestDerived_ARivalOfAFinalizedBlockHaltsThoughItsChainIsForcedOut(t *testing.T) {
	eachCase(t, []string{"control", "abandoned", "retired"}, func(t *testing.T, how string) {
		n, v, _ := derived(t, 1)
		a1 := n.A.Add(hello)
		n.derive(a1)
		n.keepFinalizing()
		v.shows("finalized", a1)
		switch how {
		case "abandoned":
			_ = v.abandonByForce(n.A) // A refusal is no wrong answer.
		case "retired":
			must(t, v.retireByForce(n.A))
		}

		replace(a1)
		inTime(t, "A has left a finalized block", func() (string, bool) { return "there is no halt", v.status().Halt != nil })
	})
}

// After an execution-layer sync, op-node labels the sequencer's tip safe and finalized, and has derived none of it.
func TestDerived_AnExecutionLayerSyncPostsNothing(t *testing.T) {
	withAndWithout(t, "it syncs", func(t *testing.T, syncs bool) {
		n, v, op := withOpNode(t, chainA)
		n.keepFinalizing()
		unposted := addNow(n.A, hello) // As on a real network, it is newer than all that settlement has finalized.
		v.shows("cross-unsafe", unposted)
		op.Distort(func(s *chaintest.SyncStatus) { *s = chaintest.SyncStatus{HeadL1: s.HeadL1} })
		time.Sleep(2 * time.Second)
		if syncs {
			op.SyncTo(unposted)
			n.A.Finalize(unposted)
		}
		op.Distort(nil)
		v.neverSays(10*time.Second, "valid", unposted.Message(0), api.CrossSafe)
	})
}

// A drops a posted block, announces that, and waits for the reply before it builds.
func TestDerived_AnAnnouncementOfAPostedBlockIsAnswered(t *testing.T) {
	n, v, _ := withOpNode(t, chainA)
	a1, sequencer := n.A.Add(hello), v.sequencerOf(n.A)
	n.derive(a1)
	n.ticks(n.S)
	v.shows("cross-safe", a1)
	v.endpoints[n.A].Lag(a1.Parent)
	n.A.MakeSafe(a1.Parent)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reply, err := sequencer.Announce(ctx, n.A.ID, client.Rewind{First: a1.Block, Last: a1.End()})
	if err != nil {
		t.Fatalf("no outcome in 20 s: %v", err)
	} else if reply.Outcome != api.OutcomePosted {
		t.Errorf("the outcome is %v", reply.Outcome)
	}
}

// The rollup node's head_l1 stands still, while it goes on deriving.
func TestDerived_AStaleHeadOfSettlementStopsNoCredit(t *testing.T) {
	n, v, op := withOpNode(t, chainA, settlesEvery(time.Second))
	stuck := n.S.Add()
	op.Distort(func(s *chaintest.SyncStatus) { s.HeadL1 = stuck })
	n.keepFinalizing()
	time.Sleep(5 * time.Second)
	a1 := n.A.Add(hello)
	n.derive(a1)
	inTime(t, "A1 is safe", func() (string, bool) { return "A1 is " + v.standing(a1), v.standing(a1) == "finalized" })
}

// Settlement replaces an empty block. A's node is then reset below a safe block for a while.
func TestDerived_AResetUndoesNoSafeBlockAfterAReorganization(t *testing.T) {
	n, v, op := withOpNode(t, chainA)
	a1, b1 := n.pair()
	v.keeps("cross-unsafe", b1)
	before := n.S.Head()
	op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = before }) // So A1 is safe, and not credited.
	n.derive(a1)
	empty := n.S.Add()
	v.keeps("cross-unsafe", b1)
	replace(empty)
	n.ticks(n.S)
	waitFor(t, "the reorganization", v.hadItsChance())

	op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1, s.LocalSafe, s.Safe = before, a1.Parent, a1.Parent })
	v.endpoints[n.A].Lag(a1.Parent)
	v.outlasts(dipLasts+5*time.Second, b1)
	v.endpoints[n.A].Lag(nil)
	v.shows("cross-unsafe", b1)
}

// Settlement is quick, and the rollup node gets each block two blocks before the validator's node does.
func TestDerived_ARollupNodeThatIsAlwaysAheadOfSettlementsNodeCounts(t *testing.T) {
	n, v, _ := withOpNode(t, chainA)
	v.endpoints[n.S].Lag(n.S.Head())
	grow(n.S, 2)
	n.every(time.Second/4, func() { v.endpoints[n.S].Lag(n.S.Add().Parent.Parent) })
	safe := n.A.Add(hello)
	n.A.MakeSafe(safe)
	a2, b1 := n.pair()
	inTime(t, "A1 is safe", func() (string, bool) { return "A1 is " + v.standing(safe), v.standing(safe) == "cross-safe" })
	v.shows("cross-unsafe", b1)
	v.announces(a2, a2)
	v.fallsSoon(b1)
}

// B1's log reappears on A, and goes again unheard. B had left B1, and derivation now takes it back there.
func TestDerived_NoBlockThatReturnsAsSafeStandsByALogThatHasGoneAgain(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	again := n.A.Move(a1.Parent.Child(hello))
	v.told("rollback A1: A0 B0")
	v.keeps("cross-unsafe", again, replace(b1))

	refusesAll(v.endpoints[n.A])
	replace(again)
	time.Sleep(verdict.MaxLag)
	n.derive(n.B.Move(b1))
	v.neverSays(6*time.Second, "valid", b1.Message(0), api.LocalUnsafe)
}

// While A is unheard, it replaces its safe block, and then builds that block again. Its nodes would show just the same
// after a reset.
func TestDerived_ABlockThatHasCeasedToBeSafeUnseenIsNotCrossSafe(t *testing.T) {
	withAndWithout(t, "the rollup node stays down", func(t *testing.T, staysDown bool) {
		n, v, op := withOpNode(t, chainA)
		a1, b1 := n.pair()
		n.S.Add(post(b1))
		n.derive(a1)
		v.shows("cross-safe", a1, b1)

		refusesAll(v.endpoints[n.A])
		refusesAll(op.Endpoint)
		n.A.MakeSafe(a1.Parent)
		time.Sleep(3 * verdict.MaxLag)
		if v.endpoints[n.A].Heal(); !staysDown {
			op.Heal()
		}
		v.hears(n.A)
		v.neverSays(2*time.Second, "valid", b1.Message(0), api.CrossSafe)

		op.Heal()
		n.derive(a1)
		v.shows("cross-safe", a1, b1)
		v.told()
	})
}

// Settlement's head has the batch of A1. A's node has lost that block, and its rollup node is still reading the head.
func TestDerived_NoBlockFallsWhileItsRollupNodeReadsItsBatch(t *testing.T) {
	eachCase(t, []string{"low-head", "announcement"}, func(t *testing.T, name string) {
		n, v, _ := withOpNode(t, chainA, settlesEvery(time.Minute))
		v.seesMove(n.S)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		n.S.Add()
		v.endpoints[n.A].Lag(a1.Parent)
		if name == "announcement" {
			v.announces(a1, a1)
		}
		v.outlasts(dipLasts+3*time.Second, b1)

		v.endpoints[n.A].Lag(nil)
		n.A.MakeSafe(a1)
		v.shows("cross-safe", a1)
		v.told()
	})
}
