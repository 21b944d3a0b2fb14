package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
)

// In these stories B1 is posted and invalid, and B has done right to leave it. A1 consumes a real log of B's new branch,
// at B1's timestamp. It is sound, though B1 waits for it.

var rivalHeights = []string{"the log is at the posted block's height", "it is above that"}

// soundConsumer returns such a block of A, and the one of B from which it consumes. Neither is published.
func (n *network) soundConsumer(where string) (a1, rival *block) {
	if rival = n.B.Head().Child(hello); where == rivalHeights[1] {
		rival = rival.ChildAt(rival.Time, hello)
	}
	return n.A.Head().ChildAt(rival.Time, hello, consume(rival.Message(0))), rival
}

// B1 also rests on C1, which is in doubt for long before it proves invalid.
func TestBatch_ATiedBlockRefutesNothingWhileItMayFallWithAnotherSource(t *testing.T) {
	for _, why := range []string{"C drops its block", "C's block is forged"} {
		t.Run(why, func(t *testing.T) {
			eachCase(t, rivalHeights, func(t *testing.T, where string) {
				n, v := alone(t)
				a0, b0 := n.A.Add(hello), n.B.Head()
				a1, rival := n.soundConsumer(where)
				c1 := n.C.Head().ChildAt(a1.Time, hello)
				if why == "C's block is forged" {
					c1 = n.C.Move(c1.Parent.ChildAt(a1.Time, hello, consume(forged(a0.Message(0)))))
				} else {
					v.shows("cross-unsafe", n.C.Move(c1))
				}
				v.stop()
				b1 := b0.ChildAt(a1.Time, consume(c1.Message(0)), consume(a1.Message(0)))
				n.S.Add(post(b1))
				n.A.Move(a1)
				n.ticks(n.B.Move(rival).Chain)
				n.ticks(n.S)
				v.startReading(readFirst[0])
				time.Sleep(time.Second)
				if why == "C drops its block" {
					n.C.Move(c1.Parent.ChildAt(a1.Time))
				}
				time.Sleep(2 * cascadeTime)
				n.ticks(n.A)
				n.ticks(n.C)
				v.shows("invalid", b1)
				v.shows("cross-unsafe", a1, rival)
			})
		})
	}
}

// besideALeftForgery posts A1, and a B1 that names an unbuilt block of A. The validator is stopped.
func besideALeftForgery(t *testing.T, where string) (n *network, v *node, a1, b1 *block) {
	n, v = alone(t)
	v.stop()
	b0 := n.B.Head()
	a1, rival := n.soundConsumer(where)
	b1 = b0.ChildAt(a1.Time, consume(laterThan(a1)))
	n.S.Add(post(a1), post(b1))
	n.ticks(n.B.Move(rival).Chain)
	n.ticks(n.S)
	return n, v, a1, b1
}

func TestBatch_ALeftForgeryRefutesNoBlockWhoseNodeIsOnlyBehind(t *testing.T) {
	eachCase(t, rivalHeights, func(t *testing.T, where string) {
		n, v, a1, b1 := besideALeftForgery(t, where)
		v.startReading(readFirst[0])
		time.Sleep(2 * cascadeTime)
		n.ticks(n.A.Move(a1).Chain)
		v.shows("invalid", b1)
		v.shows("cross-unsafe", a1)
	})
}

// A has left its sound block too, and pauses. Once it builds on, neither of its branches has the log that B1 names.
func TestBatch_ALeftForgeryRefutesNoBlockThatItsChainHasLeftToo(t *testing.T) {
	eachCase(t, rivalHeights, func(t *testing.T, where string) {
		n, v, a1, b1 := besideALeftForgery(t, where)
		n.A.Move(a1.Parent.ChildAt(a1.Time))
		v.startReading(readFirst[0])
		time.Sleep(2 * cascadeTime)
		if v.status().Notice > 0 {
			t.Fatal("the sound A1 was undone")
		}
		n.ticks(n.A)
		v.shows("invalid", b1)
		v.shows("cross-unsafe", a1)
	})
}

// B1's messages have all matched, but it rests on C1, which is forged and waits for A.
func TestBatch_ATiedBlockRefutesNothingWhileItRestsOnAForgeryThatWaitsToo(t *testing.T) {
	eachCase(t, rivalHeights, func(t *testing.T, where string) {
		n, v := alone(t)
		v.stop()
		b0 := n.B.Head()
		a1, rival := n.soundConsumer(where)
		c1 := n.C.Move(n.C.Head().ChildAt(a1.Time, hello, consume(laterThan(a1))))
		b1 := b0.ChildAt(a1.Time, consume(c1.Message(0)), consume(a1.Message(0)))
		n.S.Add(post(c1), post(b1))
		n.A.Move(a1)
		n.ticks(n.B.Move(rival).Chain)
		n.ticks(n.S)
		v.startReading(readFirst[0])
		time.Sleep(2 * cascadeTime)
		n.ticks(n.A)
		v.shows("invalid", c1, b1)
		v.shows("cross-unsafe", a1, rival)
	})
}

