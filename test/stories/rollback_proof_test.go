package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// A batch lands meanwhile, and its sequencer fails over to a rival.
func TestRollback_NoBlockCountsAsUnpostedWhileSettlementSaysSlowDown(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	saysSlowDown(v.endpoints[n.S])
	n.S.Add(post(a1))
	replace(a1)
	v.outlasts(8*time.Second, b1)
	v.withholds(a1.Message(0), b1.Message(0))
	v.explains(api.ProblemSilent, "refused as too many")
	n.A.Move(a1)
	v.endpoints[n.S].Heal()
	v.shows("cross-safe", a1)
	v.told()
}

func TestRollbackIsReportedThoughSettlementSaysSlowDown(t *testing.T) {
	if known.Bug(t, "C-throttled", `after 10s, B1 is "not vouched for"`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	saysSlowDown(v.endpoints[n.S])
	replace(a1)
	v.reachesIn(10*time.Second, "invalid", b1)
}

func TestRollback_ANodeThatStartsSlowlyAfterACrashShowsNoRollback(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	refusesAll(v.endpoints[n.A])
	time.Sleep(2 * time.Second)
	v.endpoints[n.A].Lag(a1.Parent)
	v.endpoints[n.A].Restart(n.A)
	v.outlasts(12*time.Second, b1)
	v.withholds(a1.Message(0), b1.Message(0))
	v.endpoints[n.A].Lag(nil)
	v.shows("cross-unsafe", b1)
	v.told()
}

func TestRollback_ABalancerThatTurnsToAStaleNodeShowsNoRollback(t *testing.T) {
	n, v := alone(t)
	a1, _, stale := n.A.Add(hello), n.A.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", stale)
	rival := n.A.Move(a1.Parent.Child(emit("other")))
	n.A.Add()
	v.told("rollback A1: A0")
	b1 := n.B.Add(consume(rival.Message(0)))
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Lag(stale)
	v.keeps("not vouched for", b1)
	v.explains(api.ProblemInDoubt, "load balancer")
	v.endpoints[n.A].Lag(nil)
	v.shows("cross-unsafe", b1)
	v.told("rollback A1: A0")
}

func TestRollback_AChainThatObeysSlowlyByWayOfASiblingLosesNoMore(t *testing.T) {
	n, v := alone(t)
	b1 := n.B.Add(hello)
	c1 := n.C.Add(consume(b1.Message(0)))
	a1, b2 := n.pair()
	v.shows("cross-unsafe", b2, c1)
	replace(a1)
	v.told("rollback A1: A0 B1")
	n.B.Pause()
	n.B.Move(b1.Parent.ChildRepeating(b1))
	v.outlasts(12*time.Second, c1)
	v.withholds(b1.Message(0), c1.Message(0))
	v.explains(api.ProblemInDoubt, "sibling")
	n.B.Move(b1)
	v.shows("cross-unsafe", n.B.Add(), c1)
	v.told("rollback A1: A0 B1")
}
