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

// A never drops A1. Its sequencer's node is a block lower for 7 s, catches up, and is lower again for 5 s. Two voters see it catch up.
// Just then the third loses that node for half a second, and its peers for 3 s.
func TestAttackALowHeadRoseAndItsWitnessesAreSlowToSaySo(t *testing.T) {
	thrice(t, func(n *network) {
		voters, between := n.foundLinked(3, 0)
		v, witnesses := voters[2], voters[:2]
		// These are two links to one node.
		own, theirs := n.threeNodes(n.A, v)[0], n.threeNodes(n.A, witnesses...)[0]
		shows := func(head *block) { own.Lag(head); theirs.Lag(head) }
		sever := func(cut bool) { between.sever(v, witnesses[0], cut); between.sever(v, witnesses[1], cut) }
		a1, b1 := n.startWithPair(voters...)
		v.hears(n.A)
		began := time.Now()
		shows(a1.Parent)
		time.Sleep(7 * time.Second)
		sever(true)
		dead(own)
		if shows(a1); time.Since(began) >= dipLasts {
			return // A stall has made it a rollback.
		}
		time.Sleep(400 * time.Millisecond)
		witnesses[0].hears(n.A)
		shows(a1.Parent)
		own.Heal()
		defer time.AfterFunc(2500*time.Millisecond, func() { sever(false) }).Stop()
		defer time.AfterFunc(5*time.Second, func() { shows(a1) }).Stop()
		witnesses[0].outlasts(6*time.Second, b1)
	})
}
