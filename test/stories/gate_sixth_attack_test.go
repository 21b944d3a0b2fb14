package stories

import (
	"testing"
	"time"
)

// This is TestAnAnnouncementThatWasBuiltUponFellsNothingThoughAVoterDoesNotHearItsChain, but while the announcement waits, that voter
// is paused for a second, or its links stall for as long.
func TestAVoterThatHearsNoPeerLeavesAnAnnouncementToThoseThatHearItsChain(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	start(voters...)
	v, blind := voters[0], voters[2]
	refusesAll(blind.endpoints[n.A])
	a1 := n.A.Add(hello)
	last := a1.Child().Child()
	c1 := n.C.Add(consume(n.A.Add(hello).Message(0)))
	v.shows("cross-unsafe", c1)
	v.announces(a1, last)
	for range 2 {
		v.outlasts(1500*time.Millisecond, c1)
		between.slow(time.Second, blind, voters[:2]...)
		time.Sleep(time.Second / 2)
		between.slow(0, blind, voters[:2]...)
		v.outlasts(1500*time.Millisecond, c1)
		blind.pause()
		time.Sleep(time.Second)
		blind.wake()
	}
	v.outlasts(2*time.Second, c1)
}

// A drops A1, says so, and goes back to it. Only then does C consume B1, which had drawn on A1. One voter is cut off from A for just as long as that is away.
func TestAnAnnouncementFellsNoConsumerThatCameAfterAReturnThatOneVoterMissed(t *testing.T) {
	thrice(t, func(n *network) {
		voters := n.found(3)
		a1, b1 := n.startWithPair(voters...)
		v, missing := voters[0], voters[2]
		release := n.withholdSettlement(voters...) // Only so that a busy machine keeps the order.
		refusesAll(missing.endpoints[n.A])
		n.A.Move(a1.Parent)
		v.hears(n.A)
		v.announces(a1, a1)
		n.A.Move(a1)
		missing.endpoints[n.A].Heal()
		v.hears(n.A)
		c1 := n.C.Add(consume(b1.Message(0)))
		v.shows("not vouched for", c1)
		release()
		v.outlasts(5*time.Second, c1)
	})
}

// One voter has read A1's batch, and has told the others. Settlement's node is back behind, and A leaves A1. That voter then restarts.
func TestABatchStaysSeenThoughTheVoterThatReadItRestarts(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	a1, b1 := n.startWithPair(voters...)
	voters[2].aloneReads(voters[:2], post(a1), post(b1))
	replace(a1)
	for _, v := range voters[:2] {
		waitFor(t, "the others to be told", v.hadItsChance())
	}
	voters[2].kill()
	voters[2].start()
	voters[0].outlasts(8*time.Second, b1)
}
