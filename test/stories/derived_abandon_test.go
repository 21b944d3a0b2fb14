package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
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

// Settlement's nodes may have frozen below the block that A2 was derived from.
func TestDerived_AnAbandonCreditsNothingToAFrozenHeadOfSettlement(t *testing.T) {
	n, v, a2, _ := uncredited(t)

	v.abandonsDead(n.A)
	n.S.Finalize(n.S.Head())
	n.keepProducing(n.S, 500*time.Millisecond)
	v.keeps("cross-safe", a2)
	n.S.Finalize(n.S.Head())
	v.shows("finalized", a2)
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
