package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// The validator sees the node come down. The node then dies, and returns on the same low head.
func TestLowHead_ARewindIsReportedInTimeThoughItsNodeThenRestarts(t *testing.T) {
	if known.Bug(t, "rewinds-and-dies", `LATE: B1 is invalid only after`) {
		return
	}
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	rewind(nodes, a1, a1.Parent)
	polls := nodes[0].Polls()
	waitFor(t, "polls of the low head", func() bool { return nodes[0].Polls() >= polls+4 })
	refusesAll(nodes[0])
	time.Sleep(2 * time.Second)
	nodes[0].Heal()

	v.showsInTime(cascadeTime, "invalid", b1, "a rival", func() {
		v.withholds(a1.Message(0), b1.Message(0))
		n.A.Add()
		nodes[1].Lag(nil)
		nodes[2].Lag(nil)
	})
}
