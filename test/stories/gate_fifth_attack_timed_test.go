//go:build floods

package stories

import (
	"testing"
	"time"
)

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

// thrice tells a story until it fails, three times at most. A stall can spoil its timing, and then nothing goes wrong.
func thrice(t *testing.T, story func(n *network)) {
	t.Parallel()
	for range 3 {
		if !t.Run("once", func(t *testing.T) { story(newNetwork(heavy(t))) }) {
			return
		}
	}
}
