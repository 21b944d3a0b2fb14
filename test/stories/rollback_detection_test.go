package stories

import (
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestRollbackIsSeenWhateverTheNewHeight(t *testing.T) {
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

func TestRollback_AStaleHeadChangesNothing(t *testing.T) {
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

func TestRollback_AReadThatSpansARollbackJoinsNoTwoBranches(t *testing.T) {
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

func TestRollbackDoesNotWaitForReceipts(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Hold(chaintest.Receipts)
	a3 := n.A.Move(a1.Child().Child(hello))
	v.shows("needs receipts A2", a3.Parent)
	v.meetsFault(n.A, 1)

	n.A.Pause() // Its new branch stays below A3.
	replaceBranch(a1)
	v.told("rollback A1: A0 B0")

	// The receipts come after all, and bring nothing back.
	v.endpoints[n.A].Heal()
	v.says(a3.Message(0), "invalid rolled-back")
	v.keeps("rolled-back", a3)
}

func TestRollbackToARivalWithAnEarlierTimestampIsReported(t *testing.T) {
	n, v := alone(t)
	n.A.Add(hello)
	a2, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	n.A.Move(a2.Parent.ChildAt(a2.Parent.Time - 1))
	v.told("rollback A2: A1 B0")
}

// A1 is gone for good, but no one rival of it lasts.
func TestRollbackIsReportedThoughItsRivalKeepsChanging(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	// The node moves to a new rival after each reply, so that this does not depend on the machine's speed.
	v.endpoints[n.A].Tamper(chaintest.Heads, func(reply string) string { replace(a1); return reply })
	v.shows("invalid", b1)
}
