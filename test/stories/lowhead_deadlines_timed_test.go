//go:build timed

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A drops A2, and 5 s later A1 too. The replicas keep both. The voter then restarts.
func TestLowHead_NoCheckIsValidAfterARestartThoughALowHeadHasFallenFurther(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	a2, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	rewind(nodes, a2, a1)
	cause := time.Now()
	time.Sleep(5 * time.Second)
	n.A.Move(a1.Parent)
	time.Sleep(1500 * time.Millisecond)
	v.kill()
	v.start().isNotValidBy(cause, b1)
}

// A drops A1, and builds nothing. Its sequencer's node is healthy, and 700 ms away.
func TestLowHeadOfADistantNode(t *testing.T) {
	if known.Bug(t, "C-distant-low-head", `LATE: 10 s after the rollback, B1 is (not vouched for|cross-unsafe)`) {
		return
	}
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	delay(nodes[0], chaintest.Everything, 700*time.Millisecond)
	time.Sleep(2 * time.Second)
	rewind(nodes, a1, a1.Parent)
	v.isInvalidBy(time.Now(), b1)
}

// A drops A1 to A3 for one block, which no replica gets, and builds no more. So its node stays below a head that it had shown.
func TestLowHeadOnAnotherBranch(t *testing.T) {
	n, v, nodes := replicated(t, settlesInSlots(time.Second))
	a1 := grow(n.A, 2)[0]
	a3, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	rewind(nodes, a3, a1.Parent.Child())
	v.isInvalidBy(time.Now(), b1)
}

// A goes back to a lower block that it had left, and builds nothing. Its only node shows that.
func TestLowHeadOnAnOldBranch(t *testing.T) {
	if known.Bug(t, "C-old-branch", `LATE: 10 s after the rollback, B1 is not vouched for`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = chainPace
	v.start().hears(n.A)
	old := n.A.Add(emit("old"))
	v.shows("cross-unsafe", old)
	replace(old)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	n.A.Move(old)
	v.isInvalidBy(time.Now(), b1)
}

// Some voter watches the low head at every moment, but none for all of its 8 s.

func TestLowHeadIsWatchedInTurn(t *testing.T) {
	p := newPaced(t, 3).run()
	a, b := p.source()
	first, others := p.validators[0], p.validators[1:]
	cut(p.A, others...)
	time.Sleep(time.Second)
	cause := p.rewinds(a)
	time.Sleep(6 * time.Second)
	for _, v := range others {
		v.endpoints[p.A].Heal()
	}
	time.Sleep(500 * time.Millisecond)
	cut(p.A, first)
	first.invalidatesInTime(b, cause)
}

func TestLowHeadDuringARollingRestart(t *testing.T) {
	p := newPaced(t, 3).run()
	a, b := p.source()
	cause := p.rewinds(a)
	time.Sleep(3 * time.Second)
	for _, v := range p.validators {
		v.kill()
		v.start()
		time.Sleep(500 * time.Millisecond)
	}
	p.validators[0].invalidatesInTime(b, cause)
}

// Both replicas have crashed, and settlement's node is paused. The sequencer's node stays low for over 8 s, which is a
// rollback even if no other node is healthy. It builds a rival while that waits for settlement.
func TestLowHeadEndsInARivalThatNoReplicaShows(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	dead(nodes[1])
	dead(nodes[2])
	cut(n.S, v)
	time.Sleep(2 * time.Second)
	n.A.Move(a1.Parent)
	time.Sleep(8700 * time.Millisecond)
	replace(a1)
	defer n.keepProducing(n.A, chainPace)()
	v.waitsForSettlement(b1)
	v.endpoints[n.S].Heal()
	v.invalidatesInTime(b1, time.Now())
}

// They are more than a reading times.
func TestLowHead_AHeadSinksInManySteps(t *testing.T) {
	n, v := alone(t, settlesInSlots(time.Second))
	a := grow(n.A, 30)
	b1 := n.B.Add(consume(a[1].Message(0)))
	v.shows("cross-unsafe", b1, a[29])
	v.hears(n.A)
	for k := 28; k >= 0; k-- {
		n.A.Move(a[k])
		time.Sleep(150 * time.Millisecond)
	}
	v.within(cascadeBound, "invalid", b1)
}
