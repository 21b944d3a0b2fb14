package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// A goes back from A2 to A1 by way of a sibling of A1. It owes no rebuild.
func TestRollback_ARewindByWayOfASiblingSparesItsTarget(t *testing.T) {
	if known.Bug(t, "rewind-by-a-sibling", `sound B1 is invalid`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0")
	a1, b1 := n.startWithPair(v)
	n.ticks(n.S)
	c1 := n.C.Add(consume(n.A.Add(hello).Message(0)))
	v.shows("cross-unsafe", c1)
	n.A.Move(a1.Parent.ChildAt(a1.Time, hello))
	v.outlasts(10*time.Second, b1)
	n.A.Move(a1)
	n.A.Add()
	v.outlasts(3*time.Second, b1)
	v.told("rollback A2: A1 C0")
}
