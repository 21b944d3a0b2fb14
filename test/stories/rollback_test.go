package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestARollbackIsSeenWhateverTheNewHeight(t *testing.T) {
	for name, newBlocks := range map[string]int{"lower": 0, "same": 1, "higher": 3} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			c1 := n.C.Add(hello)
			v.shows("cross-unsafe", a1, b1, c1)

			head := a1.Parent
			for range newBlocks {
				head = head.Child(emit("other"))
			}
			n.A.Move(head)
			v.told("rollback A1: A0 B0")
			v.says(a1.Message(0), "invalid rolled-back")
			v.says(b1.Message(0), "invalid invalid-block")
			v.says(c1.Message(0), "valid cross-unsafe")
		})
	}
}

func TestAStaleHeadChangesNothing(t *testing.T) {
	n := newNetwork(t)
	quick := n.found(1)[0].start()
	slow := n.configure("reader").start()
	a1 := n.A.Add(hello)
	slow.shows("cross-unsafe", a1)

	// The slow validator's question is answered before the rollback, and heard after it.
	slow.endpoints[n.A].Hold(chaintest.Heads)
	slow.meetsFault(n.A, 1)
	other := n.A.Move(a1.Parent.Child(emit("other")))
	quick.shows("cross-unsafe", other)
	slow.endpoints[n.A].Heal()

	slow.hears(n.A)
	slow.keeps("cross-unsafe", other)
	slow.told("rollback A1: A0")
}

func TestAReadThatSpansARollbackJoinsNoTwoBranches(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Head().Child(hello)
	a2 := a1.Child(hello)
	a3 := a2.Child(hello)
	a4 := a3.Child(hello)

	// The chain switches while the validator is walking down from its head.
	v.endpoints[n.A].Hold(chaintest.Calls(a3.Hash.Hex()))
	n.A.Move(a4)
	v.meetsFault(n.A, 1)
	other := a1.Child(emit("other"))
	head := n.A.Move(other.Child().Child())
	v.endpoints[n.A].Heal()

	v.shows("cross-unsafe", a1, other, head)
	v.says(other.Message(0), "valid cross-unsafe")
	v.shows("invalid", n.B.Add(consume(a2.Message(0))))
}

func TestARollbackDoesNotWaitForReceipts(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Hold(chaintest.Receipts)
	a2 := n.A.Add(hello)
	v.meetsFault(n.A, 1)

	replace(a1)
	v.told("rollback A1: A0 B0")

	// The receipts come after all, and bring nothing back.
	v.endpoints[n.A].Heal()
	v.says(a2.Message(0), "invalid rolled-back")
	v.keeps("rolled-back", a2)
}

func TestALateConsumerFallsOnceTheSourceRebuilds(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	n.A.Move(a1.Parent)
	v.told("rollback A1: A0")

	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)
	v.withholds(b1.Message(0))
	n.A.Add()
	v.told("rollback A1: A0", "rollback A1: B0")
}

func TestAWaitingBlockFallsWithItsOtherSource(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	b1 := n.B.Add(consume(a1.Message(0)), consume(n.C.Head().Foresee(0, hello)))
	v.shows("needs source C1", b1)

	replace(a1)
	v.told("rollback A1: A0 B0")
}

func TestAConsumerOfNewBlocksStandsThoughItComesBeforeTheRollback(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)

	v.endpoints[n.A].Hold(chaintest.Heads)
	v.meetsFault(n.A, 1)
	other := n.A.Move(a1.Parent.Child(emit("other")))
	b1 := n.B.Add(consume(other.Message(0)))
	v.keeps("needs source A1", b1)
	v.withholds(other.Message(0))

	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
	v.told("rollback A1: A0")
}

func TestABlockNumberFarBeyondTheHeadDoesNotWaitForEver(t *testing.T) {
	n, v := alone(t)
	far := n.A.Head().Foresee(0, hello)
	far.Identifier.BlockNumber = 1 << 62
	b1 := n.B.Add(consume(far))
	v.keeps("needs source A4611686018427387904", b1)

	// More blocks may share the message's timestamp. Once the source has passed that, none can have it.
	n.A.Add()
	v.keeps("needs source A4611686018427387904", b1)
	n.A.Add()
	v.told("invalid-message B1: B0")
	v.says(far, "invalid no-such-log")
}

func TestAChainCutOffThroughSeveralNoticesGetsItsDeepestRebuild(t *testing.T) {
	n, v := alone(t)
	a1, _ := n.pair()
	a2, b2 := n.pair()
	v.shows("cross-unsafe", b2)

	v.endpoints[n.B].Hold(chaintest.Everything)
	b3 := n.B.Add(hello)
	replace(a2)
	v.told("rollback A2: A1 B1")
	replace(a1)
	v.told("rollback A2: A1 B1", "rollback A1: A0 B0")

	v.endpoints[n.B].Heal()
	v.shows("invalid", b3)
	v.owes(n.B, "B0")

	// Obeying is no rollback.
	v.shows("cross-unsafe", n.B.Move(n.anchors[n.B].Child()))
	v.owes(n.B, "nothing")
	v.told("rollback A2: A1 B1", "rollback A1: A0 B0")
}

func TestOnAReturnToAnOldBranchOnlyNewConsumersStand(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(emit("other"))))

	// The old block returns only under a new one. Until then its log is neither valid nor invalid.
	n.A.Move(a1)
	v.hears(n.A)
	v.withholds(a1.Message(0))
	v.told("rollback A1: A0 B0")
	v.shows("cross-unsafe", n.A.Add(), a1)
	v.says(a1.Message(0), "valid cross-unsafe")
	v.shows("cross-unsafe", n.C.Add(consume(a1.Message(0))))
	v.shows("invalid", b1)
	v.told("rollback A1: A0 B0", "rollback A1': A0")
}

func TestAReappearingLogIsValidAgainButItsConsumerIsNot(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(hello)))
	v.says(a1.Message(0), "valid cross-unsafe")
	v.shows("invalid", b1)
}

func TestANodeThatStaysBelowItsOldHeadHasRolledBack(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2, b2 := n.pair()
	v.shows("cross-unsafe", b2)

	n.A.Move(a1)
	n.A.Forget(a2)
	v.endpoints[n.A].Restart(n.A)
	v.told("rollback A2: A1 B1")
	v.says(a2.Message(0), "invalid rolled-back")
	v.shows("cross-unsafe", b1, n.A.Add(hello))
}

func TestALowerHeadThatNobodySawFallIsOnlyADoubtUntilTheChainBuilds(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()

	n.A.Move(a1.Parent)
	v.start().withholds(a1.Message(0), b1.Message(0))
	v.outlasts(11*time.Second, b1)
	v.explains(api.ProblemInDoubt, "may be a restart")
	n.A.Add()
	v.says(b1.Message(0), "invalid invalid-block")
	v.told("rollback A1: A0 B0")
}

func TestARollbackToARivalWithAnEarlierTimestampIsReported(t *testing.T) {
	n, v := alone(t)
	n.A.Add(hello)
	a2, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	n.A.Move(a2.Parent.ChildAt(a2.Parent.Time - 1))
	v.told("rollback A2: A1 B0")
}

// A1 is gone for good, but no one rival of it lasts.
func TestARollbackIsReportedThoughItsRivalKeepsChanging(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	// The node moves to a new rival after each reply, so that this does not depend on the machine's speed.
	v.endpoints[n.A].Tamper(chaintest.Heads, func(reply string) string { replace(a1); return reply })
	v.shows("invalid", b1)
}
