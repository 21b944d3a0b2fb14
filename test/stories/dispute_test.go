package stories

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// disputes waits until the status says that a chain is disputed, or that it is not.
func (v *node) disputes(c *chain, want bool) {
	v.t.Helper()
	waitFor(v.t, "the status of "+c.Name, func() bool {
		chains := v.status().Chains
		problems := chains[slices.IndexFunc(chains, func(s api.ChainStatus) bool { return s.ChainID == c.ID })].Problems
		return want == slices.ContainsFunc(problems, func(p api.Problem) bool { return p.Kind == api.ProblemDisputed })
	})
}

// B's old block was on its way to settlement when B and A rolled back.
func TestAnInvalidBatchThatWasInFlightDisplacesNothing(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	a1, old := n.pair()
	v.shows("cross-unsafe", old)
	good := n.B.Move(old.Parent.Child(emit("good")))
	v.shows("rolled-back", old)
	replace(a1)
	c1 := n.C.Add(consume(good.Message(0)))
	v.shows("cross-unsafe", c1)
	v.shows("rolled-back", a1)

	n.S.Add(post(old))
	v.shows("invalid", old)
	n.S.Add(post(good), post(c1))
	v.shows("cross-safe", good, c1)
	v.told("rollback B1: B0", "rollback A1: A0")
}

func TestAForgedRivalDisplacesNothing(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	a1, good := n.A.Add(hello), n.B.Add(emit("good"))
	c1 := n.C.Add(consume(good.Message(0)))
	v.shows("cross-unsafe", c1)

	rival := good.Parent.Child(consume(forged(a1.Message(0))))
	n.S.Add(post(rival))
	v.shows("invalid", rival)
	v.says(good.Message(0), "valid cross-unsafe")
	v.says(c1.Message(0), "valid cross-unsafe")
	v.told()
}

// No node shows the rival, so none can confirm that it lacks the log. It once stayed disputed for ever.
func TestARivalThatForgesItsOwnLogDisplacesNothing(t *testing.T) {
	n, v := alone(t)
	good := n.B.Add(emit("good"))
	v.shows("cross-unsafe", good)

	rival := good.Parent.Child(consume(forged(good.Message(0))))
	n.S.Add(post(rival))
	v.shows("invalid", rival)
	v.says(good.Message(0), "valid cross-unsafe")
	v.told()
}

// Each rival is refuted by a block that the other disputes. They once waited for each other for ever.
func TestTwoRivalsThatForgeFromEachOthersHeightDisplaceNothing(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(emit("good"))
	v.shows("cross-unsafe", a1, b1)

	rivalOfA, rivalOfB := a1.Parent.Child(consume(forged(b1.Message(0)))), b1.Parent.Child(consume(forged(a1.Message(0))))
	n.S.Add(post(rivalOfA), post(rivalOfB))
	v.shows("invalid", rivalOfA, rivalOfB)
	v.says(a1.Message(0), "valid cross-unsafe")
	v.says(b1.Message(0), "valid cross-unsafe")
	v.told()
}

// As with a forged rival, but Belay hears of the batch before it hears of the block that B published.
func TestAForgedBatchThatComesFirstDisplacesNothing(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	posted := n.B.Head().Child(consume(forged(a1.Message(0))))
	v.endpoints[n.B].Hold(chaintest.Receipts)
	n.S.Add(post(posted))
	v.shows("needs receipts B1", posted)

	good := n.B.Add(emit("good"))
	c1 := n.C.Add(consume(good.Message(0)))
	v.withholds(good.Message(0))
	v.keeps("needs source B1", c1)
	v.owes(n.B, "nothing")

	v.endpoints[n.B].Heal()
	v.shows("cross-unsafe", good, c1)
	v.told("invalid-message B1: B0")
}

