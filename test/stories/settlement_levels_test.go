package stories

import "testing"

func TestSettlement_AConsumerRisesOnlyWithItsSource(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)

	// A posts nothing, which holds back B and not C.
	n.S.Finalize(n.S.Add(post(b1), post(c1)))
	v.says(c1.Message(0), "valid finalized")
	v.says(b1.Message(0), "valid cross-unsafe")

	s2 := n.S.Add(post(a1))
	v.says(b1.Message(0), "valid cross-safe")
	n.S.Finalize(s2)
	v.says(b1.Message(0), "valid finalized")
	v.told()
}

func TestSettlement_PostedBlocksOutrankPublishedOnes(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	posted := a1.Parent.Child(emit("other"))
	n.S.Add(post(posted))
	v.told("settlement-conflict A1: A1' B0")
	v.says(posted.Message(0), "valid cross-safe")
	v.says(a1.Message(0), "invalid rolled-back")

	n.A.Move(posted)
	v.owes(n.A, "nothing")
}

func TestSettlement_AConsumerOfABranchOffBranchFallsThoughTheSourceNeverObeys(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 2)
	v.shows("cross-unsafe", a[1])
	n.S.Add(post(a[0].Parent.Child()))
	v.told("settlement-conflict A1: A1'")

	// Both sources are above the settled head, and the second was never canonical.
	v.shows("invalid", n.B.Add(consume(a[1].Message(0))))
	v.shows("invalid", n.C.Add(consume(n.A.Add(hello).Message(0))))
}

func TestSettlement_PostedBlocksThatNoNodeServesHoldBackOnlyWhatNeedsThem(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Head().Child(hello)
	n.A.Forget(a1)
	b1, c1 := n.B.Add(consume(a1.Message(0))), n.C.Add(hello)
	n.S.Finalize(n.S.Add(post(a1), post(b1), post(c1)))

	v.shows("finalized", c1)
	v.shows("needs receipts A1", a1)
	v.keeps("needs source A1", b1)
	v.withholds(a1.Message(0), forged(a1.Message(0)))
	v.told()
}

func TestSettlement_ThePostedConsumerOfARolledBackBlockIsReplaced(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	n.S.Finalize(n.S.Add(post(b1)))
	v.hasFinalized(n.S.Head())

	replace(a1)
	v.told("rollback A1: A0 B0")
	replacement := n.B.Move(b1.Parent.Child(hello))
	n.S.Finalize(n.S.Add(post(replacement)))
	v.shows("finalized", replacement)
}

func TestSettlement_AReorganizationLowersCrossSafeAndRebuildsNothing(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	s1 := n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", b1)

	n.S.Move(s1.Parent.Child())
	v.told("settlement-reorg S1:")
	v.says(b1.Message(0), "valid cross-unsafe")

	n.S.Add(post(a1), post(b1))
	v.says(b1.Message(0), "valid cross-safe")
	v.told("settlement-reorg S1:")
}
