package stories

import (
	"testing"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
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
	if known.Bug(t, "left-tie", `after 10s, A1.* is "needs source B\d+"`) {
		return
	}
	n, v := alone(t)
	v.stop()
	rivalB := n.B.Head().Child(hello)
	rivalA := n.A.Head().ChildAt(rivalB.Time)
	a1 := rivalA.Parent.ChildAt(rivalB.Time, hello, consume(laterThan(rivalB)))
	b1 := rivalB.Parent.ChildAt(rivalB.Time, consume(a1.Message(0)))
	n.S.Add(post(a1), post(b1))
	n.ticks(n.A.Move(rivalA).Chain)
	n.ticks(n.B.Move(rivalB).Chain)
	v.start().reachesIn(cascadeTime, "invalid", a1, b1)
}
