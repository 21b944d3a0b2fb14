package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestConflict_ABatchIsARollbackWhetherOrNotItCanBeRead(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", b1, c1)

	posted := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.S.Add(post(posted), post(c1))
	v.told("settlement-conflict A1: A1' B0")
	v.withholds(posted.Message(0))
	v.says(c1.Message(0), "valid cross-safe")
	v.shows("cross-unsafe", n.B.Move(b1.Parent.Child(hello)))

	v.endpoints[n.A].Heal()
	v.says(posted.Message(0), "valid cross-safe")
	v.told("settlement-conflict A1: A1' B0")
}

// The chain rewinds while its batch is on its way, and its node drops the block.
func TestConflict_ABatchThatNoNodeServesEndsWithAVoid(t *testing.T) {
	n, v := alone(t)
	dropped := n.A.Head().Child(emit("dropped"))
	n.A.Forget(dropped)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	n.S.Add(post(dropped))
	v.shows("not vouched for", a1, b1)
	v.voidsAsAdvised(dropped)
	a2 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1, a2), post(b1)))
	v.shows("finalized", a2, b1)
}

func TestConflict_APublishedConsumerOfAConflictingBatchStands(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	rival := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.S.Add(post(rival))
	b1 := n.B.Add(consume(rival.Message(0)))
	v.keeps("needs source A1", b1)

	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
	v.told("settlement-conflict A1: A1'")
}

func TestConflict_BatchesThatConsumeFromEachOtherRiseTogether(t *testing.T) {
	n, v := alone(t)
	a0, b0 := n.A.Head(), n.B.Head()
	published := []*block{n.A.Add(), n.B.Add()}
	v.shows("cross-unsafe", published...)

	a1 := a0.Child(hello, consume(b0.Foresee(0, hello)))
	b1 := b0.Child(hello, consume(a1.Message(0)))
	n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", a1, b1)
	v.shows("rolled-back", published...)
	v.owes(n.A, "A1'")
	v.owes(n.B, "B1'")
}

// The batch is read, and settlement drops it, before the chain publishes anything at that height.
func TestConflict_ABatchDisplacesNothingWhileSettlementIsUnheard(t *testing.T) {
	n, v := alone(t)
	dropped := n.B.Head().Child(emit("posted"))
	s1 := n.S.Add(post(dropped))
	v.shows("cross-safe", dropped)

	v.endpoints[n.S].Hold(chaintest.Everything)
	replace(s1)
	good := n.B.Add(emit("good"))
	c1 := n.C.Add(consume(good.Message(0)))
	v.withholds(good.Message(0))
	v.keeps("needs source B1", c1)
	v.told()
	v.endpoints[n.S].Heal()
	v.shows("cross-unsafe", good, c1)
}

func TestConflict_AnOrderToRebuildOnASettledHeadIsWithdrawnWithIt(t *testing.T) {
	n, v := alone(t)
	b1 := n.B.Add(hello)
	s1 := n.S.Add(post(b1))
	v.shows("cross-safe", b1)
	next := replace(b1)
	v.owes(n.B, "B1")

	// B's nodes can say nothing more, so only settlement can withdraw the order.
	v.endpoints[n.B].Hold(chaintest.Everything)
	replace(s1)
	v.owes(n.B, "nothing")

	v.endpoints[n.B].Heal()
	v.shows("cross-unsafe", n.B.Add(hello), next)
}

// Settlement is heard throughout. It finalizes each block as it makes it.
func TestConflict_ASecondBatchUndoesNoSettledBlockWhereFinalityIsQuick(t *testing.T) {
	n, v := alone(t)
	_, b1 := n.pair()
	c1 := n.C.Add(consume(b1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("cross-unsafe", c1)
	v.hasFinalized(n.S.Head())

	// The second batch is final by the time that it is first seen.
	v.kill()
	sibling := b1.Parent.Child(hello)
	n.S.Finalize(n.S.Add(post(sibling)))
	n.B.Move(sibling)
	n.A.KeepFilling(t) // B1 rests on A1.
	v.start().told("settlement-conflict B1': B1")
	n.B.Move(b1)
	v.shows("cross-unsafe", b1, c1)
}

func TestConflict_ABatchThatIsHeardOfLateStillOutranksARollback(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()

	n.S.Add(post(a1))
	replace(a1)
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(2 * time.Second); return reply })
	v.start().told("settlement-conflict A1': A1")
	v.shows("cross-unsafe", b1)
}

func TestConflict_RivalsThatAreFinalizedAsTheyDisplaceBlocksAreTheOnesRemembered(t *testing.T) {
	for name, published := range map[string]int{"fewer than the rivals": 1, "more": 5} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a := grow(n.A, published)
			v.shows("cross-unsafe", a[published-1])
			v.endpoints[n.A].Hold(chaintest.Heads)
			first := a[0].Parent.Child(emit("other"))
			second := first.Child(emit("other"))
			third := second.Child(emit("other"))
			n.S.Finalize(n.S.Add(post(first, second, third)))

			v.says(third.Message(0), "valid finalized")
			v.says(first.Message(0), "valid finalized")
			v.says(a[0].Message(0), "invalid rolled-back")
		})
	}
}

func TestConflict_APostedBlockThatMayBeInvalidProvesNoLogAbsent(t *testing.T) {
	n, v := alone(t)
	posted := n.A.Add(consume(n.B.Head().Foresee(0, hello)))
	n.S.Add(post(posted))
	v.shows("needs source B1", posted)
	waitFor(t, "the batch", func() bool { p := v.status().Chains[0].Posted; return p != nil && *p == posted.Block })

	v.endpoints[n.A].Hold(chaintest.Heads)
	published := n.A.Move(posted.Parent.Child(hello))
	v.withholds(published.Message(0))
	n.B.Add(emit("other"))
	n.B.KeepFilling(t)
	v.endpoints[n.A].Heal()
	v.says(published.Message(0), "valid cross-unsafe")
}

// No notice has named A2, so it is a new block on top of A1.
func TestConflict_WhatAChainBuiltWhileOffBranchCountsOnceTheBatchIsDropped(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	batch := n.S.Add(post(a1.Parent.Child(emit("other"))))
	v.told("settlement-conflict A1: A1'")
	a2 := n.A.Add(hello)
	waitFor(t, "the validator to have had its chance", v.hadItsChance())

	replace(batch)
	v.shows("cross-unsafe", a2, n.B.Add(consume(a2.Message(0))))
}
