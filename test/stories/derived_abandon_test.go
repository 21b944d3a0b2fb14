package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// uncredited begins a story in which A2 is agreed to be safe, by the tag, and its credit waits for settlement's next
// block. B1 consumes from it.
func uncredited(t *testing.T) (n *network, v *node, a2, b1 *block) {
	n, v = alone(t, byTags, func(v *node) { v.follows(v.S).BlockTime = time.Hour })
	a1 := n.A.Add()
	n.derive(a1)
	stop := n.keepProducing(n.S, 500*time.Millisecond)
	v.shows("cross-safe", a1)
	stop()
	v.hears(n.S)

	a2, b1 = n.pair()
	a3 := n.A.Add(consume(forged(a2.Message(0)))) // Its alarm shows that the safe head is agreed.
	v.shows("cross-unsafe", b1)
	v.shows("invalid", a3)
	n.A.MakeSafe(a3)
	v.has(n.A, api.ProblemSafeInvalid)
	return n, v, a2, b1
}

func TestDerived_AForcedAbandonKeepsSafeBlocksThatAreYetToBeCredited(t *testing.T) {
	n, v, a2, b1 := uncredited(t)

	must(t, v.abandonByForce(n.A))
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	n.keepProducing(n.S, 500*time.Millisecond)
	v.shows("cross-safe", a2)
	v.shows("cross-unsafe", b1)
}

func TestDerived_ARivalUnpostsABlockOfAChainThatIsAbandonedByForce(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	n.derive(a1)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	must(t, v.abandonByForce(n.A))

	replace(a1)
	v.shows("rolled-back", a1)
	v.shows("invalid", b1)
}

func TestDerived_ARivalUnpostsABlockOfARetiredChain(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	n.derive(a1)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	must(t, v.retireByForce(n.A))

	replace(a1)
	v.shows("rolled-back", a1)
	v.shows("invalid", b1)
}

func TestDerived_AChainMayReturnFromAnAbandonWithARivalOfACreditedBlock(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1 := n.A.Add(hello)
	n.derive(a1)
	v.shows("cross-safe", a1)
	v.abandonsDead(n.A)

	rival := n.A.Move(a1.Parent.Child(hello, hello))
	n.derive(rival)
	n.keepProducing(n.A, 500*time.Millisecond)
	v.endpoints[n.A].Heal()
	waitFor(t, "the rival to be seen", func() bool { return v.standing(a1) != "cross-safe" })
	v.shows("cross-unsafe", n.B.Add(consume(rival.Message(1))))
}

func TestDerived_AForcedAbandonCallsNoLogInvalidThatHasSinceBecomeSafe(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	must(t, v.abandonByForce(n.A))
	v.shows("rolled-back", a1)
	n.A.MakeSafe(a1)

	// Once a later abandon is old enough to make a log invalid, so is A's.
	v.abandonsDead(n.C)
	v.says(c1.Message(0), "invalid rolled-back")
	if got := v.ask(checkOf(a1.Message(0), api.LocalUnsafe)); !strings.HasPrefix(got, "retry") {
		t.Errorf("the safe block's log gets %s", got)
	}
}

// A's nodes had derived A2 from a block of settlement that was replaced before Belay's nodes had it.
func TestDerived_AnAbandonPostsNothingThatTheNodesHaveTakenBack(t *testing.T) {
	n, v, a2, b1 := uncredited(t)
	n.A.MakeSafe(nil)
	v.has(n.A, api.ProblemNoSafeHead)
	v.keeps("cross-unsafe", a2)

	v.abandonsDead(n.A)
	n.S.Finalize(n.S.Head())
	v.shows("rolled-back", a2)
	v.shows("invalid", b1)
}

// A's nodes may have derived A2 from a block of settlement that Belay never saw, or that its nodes have frozen below.
func TestDerived_AnAbandonNeitherPostsNorUndoesWhatOnlyTheTagHasCalledSafe(t *testing.T) {
	n, v, a2, b1 := uncredited(t)

	v.abandonsDead(n.A)
	n.S.Finalize(n.S.Head())
	n.keepProducing(n.S, 500*time.Millisecond)
	for range 2 { // One chance is to read settlement, and the other to credit the block.
		v.withholds(a2.Message(0))
	}
	v.stop()
	v.start()
	v.withholds(a2.Message(0))
	v.told("invalid-message A3: A2", "abandoned A2:")

	v.voidsAsAdvised(a2)
	v.shows("invalid", b1)
}

// A's nodes derived A1 from a block of settlement that was replaced before Belay saw it. They died before they noticed.
func TestDerived_AnAbandonFinalizesNothingThatOnlyTheTagHasCalledSafe(t *testing.T) {
	n, v := alone(t, byTags)
	a1, b1 := n.pair()
	s1 := n.derive(a1, b1)
	v.shows("cross-safe", b1)

	v.abandonsDead(n.A)
	n.S.Finalize(s1)
	v.neverFinalizes(a1)
	if err := v.retireByForce(n.A); err == nil || !strings.Contains(err.Error(), "finalized or voided") {
		t.Fatalf("A is retired while only its nodes can finalize A1: %v", err)
	}

	v.voidsAsAdvised(a1)
	v.shows("invalid", b1)
	must(t, v.retireByForce(n.A))
}

func TestDerived_AnAbandonedChainsBlocksAreFinalizedIfItsNodesHadNamedWhatTheyRead(t *testing.T) {
	n, v, rollups := derived(t, 1)
	a1, b1 := n.pair()
	s1 := n.derive(a1, b1)
	v.shows("cross-safe", b1)

	rollups[0].Distort(func(s *chaintest.SyncStatus) { *s = chaintest.SyncStatus{} })
	v.abandonsDead(n.A)
	v.neverFinalizes(a1)
	n.S.Finalize(s1)
	v.shows("finalized", a1, b1)
}

// neverFinalizes demands that a block is not finalized once the validator has had its chance.
func (v *node) neverFinalizes(b *block) {
	v.t.Helper()
	waitFor(v.t, "the validator to have had its chance", v.hadItsChance())
	if v.standing(b) == "finalized" {
		v.t.Fatalf("%v is finalized, and may have no final batch", b)
	}
}

func (v *node) retireByForce(c *chain) error {
	request := api.AbandonRequest{ChainID: c.ID, Reason: "for good", Retire: true, Force: true}
	_, err := v.admin.AbandonChain(v.t.Context(), request)
	return err
}

func TestDerived_AForcedAbandonPostsNothingOnTheWordOfFrozenNodes(t *testing.T) {
	n, v := alone(t, byTags, func(v *node) { v.follows(v.A).BlockTime = time.Hour })
	a1 := n.A.Add(hello)
	s1 := n.derive(a1)
	stop := n.keepProducing(n.A, 500*time.Millisecond)
	v.shows("cross-safe", a1)
	stop()
	v.hears(n.A)
	rival := replace(s1)
	v.told("settlement-reorg S1:")

	must(t, v.abandonByForce(n.A))
	n.S.Finalize(rival)
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	n.A.MakeSafe(a1.Parent)
	v.shows("rolled-back", a1)
}
