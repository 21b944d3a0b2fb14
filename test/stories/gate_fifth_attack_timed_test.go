//go:build floods

package stories

import (
	"testing"
	"time"

)

// A drops A1, and builds nothing. Settlement is dead. A reader is 700 ms from the voters, and so has no quorum.
func TestAttackLateALowHeadBesideADistantReader(t *testing.T) {
	thrice(t, func(n *network) {
		all, between := n.foundLinked(3, 1)
		a1, b1 := n.startWithPair(all...)
		between.slow(700*time.Millisecond, all[3], all[:3]...)
		for _, v := range all {
			dead(v.endpoints[n.S])
		}
		all[0].hears(n.A)
		n.A.Move(a1.Parent)
		all[0].isInvalidBy(time.Now(), b1)
	})
}

// A never drops A1. Its sequencer's node is a block lower for 7 s, catches up, and is lower again for 4 s. Two voters see it catch up.
// Just then the third loses that node for half a second. All that they send it takes 3 s.
func TestAttackALowHeadRoseAndItsWitnessesAreSlowToSaySo(t *testing.T) {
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
