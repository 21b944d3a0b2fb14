package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// Nobody forges. While the validator is down, B drops the block from which A1 has consumed. Its rival consumes from A1,
// and is posted. The dropped block's batch comes after that, so the rival counts only if it is sound.
func TestBatch_ARivalThatRestsOnItsSiblingsConsumerRefutesIt(t *testing.T) {
	n, v := alone(t)
	v.stop()
	dropped := n.B.Add(hello)
	a1 := n.A.Move(n.A.Head().ChildAt(dropped.Time, hello, consume(dropped.Message(0))))
	rival := n.B.Move(dropped.Parent.ChildAt(dropped.Time, consume(a1.Message(0))))
	n.S.Add(post(rival), post(dropped))
	v.start().reachesIn(cascadeTime, "invalid", a1, rival)
}

// laterThan returns a message that names a block five above another, with the same timestamp.
func laterThan(b *block) message.Message {
	m := forged(b.Message(0))
	m.Identifier.BlockNumber += 5
	return m
}

// The block that A1 names could come only if A went back to A1, and A is sent back only to a sound block.
func TestBatch_ALeftBlockThatNamesALaterOneOfItsOwnChainFalls(t *testing.T) {
	n, v := alone(t)
	v.stop()
	rival := n.A.Head().Child(hello)
	a1 := rival.Parent.ChildAt(rival.Time, consume(laterThan(rival)))
	n.S.Add(post(a1))
	n.A.Move(rival)
	n.ticks(n.A)
	v.start().reachesIn(cascadeTime, "invalid", a1)
	v.shows("cross-unsafe", rival)
}

// Likewise for B, whose block rests on A1.
func TestBatch_ALeftBlockThatNamesALaterOneOfItsLeftConsumerFalls(t *testing.T) {
	eachCase(t, readFirst, func(t *testing.T, first string) {
		n, v := alone(t)
		v.stop()
		rivalB := n.B.Head().Child(hello)
		rivalA := n.A.Head().ChildAt(rivalB.Time)
		a1 := rivalA.Parent.ChildAt(rivalB.Time, hello, consume(laterThan(rivalB)))
		b1 := rivalB.Parent.ChildAt(rivalB.Time, consume(a1.Message(0)))
		n.S.Add(post(a1), post(b1))
		n.ticks(n.A.Move(rivalA).Chain)
		n.ticks(n.B.Move(rivalB).Chain)
		v.startReading(first).reachesIn(cascadeTime, "invalid", a1, b1)
	})
}

// A chain whose rival is agreed before its batch is told to go back. Otherwise it is told nothing.
var readFirst = []string{"the batches are read first", "the rivals are read first"}

func (v *node) startReading(first string) *node {
	later := []*chain{v.S}
	if first == readFirst[0] {
		later = []*chain{v.A, v.B}
	}
	for _, c := range later {
		v.endpoints[c].Hold(chaintest.Heads)
	}
	v.start()
	time.Sleep(time.Second)
	for _, c := range later {
		v.endpoints[c].Heal()
	}
	return v
}

// Each names an unbuilt block of the other's chain.
func TestBatch_TwoLeftBlocksThatNameLaterOnesOfEachOtherFall(t *testing.T) {
	eachCase(t, readFirst, func(t *testing.T, first string) {
		n, v := alone(t)
		v.stop()
		rivalB := n.B.Head().Child(hello)
		rivalA := n.A.Head().ChildAt(rivalB.Time, hello)
		a1 := rivalA.Parent.ChildAt(rivalB.Time, consume(laterThan(rivalB)))
		b1 := rivalB.Parent.ChildAt(rivalB.Time, consume(laterThan(rivalA)))
		n.S.Add(post(a1), post(b1))
		n.ticks(n.A.Move(rivalA).Chain)
		n.ticks(n.B.Move(rivalB).Chain)
		v.startReading(first).reachesIn(cascadeTime, "invalid", a1, b1)
		v.shows("cross-unsafe", rivalA, rivalB)
	})
}

// Nobody forges: A1 names B2, which is built on B1 at the same timestamp, and whose log has its place in their order.
// B's node strays from B1 before that, but not so as to prove anything.
func TestBatch_ALeftBlocksTieRefutesNothingUntilItIsProven(t *testing.T) {
	cases := []string{"the node freezes on the rival", "the rival has no child", "settlement stands still"}
	eachCase(t, cases, func(t *testing.T, fault string) {
		n, v := alone(t)
		v.stop()
		rival := n.B.Head().Child()
		draft := n.A.Head().ChildAt(rival.Time, hello)
		b1 := rival.Parent.ChildAt(rival.Time, consume(draft.Message(0)))
		b2 := b1.ChildAt(rival.Time, hello)
		a1 := n.A.Move(draft.Parent.ChildAt(rival.Time, hello, consume(b2.Message(0))))
		n.S.Add(post(a1), post(b1))
		n.ticks(n.A)
		switch n.B.Move(rival); fault {
		case cases[0]:
			n.B.Move(rival.ChildAt(rival.Time + 1))
			n.ticks(n.S)
		case cases[1]:
			n.ticks(n.S)
		case cases[2]:
			v.endpoints[n.S].Lag(n.S.Head())
			n.ticks(n.B)
		}
		v.startReading(readFirst[0])
		time.Sleep(2 * cascadeTime)
		v.endpoints[n.B].Lag(b2)
		n.B.Move(b2)
		time.Sleep(time.Second)
		v.endpoints[n.S].Lag(nil)
		v.endpoints[n.B].Lag(nil)
		n.B.Add()
		v.shows("cross-unsafe", a1, b1, b2)
	})
}
