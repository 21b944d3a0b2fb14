package stories

import (
	"testing"
	"time"
)

// A drops A1 to A3, and says so. Its replicas stay on A2, so A3 is never agreed.
func TestATrueAnnouncementOfAnUnseenBlockCountsThoughTheReplicasAreStuck(t *testing.T) {
	for _, builds := range []bool{true, false} {
		t.Run(map[bool]string{true: "the chain builds", false: "its node had shown A3, and dies"}[builds], func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			v.follows(n.A).BlockTime = 2 * time.Second
			v.start().hears(n.A)
			a1, b1 := n.pair()
			a2 := n.A.Add(hello)
			v.shows("cross-unsafe", b1, a2)
			v.hears(n.A)
			rewind(nodes, a2, a2)
			a3 := a2.Child(hello)
			asked := func() {
				polls := nodes[0].Polls()
				waitFor(t, "polls of the sequencer's node", func() bool { return nodes[0].Polls() >= polls+4 })
			}
			if asked(); !builds {
				n.A.Move(a3)
				asked()
			}
			n.A.Move(a1.Parent)
			if asked(); builds {
				defer n.keepProducing(n.A, 500*time.Millisecond)()
			} else {
				refusesAll(nodes[0])
			}
			v.announces(a1, a3)
			v.shows("invalid", b1)
		})
	}
}