// The block that has the log is posted behind the forgery, and B's nodes do not show it.
func TestBatch_AForgeryRefutesNoConsumerOfALaterBatch(t *testing.T) {
	cases := []string{"B is on a third branch", "B is on the forgery"}
	eachCase(t, cases, func(t *testing.T, where string) {
		n, v := alone(t)
		v.stop()
		b0 := n.B.Head()
		a1, standIn := n.soundConsumer(rivalHeights[0])
		shown := b0.ChildAt(a1.Time, consume(laterThan(a1)))
		n.S.Add(post(a1), post(shown), post(standIn))
		if n.A.Move(a1.Parent.ChildAt(a1.Time)); where == cases[0] {
			shown = b0.ChildAt(a1.Time, emit("third"))
		}
		n.ticks(n.B.Move(shown).Chain)
		n.ticks(n.S)
		v.startReading(readFirst[0])
		time.Sleep(2 * cascadeTime)
		if v.status().Notice > 0 {
			t.Fatal("the sound A1 was undone")
		}
		n.ticks(n.A)
		v.shows("cross-safe", a1, standIn)
	})
}

// stayOnTies has both chains post a block and then its sibling, and stay on the first. Each of those names a log of
// the other's sibling, as spoilt by a function. The validator is stopped.
func stayOnTies(t *testing.T, spoil func(message.Message) message.Message) (n *network, v *node, tied, standIns []*block) {
	n, v = alone(t)
	v.stop()
	a0, b0 := n.A.Head(), n.B.Head()
	at := b0.Child().Time
	standInA, standInB := a0.ChildAt(at, hello), b0.ChildAt(at, hello)
	a1, b1 := a0.ChildAt(at, consume(standInB.Message(0))), b0.ChildAt(at, consume(spoil(standInA.Message(0))))
	n.S.Add(post(a1), post(b1), post(standInA), post(standInB))
	n.ticks(n.A.Move(a1).Chain)
	n.ticks(n.B.Move(b1).Chain)
	n.ticks(n.S)
	return n, v, []*block{a1, b1}, []*block{standInA, standInB}
}

// Only the later batches' receipts tell which block is forged.
func TestBatch_OfTwoBlocksThatNameLaterBatchesOnlyTheForgeryFalls(t *testing.T) {
	_, v, tied, standIns := stayOnTies(t, forged)
	v.startReading(readFirst[0]).reachesIn(cascadeTime, "invalid", tied[1])
	v.shows("cross-safe", tied[0], standIns[1])
}

func unspoilt(m message.Message) message.Message { return m }

// Nobody forges, so whichever stands makes the other invalid.
func TestBatch_OneOfTwoBlocksThatConsumeFromLaterBatchesFalls(t *testing.T) {
	if known.Bug(t, "posted-tie", `neither block has fallen`) {
		return
	}
	_, v, _, _ := stayOnTies(t, unspoilt)
	v.startReading(readFirst[0])
	time.Sleep(cascadeTime)
	if v.status().Notice == 0 {
		t.Fatal("neither block has fallen")
	}
}

func TestBatch_TheStatusNamesATieOfLaterBatchesAndAVoidEndsIt(t *testing.T) {
	_, v, tied, standIns := stayOnTies(t, unspoilt)
	v.startReading(readFirst[0])
	time.Sleep(cascadeTime)
	waitFor(t, "the status to name the tie", func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Text, "waits for it in turn") })
	})
	v.voidsAsAdvised(tied[1])
	v.shows("cross-safe", tied[0], standIns[1])
}

// leaveTwoForgeries has each name a block that the other's new branch has at that timestamp, and forge its log.
func (n *network) leaveTwoForgeries() (a1, b1 *block) {
	a0, b0 := n.A.Head(), n.B.Head()
	at := b0.Child().Time
	rivalA, rivalB := a0.ChildAt(at).ChildAt(at, hello), b0.ChildAt(at).ChildAt(at, hello)
	a1, b1 = a0.ChildAt(at, consume(forged(rivalB.Message(0)))), b0.ChildAt(at, consume(forged(rivalA.Message(0))))
	n.S.Add(post(a1), post(b1))
	n.ticks(n.A.Move(rivalA).Chain)
	n.ticks(n.B.Move(rivalB).Chain)
	return a1, b1
}

func TestBatch_TwoLeftForgeriesOfBlocksOfTheNewBranchesFall(t *testing.T) {
	n, v := alone(t)
	v.stop()
	a1, b1 := n.leaveTwoForgeries()
	v.startReading(readFirst[0]).reachesIn(cascadeTime, "invalid", a1, b1)
}

// A peer must read a block that is not agreed.
func TestBatch_TwoLeftForgeriesFallAmongThreeVoters(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	a1, b1 := n.leaveTwoForgeries()
	start(voters...)
	voters[0].shows("invalid", a1, b1)
}

// Nobody forges. Each consumes a real log of the other's new branch, so whichever stands makes the other invalid.
func TestBatch_OneOfTwoLeftBlocksThatConsumeFromTheNewBranchesFalls(t *testing.T) {
	if known.Bug(t, "left-tie", `neither block has fallen`) {
		return
	}
	n, v := alone(t)
	v.stop()
	a0, b0 := n.A.Head(), n.B.Head()
	at := b0.Child().Time
	rivalA, rivalB := a0.ChildAt(at, hello), b0.ChildAt(at, hello)
	n.S.Add(post(a0.ChildAt(at, consume(rivalB.Message(0)))), post(b0.ChildAt(at, consume(rivalA.Message(0)))))
	n.ticks(n.A.Move(rivalA).Chain)
	n.ticks(n.B.Move(rivalB).Chain)
	n.ticks(n.S)
	v.startReading(readFirst[0])
	time.Sleep(cascadeTime)
	if v.status().Notice == 0 {
		t.Fatal("neither block has fallen")
	}
}
