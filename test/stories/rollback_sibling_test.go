package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// A goes back from A2 to A1 by way of a sibling of A1. It owes no rebuild.
func TestRollback_ARewindByWayOfASiblingSparesItsTarget(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	a1, b1 := n.startWithPair(v)
	n.ticks(n.S)
	c1 := n.C.Add(consume(n.A.Add(hello).Message(0)))
	v.shows("cross-unsafe", c1)
	n.A.Pause()
	n.A.Move(a1.Parent.ChildAt(a1.Time, hello))
	v.outlasts(10*time.Second, b1)
	n.A.Move(a1)
	n.A.Resume()
	n.A.Add()
	v.outlasts(3*time.Second, b1)
	v.told("rollback A2: A1 C0")
}

// B1 is posted, and consumes from A1. A rewinds, and its replicas keep A1. B at once replaces B1, and C consumes that.
func TestRollback_APostedBlockProvesNothingOnceItsSourcesSequencerHasLeft(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	v.keeps("cross-unsafe", b1)
	rewind(nodes, a1, a1.Parent)
	v.hears(n.A)
	rebuilt := n.B.Move(b1.Parent.ChildAt(b1.Time, hello))
	c1 := n.C.Add(consume(rebuilt.Message(0)))
	v.neverSays(5*time.Second, "invalid", rebuilt.Message(0), api.LocalUnsafe)
	v.shows("cross-unsafe", c1)
}

// While the validator is down, A builds A2, and then sets out for A1 by way of a sibling.
func TestRollback_ASiblingThatCameUnwatchedIsOnlyADoubt(t *testing.T) {
	withAndWithout(t, "the chain goes back", func(t *testing.T, goesBack bool) {
		n, v := alone(t)
		a1 := addNow(n.A, hello)
		b1 := n.B.Add(consume(a1.Message(0)))
		v.shows("cross-unsafe", b1)
		v.stop()
		n.A.Pause()
		n.A.Add()
		n.A.Move(a1.Parent.ChildAt(a1.Time))
		v.start().outlasts(3*time.Second, b1)
		n.A.Resume()
		if !goesBack {
			n.A.Add()
			v.told("rollback A1: A0 B0")
			return
		}
		v.shows("cross-unsafe", n.A.Move(a1.Child()), b1)
		v.told()
	})
}
