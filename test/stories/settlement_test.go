package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestAConsumerRisesOnlyWithItsSource(t *testing.T) {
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

func TestPostedBlocksOutrankPublishedOnes(t *testing.T) {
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

func TestAConsumerOfABranchAstrayFallsThoughTheSourceNeverObeys(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 2)
	v.shows("cross-unsafe", a[1])
	n.S.Add(post(a[0].Parent.Child()))
	v.told("settlement-conflict A1: A1'")

	// Both sources are above the settled head, and the second was never canonical.
	v.shows("invalid", n.B.Add(consume(a[1].Message(0))))
	v.shows("invalid", n.C.Add(consume(n.A.Add(hello).Message(0))))
}

func TestPostedBlocksThatNoNodeServesHoldBackOnlyWhatNeedsThem(t *testing.T) {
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

func TestThePostedConsumerOfARolledBackBlockIsReplaced(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	n.S.Finalize(n.S.Add(post(b1)))
	waitFor(t, "the batch", func() bool { return *v.status().Settlement.Finalized == n.S.Head().Block })

	replace(a1)
	v.told("rollback A1: A0 B0")
	replacement := n.B.Move(b1.Parent.Child(hello))
	n.S.Finalize(n.S.Add(post(replacement)))
	v.shows("finalized", replacement)
}

func TestAReorganizationLowersCrossSafeAndRebuildsNothing(t *testing.T) {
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

func TestFinalizedHoldsAfterARestartAgainstANodeThatIsBehind(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 3)
	s1 := n.S.Add(post(a[0]))
	n.S.Finalize(n.S.Add(post(a[1])))
	n.S.Add(post(a[2]))
	v.shows("finalized", a[1])
	v.shows("cross-safe", a[2])

	v.kill()
	v.endpoints[n.S].Lag(s1)
	v.start().hears(n.S)
	v.neverShowsLess(a[1])
	v.shows("finalized", a[1])
	v.withholds(a[1].Message(0), a[2].Message(0)) // A node that is behind may hide a takeover.

	v.endpoints[n.S].Lag(nil)
	v.says(a[1].Message(0), "valid finalized")
	v.says(a[2].Message(0), "valid cross-safe")
	v.told()
}

func TestAContradictionOfFinalityHalts(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	s1 := n.S.Add(post(a1))
	n.S.Finalize(s1)
	v.says(a1.Message(0), "valid finalized")

	n.S.Move(s1.Parent.Child().Child())
	waitFor(t, "a halt", func() bool { return v.status().Halt != nil })
	halt := v.status().Halt
	if halt.Reason != safety.BrokenFinality {
		t.Errorf("the halt's reason is %q", halt.Reason)
	}
	v.says(a1.Message(0), "retry halted")
	v.shows("finalized", a1)

	// A resume does not last while settlement still disagrees.
	_ = v.admin.Resume(t.Context(), api.ResumeRequest{Halt: halt.Number})
	waitFor(t, "another halt", func() bool { again := v.status().Halt; return again != nil && again.Number > halt.Number })
}

func TestAMessageExpiresOneSecondAfterTheWindow(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	m, last := a1.Message(0), a1.Time+expiryWindow
	check := checkOf(m, api.CrossUnsafe)
	for executing, want := range map[api.Executing]string{
		{Timestamp: hexutil.Uint64(a1.Time - 1)}:          "invalid before-source",
		{Timestamp: hexutil.Uint64(last)}:                 "valid cross-unsafe",
		{Timestamp: hexutil.Uint64(last + 1)}:             "invalid expired",
		{Timestamp: hexutil.Uint64(last - 1), Timeout: 2}: "invalid expired",
	} {
		check.Executing = executing
		v.answers(check, want)
	}

	b1 := n.B.Move(n.B.Head().ChildAt(last, consume(m)))
	v.shows("invalid", n.C.Move(n.C.Head().ChildAt(last+1, consume(m))))
	v.shows("cross-unsafe", b1)

	// Expiring after it was consumed does a message's consumer no harm.
	a2 := n.A.Move(a1.ChildAt(last + 2*expiryWindow))
	n.S.Finalize(n.S.Add(post(a1, a2), post(b1)))
	v.shows("finalized", a2, b1)
}

func TestMessagesFromBeforeTheAnchorsAreFinal(t *testing.T) {
	n := newNetwork(t)
	old := grow(n.A, 20)[3].Message(0)
	v := n.configure("validator-0").start()
	v.says(old, "valid finalized")
	v.says(forged(old), "invalid no-such-log")

	b1 := n.B.Add(consume(old))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", b1)
	v.shows("invalid", n.C.Add(consume(forged(old))))
}

func TestAForgeryThatNamesAPrunedBlockDoesNotWaitForEver(t *testing.T) {
	n := newNetwork(t)
	pruned := grow(n.A, 2)
	n.A.Forget(pruned...)
	a3 := n.A.Move(pruned[1].ChildAt(genesisTime+1000, hello))
	a4 := grow(n.A, 2)[0]
	v := n.configure("validator-0").start()

	// A1 cannot be later than A3, but for all that Belay knows they share a timestamp.
	later, asLate := a4.Message(0), a3.Message(0)
	later.Identifier.BlockNumber, asLate.Identifier.BlockNumber = 1, 1
	v.shows("invalid", n.B.Add(consume(later)))
	v.withholds(pruned[0].Message(0), asLate)
}

func TestCatchingUpAfterALongAbsence(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.stop()

	// More of everything than one record holds, after a rollback that nobody saw.
	n.A.Move(a1.Parent.Child(emit("other")))
	n.B.Move(b1.Parent)
	n.S.Add(post(n.A.Head()))
	var a []*block
	for range 300 {
		a = append(a, grow(n.A, 7)...)
		n.S.Add(post(a[len(a)-7:]...))
	}
	consumer := n.B.Add(consume(a[0].Message(0)), consume(a[len(a)-1].Message(0)))
	n.S.Finalize(n.S.Add(post(consumer)))

	v.start()
	for k := 0; k < len(a); k += 100 {
		waitFor(t, "progress", func() bool { return v.status().Chains[0].Heads.Finalized.Number >= a[k].Number })
	}
	v.shows("finalized", consumer)
	v.says(a[1000].Message(0), "valid finalized")
}

func TestSettlementBlocksTooLargeForOneRecordGoInSeveral(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	a1 := n.A.Add(hello)
	stray := a1.Parent.Child().Child()
	junk := func(blocks int) chaintest.Log { return post(slices.Repeat([]*block{stray}, blocks)...) }

	// The second is nearly the largest that a record can hold.
	n.S.Move(n.S.Head().Child(junk(16_000)).Child(junk(120_000), post(a1)))
	for _, v := range voters {
		v.shows("cross-safe", a1)
	}
}

func TestOneValidatorsLaggingSettlementNodeIsNoReorganization(t *testing.T) {
	n := newNetwork(t)
	voter, lagging := n.found(1)[0].start(), n.configure("reader")
	a1 := n.A.Add(hello)
	lagging.endpoints[n.S].Lag(n.S.Head())
	n.S.Add(post(a1))
	voter.says(a1.Message(0), "valid cross-safe")

	lagging.start().hears(n.S)
	n.S.Add()
	lagging.withholds(a1.Message(0))
	voter.told()

	// A node that comes down shows no reorganization either, however long it stays. Only a rival does.
	voter.endpoints[n.S].Lag(n.anchors[n.S])
	time.Sleep(dipLasts)
	voter.withholds(a1.Message(0))
	voter.told()
	voter.endpoints[n.S].Lag(n.anchors[n.S].Child())
	voter.told("settlement-reorg S1:")
}
