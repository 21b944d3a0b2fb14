package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A never drops A1. Its sequencer's node only comes back a block lower. A1 is posted 5 s later, and those receipts take 7 s.
func TestLowHead_NoFalseNoticeOfALowHeadWhileItsBatchIsUnread(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add(post(a1), post(b1))
	v.outlasts(7*time.Second, b1)
	v.endpoints[n.S].Heal()
	v.shows("cross-safe", b1)
}

// The replies are those of the next story. The batch is a true rival, so the node is below the settled head, and shows no rollback.
func TestLowHeadUnderATrueRivalsBatchIsReportedAsAConflict(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	rival := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Tamper(chaintest.Calls(rival.Hash.Hex()), notFound)
	v.endpoints[n.A].Lag(a1.Parent)
	n.S.Add(post(rival))
	v.outlasts(12*time.Second, b1)
	v.withholds(a1.Message(0), b1.Message(0))
	v.endpoints[n.A].Heal()
	v.endpoints[n.A].Lag(nil)
	v.told("settlement-conflict A1: A1' B0")
}

// The batch is misnumbered, and A has indeed dropped A1. Only the header tells this story from the last.
func TestLowHeadUnderAMisnumberedBatchIsReportedThoughNoNodeServesItsHeader(t *testing.T) {
	if known.Bug(t, "C-dead-rival", `LATE: B1 has not fallen`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	e, a2 := v.endpoints[n.A], a1.Child()
	e.Tamper(chaintest.Calls(a2.Hash.Hex()), notFound)
	n.A.Move(a1.Parent)
	n.S.Add(misnumbered(a1.Parent, a2))
	time.Sleep(10 * time.Second)
	late := v.standing(b1) != "invalid"
	if late {
		v.withholds(a1.Message(0), b1.Message(0))
	}
	e.Heal()
	v.told("rollback A1: A0 B0")
	if late {
		t.Error("LATE: B1 has not fallen until the header was served")
	}
}
