//go:build timed

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// sendsBackInTime allows the wait for settlement's next block.
func (v *node) sendsBackInTime(to *block, cause time.Time) {
	v.t.Helper()
	due(v.t, fmt.Sprint("the chain is sent back to ", to), cause, cascadeBound+v.follows(v.S).BlockTime, func() bool {
		gate, err := v.client.Gate(v.t.Context(), to.Chain.ID)
		return err == nil && gate.Rebuild != nil && gate.Rebuild.RebuildOn == to.Block
	})
}

func TestConflict_SplitHearingAndAChainOffItsPostedBlock(t *testing.T) {
	p := newPaced(t, 3).run()
	a := p.posted()
	p.split()
	p.validators[0].sendsBackInTime(a, p.rebuilds(a))
}

// A restart must not begin a wait again. Every voter is down for a moment, just before settlement's next block.
func TestConflict_ARestartWhileAChainIsOffItsPostedBlock(t *testing.T) {
	p := newPaced(t, 3).run()
	p.do(func() { p.stopped[p.S] = true }) // The batch takes settlement's next slot.
	time.Sleep(settlementPace + 100*time.Millisecond)
	p.do(func() { p.stopped[p.S] = false })
	a := p.posted()
	for head := p.S.Head(); p.S.Head() == head; {
		time.Sleep(lookPace)
	}
	cause := p.rebuilds(a)
	time.Sleep(settlementPace - 700*time.Millisecond)
	for _, v := range p.validators {
		v.kill()
	}
	down := time.Now()
	start(p.validators...)
	p.validators[0].sendsBackInTime(a, cause.Add(time.Since(down)))
}

// While A is not heard it replaces A1, and B consumes from the rival. A posts that, and is then heard on A1 again.
func TestConflict_ARivalIsPostedWhileItsChainIsNotHeard(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	dead(v.endpoints[n.A])
	rival := n.A.Move(a1.Parent.Child(emit("other")))
	b1 := n.B.Add(consume(rival.Message(0)))
	time.Sleep(3 * time.Second)
	delay(v.endpoints[n.S], chaintest.Receipts, 3*time.Second)
	n.S.Add(post(rival), post(b1))
	time.Sleep(1500 * time.Millisecond)
	n.A.Move(a1)
	v.endpoints[n.A].Heal()
	v.shows("cross-safe", b1)
}

// A's rival was posted for a moment. Much later its source has the log, on a node that trails, and A publishes it.
func TestConflict_ADroppedRivalIsPublishedMuchLater(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = 4 * time.Second
	v.start().seesMove(n.S)
	a0, c0, s0 := n.A.Head(), n.C.Head(), n.S.Head()
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	rival := c0.Child(emit("other"))
	x := a0.Child(consume(rival.Message(0)))
	n.S.Add(post(x))
	time.Sleep(600 * time.Millisecond)
	n.S.Move(s0.Child())
	defer n.keepProducing(n.S, 4*time.Second)()
	time.Sleep(13 * time.Second)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.C].LagFor(800*time.Millisecond, c1)
	n.C.Move(rival)
	n.A.Move(x)
	v.shows("cross-unsafe", x)
}
