//go:build timed

package stories

import (
	"testing"
	"time"
)

// A never drops A1. Its sequencer's node is a block lower twice, for 5 s each time. Two voters see it catch up in between.
func TestLowHeadRoseWhileOneVoterWasBrieflyPaused(t *testing.T) {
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
	time.Sleep(900 * time.Millisecond)
	nodes[0].Lag(a1.Parent)
	voters[0].wake()
	voters[1].outlasts(5*time.Second, b1)
}

// A never drops A1. Its sequencer's node is a block lower for 7 s, catches up, and is lower again for 4 s. Two voters see it catch up.
// Just then the third loses that node for half a second. All that they send it takes 3 s.
func TestLowHeadRoseAndItsWitnessesAreSlowToSaySo(t *testing.T) {
	thrice(t, func(n *network) {
		voters, between := n.foundLinked(3, 0)
		for _, v := range voters {
			n.threeNodes(n.A, v) // These stand for three links to each node.
		}
		shows := func(head *block) {
			for _, v := range voters {
				v.endpoints[n.A].Lag(head)
			}
		}
		a1, b1 := n.startWithPair(voters...)
		sorted := leaderFirst(voters)
		v, witnesses := sorted[2], sorted[:2]
		between.slowToReach(3*time.Second, v, witnesses...)
		began := time.Now()
		shows(a1.Parent)
		time.Sleep(7 * time.Second)
		dead(v.endpoints[n.A])
		if shows(a1); time.Since(began) >= dipLasts {
			return // A stall has made it a rollback.
		}
		time.Sleep(150 * time.Millisecond)
		witnesses[0].hears(n.A)
		shows(a1.Parent)
		v.endpoints[n.A].Heal()
		witnesses[0].outlasts(4*time.Second, b1)
	})
}

// A never drops A2. Its sequencer's node is lower twice, for 5 s each time. Two voters see it catch up in between, while the third is paused.
func TestLowHeadRoseAndItsWitnessesWatchNoSuchDipNow(t *testing.T) {
	for _, then := range []string{"it comes back lower still", "they are cut off from it"} {
		t.Run(then, func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(3)
			own := n.threeNodes(n.A, voters...)[0]
			isCut := n.severable(own, voters[1:]...)
			start(voters...)
			a1 := n.A.Add(hello)
			_, b1 := n.pair()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
			}
			time.Sleep(time.Second)
			own.Lag(a1)
			time.Sleep(5 * time.Second)
			voters[0].pause()
			own.Lag(nil)
			time.Sleep(600 * time.Millisecond)
			if isCut.Store(then == "they are cut off from it"); isCut.Load() {
				own.Lag(a1)
			} else {
				own.Lag(a1.Parent)
			}
			voters[0].wake()
			voters[1].outlasts(5*time.Second, b1)
		})
	}
}

// A never drops A1. Its sequencer's node is a block lower for 7.5 s, and catches up for a moment while the only voter is paused.
func TestLowHeadRoseWhileTheOnlyVoterWasBrieflyPaused(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(7500 * time.Millisecond)
	v.pause()
	nodes[0].Lag(nil)
	time.Sleep(600 * time.Millisecond)
	nodes[0].Lag(a1.Parent)
	v.wake()
	v.outlasts(4*time.Second, b1)
}
