package stories

import (
	"testing"
	"time"
)

// A's only node comes back from an old disk, on a head that A rolled back long ago. It takes 3 s to return to the present blocks.
func TestLowHead_NoFalseNoticeIfANodeComesBackOnAnOlderHeadThatWasRolledBack(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 2 * time.Second
	old := n.A.Add(emit("old"))
	v.start().shows("cross-unsafe", old)
	replace(old)
	v.told("rollback A1: A0")
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Lag(old)
	v.outlasts(3*time.Second, b1)
	v.endpoints[n.A].Lag(nil)
	v.keeps("cross-unsafe", b1)
	v.told("rollback A1: A0")
}

// A never drops A1. Its sequencer's node comes back a block lower twice, for 5 s each time, and catches up in between.
// One voter is paused for that moment, and the two others see it.
func TestLowHead_NoFalseNoticeIfALowHeadRoseWhileOneVoterWasPaused(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	nodes := n.threeNodes(n.A, voters...)
	start(voters...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	time.Sleep(time.Second)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	voters[0].pause()
	nodes[0].Lag(nil)
	time.Sleep(3 * time.Second)
	nodes[0].Lag(a1.Parent)
	voters[0].wake()
	time.Sleep(5 * time.Second)
	nodes[0].Lag(nil)
	voters[1].keeps("cross-unsafe", b1)
	voters[1].told()
}
