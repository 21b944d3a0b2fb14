package stories

import "testing"

func TestDigest_BlocksMayShareATimestamp(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	a2 := n.A.Move(a1.ChildAt(a1.Time, emit("same second"), consume(a1.Message(0))))
	v.says(a2.Message(0), "valid cross-unsafe")
	v.shows("cross-unsafe", n.A.Add(hello), n.B.Add(consume(a2.Message(0))))
	v.told()
}

func TestDigest_ARollbackToBlocksThatShareATimestampIsReported(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	other := a1.Parent.Child(emit("other"))
	v.shows("cross-unsafe", n.A.Move(other.ChildAt(other.Time)))
	v.told("rollback A1: A0 B0")
}

// A1 needs B1, which needs A2, which comes after A1.
func TestDigest_ACircleThroughTwoBlocksOfOneChain(t *testing.T) {
	n, v := alone(t, countSeconds)
	ofA2 := n.A.Head().Foresee(0, hello)
	ofA2.Identifier.BlockNumber++
	b1 := n.B.Head().Child(consume(ofA2), hello)
	a1 := n.A.Head().Child(consume(b1.Message(1)))
	n.A.Move(a1.ChildAt(a1.Time, hello))
	n.B.Move(b1)
	v.told("cycle A1: A0 B0")
}
