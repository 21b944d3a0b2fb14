package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// A node changes branch by way of the common ancestor.
func TestLowHead_TimeOnAnOldBranchDoesNotCountTowardsALowHead(t *testing.T) {
	n, v := alone(t)
	stale := n.A.Add(hello)
	v.shows("cross-unsafe", stale)
	rival := n.A.Move(stale.Parent.Child(emit("other")))
	v.told("rollback A1: A0")
	a2, b1 := n.A.Add(), n.B.Add(consume(rival.Message(0)))
	v.shows("cross-unsafe", b1, a2)
	v.endpoints[n.A].Lag(stale)
	v.outlasts(11*time.Second, b1)
	v.endpoints[n.A].LagFor(500*time.Millisecond, stale.Parent)
	v.outlasts(3*time.Second, b1)
}

func TestLowHead_TimeOnASiblingDoesNotCountTowardsALowHead(t *testing.T) {
	n, v := alone(t)
	b1 := n.B.Add(hello)
	c1 := n.C.Add(consume(b1.Message(0)))
	a1, b2 := n.pair()
	v.shows("cross-unsafe", b2, c1)
	replace(a1)
	v.told("rollback A1: A0 B1")
	v.endpoints[n.B].Lag(b1.Parent.ChildRepeating(b1))
	v.outlasts(11*time.Second, c1)
	n.B.Move(b1)
	v.endpoints[n.B].LagFor(500*time.Millisecond, b1.Parent)
	v.outlasts(3*time.Second, c1)
}

func TestLowHead_ANodeThatStaysBelowItsOldHeadHasRolledBack(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2, b2 := n.pair()
	v.shows("cross-unsafe", b2)

	n.A.Move(a1)
	n.A.Forget(a2)
	v.told("rollback A2: A1 B1")
	v.says(a2.Message(0), "invalid rolled-back")
	v.shows("cross-unsafe", b1, n.A.Add(hello))
}

func TestLowHead_ALowerHeadThatNobodySawFallIsOnlyADoubtUntilTheChainBuilds(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()

	n.A.Move(a1.Parent)
	v.start().withholds(a1.Message(0), b1.Message(0))
	v.outlasts(11*time.Second, b1)
	v.explains(api.ProblemInDoubt, "may be a restart")
	v.explains(api.ProblemNoAgreement, "stay there for 8 s with no break")
	n.A.Add()
	v.says(b1.Message(0), "invalid invalid-block")
	v.told("rollback A1: A0 B0")
}
