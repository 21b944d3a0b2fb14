package chaintest

import (
	"fmt"
	"reflect"
	"testing"
)

func live(mode Mode) *Chain {
	c := New("A", 1, 1)
	c.SetMode(mode)
	return c
}

// branch names the chain's blocks, from its genesis up.
func branch(c *Chain) (names string) {
	for b := c.Head(); b != nil; b = b.Parent {
		names = fmt.Sprint(b, " ", names)
	}
	return names
}

func TestABlockAndItsFillersAreTreatedAsOne(t *testing.T) {
	c := live(LiveRollup)
	a1 := c.Add()
	c.Fill()
	c.Fill()
	a2 := c.Move(a1.Child())
	if got := branch(c); got != "A0 A1 A1+ A1+ A2 " || a2.Number != 4 || c.WithoutFillers(4) != 2 {
		t.Errorf("the branch is %s, and A2 has the number %d", got, a2.Number)
	}
	if batch := Post(a2); !reflect.DeepEqual(batch, Post(a2.Parent.Parent, a2.Parent, a2)) {
		t.Error("A2's batch lacks the fillers under it")
	}
	if c.Move(a1); c.Head() != a2.Parent {
		t.Errorf("a rewind to A1 left %s", branch(c))
	}
}

func TestARivalHasItsSiblingsTimestampAndAChild(t *testing.T) {
	c := live(LiveRollup)
	foreseen := c.Head().Foresee(0, Emit("hello"))
	a1 := c.Add(Emit("hello"))
	rival := c.Move(a1.Parent.Child(Emit("hello")))
	if got := branch(c); got != "A0 A1' A1'+ " || a1.Message(0) != foreseen || rival.Message(0) != foreseen {
		t.Errorf("the branch is %s, and the timestamps are %d and %d", got, a1.Time, rival.Time)
	}
	if behind := int64(now() - c.Head().Time); behind < 0 || behind > 60 {
		t.Errorf("the filler is %d s behind the clock", behind)
	}
}

func TestNoFillerTakesThePlaceOfATestsBlock(t *testing.T) {
	for name, prepare := range map[string]func(a1 *Block){
		"a low head":           func(a1 *Block) { a1.Chain.Add(); a1.Chain.Move(a1) },
		"an unpublished child": func(a1 *Block) { a1.Child() },
		"a foreseen child":     func(a1 *Block) { a1.Foresee(0, Emit("hello")) },
		"an announced block":   func(a1 *Block) { a1.End() },
		"a pause":              func(a1 *Block) { a1.Chain.Pause() },
	} {
		c := live(LiveRollup)
		a1 := c.Add()
		prepare(a1)
		if c.Fill(); c.Head() != a1 {
			t.Errorf("after %s, the branch is %s", name, branch(c))
		}
	}
}

func TestABurstDoesNotRunAheadOfTheClock(t *testing.T) {
	for _, mode := range []Mode{LiveRollup, CountingRollup, LiveSettlement} {
		c := live(mode)
		c.Fill()
		for range 100 {
			c.Add()
		}
		if c.Head().Time > now() {
			t.Errorf("in mode %d, the head is %d s ahead", mode, c.Head().Time-now())
		}
	}
}