func TestWhatARivalWouldDisplaceIsRetryUntilItCanBeRead(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", b1, c1)

	rival := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.S.Add(post(rival), post(c1))
	v.disputes(n.A, true)
	v.withholds(a1.Message(0), b1.Message(0), rival.Message(0))
	v.says(c1.Message(0), "valid cross-safe")
	if waits := v.status().Chains[1].WaitsFor; waits == nil || waits.ChainID != n.A.ID {
		t.Errorf("B waits for %+v, and not for A", waits)
	}
	v.told()

	v.endpoints[n.A].Heal()
	v.told("settlement-conflict A1: A1' B0")
	v.disputes(n.A, false)
}

func TestAChainIsNotToldToRebuildOnAForgedBlockAboveItsRival(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)
	rival := a1.Parent.Child(emit("other"))
	n.S.Add(post(rival, rival.Child(consume(forged(b1.Message(0))))))
	v.told("settlement-conflict A1: A1'")
}

func TestAPublishedConsumerOfARivalStands(t *testing.T) {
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

func TestRivalsThatConsumeFromEachOtherAreTriedTogether(t *testing.T) {
	n, v := alone(t)
	a0, b0 := n.A.Head(), n.B.Head()
	v.shows("cross-unsafe", n.A.Add(), n.B.Add())

	a1 := a0.Child(hello, consume(b0.Foresee(0, hello)))
	b1 := b0.Child(hello, consume(a1.Message(0)))
	n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", a1, b1)
	v.told("settlement-conflict A1: A1' B1'")
}

func TestAnOrderToRebuildOnASettledHeadIsWithdrawnWithIt(t *testing.T) {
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

// junk returns a batch of made-up blocks on a parent.
func junk(parent *block, count int) chaintest.Log {
	blocks := make([]*block, count)
	for k := range blocks {
		blocks[k] = &block{Chain: parent.Chain, Parent: parent, Block: api.Block{Number: parent.Number + 1, Hash: common.Hash{1, byte(k >> 16), byte(k >> 8), byte(k)}}}
	}
	return post(blocks...)
}

func TestAHugeBatchOfJunkStopsNoChain(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)

	// The junk extends nothing, so A's real batch behind it counts too.
	n.S.Add(junk(a1.Child().Child(), 140_000), post(a1), post(b1))
	v.shows("cross-safe", b1, a1)
	v.told()
}

func TestJunkThatExtendsItsChainStopsNoOther(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	n.S.Add(post(a1), junk(a1, 140_000))
	v.shows("cross-safe", a1)

	b1 := n.B.Add(consume(a1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", a1, b1)
	v.disputes(n.A, true)
}

// Belay never saw the block that B consumed from, and cannot read B again to refute it. C's block was once valid all that time.
func TestNothingIsVouchedForOnABlockThatWaitsForASourceBlockWhichHasCome(t *testing.T) {
	n, v := alone(t)
	unseen := n.A.Head().Child(hello)
	b1 := n.B.Add(consume(unseen.Message(0)))
	c1 := n.C.Add(consume(b1.Message(0)))
	v.says(c1.Message(0), "valid local-unsafe")

	v.endpoints[n.B].Hold(chaintest.Receipts)
	v.shows("cross-unsafe", n.A.Add(emit("another")))
	v.withholds(c1.Message(0))
}

// Settlement may have dropped the batch since it was last heard.
func TestARivalDisplacesNothingWhileSettlementIsUnheard(t *testing.T) {
	n, v := alone(t)
	good := n.B.Add(emit("good"))
	v.shows("cross-unsafe", good)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	dropped := n.S.Add(post(good.Parent.Child(emit("rival"))))
	v.disputes(n.B, true)

	v.endpoints[n.S].Hold(chaintest.Everything)
	n.S.Move(dropped.Parent.Child())
	v.endpoints[n.B].Heal()
	v.withholds(good.Message(0))
	v.endpoints[n.S].Heal()
	v.says(good.Message(0), "valid cross-unsafe")
}
