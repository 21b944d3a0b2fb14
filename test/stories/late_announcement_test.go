package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// A drops A1 and blocks that nobody has seen, goes back to A1, and builds on it. Only then does its announcement arrive, as some fault strikes.
func TestALateAnnouncementFellsNoNewBranchWhateverBecomesOfTheNodes(t *testing.T) {
	type faults struct {
		before, after func(v *node, nodes []*chaintest.Endpoint, a1 *block)
	}
	none := func(*node, []*chaintest.Endpoint, *block) {}
	silence := func(_ *node, nodes []*chaintest.Endpoint, _ *block) {
		for _, e := range nodes {
			refusesAll(e)
		}
	}
	for name, fault := range map[string]faults{
		"the sequencer's is stuck": {func(_ *node, nodes []*chaintest.Endpoint, a1 *block) { nodes[0].Lag(a1) }, none},
		"the sequencer's dies":     {none, func(_ *node, nodes []*chaintest.Endpoint, _ *block) { refusesAll(nodes[0]) }},
		"all come back behind": {none, func(_ *node, nodes []*chaintest.Endpoint, a1 *block) {
			for _, e := range nodes {
				e.Lag(a1)
			}
		}},
		"all go unheard": {none, silence},
		"they are unheard after a restart": {none, func(v *node, nodes []*chaintest.Endpoint, a1 *block) {
			v.kill()
			silence(v, nodes, a1)
			v.start()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n, v, nodes := replicated(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			fault.before(v, nodes, a1)
			v.shows("cross-unsafe", n.A.Add(hello))
			v.announces(a1, a1.Child().Child())
			fault.after(v, nodes, a1)
			v.outlasts(6*time.Second, b1)
			for _, e := range nodes {
				e.Lag(nil)
				e.Heal()
			}
			v.shows("cross-unsafe", n.A.Add(hello), b1)
		})
	}
}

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

// As above, while two of A's three nodes are healthy. The third shows some heads that A has left, a second apart.
func TestALateAnnouncementFellsNoNewBranchOnTheWordOfOneNode(t *testing.T) {
	for _, how := range []string{"a replica gets the last block", "the sequencer's unwinds from it", "it has an old rival", "it replays an old rival's branch"} {
		t.Run(how, func(t *testing.T) {
			n, v, nodes := replicated(t)
			a1, b1 := n.pair()
			last, rival := a1.Child().Child(), a1.Parent.Child()
			faulty, heads := nodes[0], []*block{rival, rival.Child()}
			switch how {
			case "a replica gets the last block":
				faulty, heads = nodes[2], []*block{last}
			case "the sequencer's unwinds from it":
				heads = []*block{last, a1}
			case "it has an old rival":
				heads = heads[:1]
			}
			v.shows("cross-unsafe", b1, n.A.Add(hello))
			v.hears(n.A)
			v.announces(a1, last)
			for _, head := range heads {
				faulty.Lag(head)
				v.outlasts(1200*time.Millisecond, b1)
			}
			v.outlasts(2*time.Second, b1)
		})
	}
}
