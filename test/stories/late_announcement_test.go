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
		"all go unheard":           {none, silence},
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
