package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// In these stories real nodes and providers do ordinary things that look like a rollback. None may give a notice.

// explains waits until the diagnosis has a problem whose text or advice has some words.
func (v *node) explains(kind api.ProblemKind, words string) {
	v.t.Helper()
	waitFor(v.t, fmt.Sprintf("the problem %s, with %q", kind, words), func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool {
			return t.Kind == api.TroubleKind(kind) && strings.Contains(t.Text+t.Advice, words)
		})
	})
}

func saysSlowDown(e *chaintest.Endpoint) { saysSlowDownAfter(e, 0) }

func saysSlowDownAfter(e *chaintest.Endpoint, delay time.Duration) {
	e.Tamper(chaintest.Everything, func(string) string {
		time.Sleep(delay)
		return `{"jsonrpc":"2.0","id":null,"error":{"code":-32005,"message":"over the rate limit"}}`
	})
}

func TestSettlementCountsAsReachedBetweenRefusalsThatComeSlowly(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	saysSlowDownAfter(v.endpoints[n.S], 1700*time.Millisecond)
	n.S.Add(post(a1))
	replace(a1)
	v.outlasts(20*time.Second, b1)
}

// A batch lands meanwhile, and its sequencer fails over to a rival.
func TestNoBlockCountsAsUnpostedWhileSettlementSaysSlowDown(t *testing.T) {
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

func TestARollbackIsReportedThoughSettlementSaysSlowDown(t *testing.T) {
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

func TestAChainWhoseNodeSaysSlowDownIsNotAbandoned(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	saysSlowDown(v.endpoints[n.A])
	v.outlasts(12*time.Second, b1)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
}

func TestANodeThatStartsSlowlyAfterACrashShowsNoRollback(t *testing.T) {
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

func TestABalancerThatTurnsToAStaleNodeShowsNoRollback(t *testing.T) {
	n, v := alone(t)
	a1, stale := n.A.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", stale)
	rival := n.A.Move(a1.Parent.Child(emit("other")))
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

func TestAChainThatObeysSlowlyByWayOfASiblingLosesNoMore(t *testing.T) {
	n, v := alone(t)
	b1 := n.B.Add(hello)
	c1 := n.C.Add(consume(b1.Message(0)))
	a1, b2 := n.pair()
	v.shows("cross-unsafe", b2, c1)
	replace(a1)
	v.told("rollback A1: A0 B1")
	n.B.Move(b1.Parent.ChildRepeating(b1))
	v.outlasts(12*time.Second, c1)
	v.withholds(b1.Message(0), c1.Message(0))
	v.explains(api.ProblemInDoubt, "sibling")
	n.B.Move(b1)
	v.shows("cross-unsafe", n.B.Add(), c1)
	v.told("rollback A1: A0 B1")
}

func TestARebuiltBlocksLogIsNotInvalidWhileReplicasKeepTheOldOne(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	a2 := n.A.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", a2)
	replace(b1)
	v.told("rollback B1: A1 B0")
	rewind(nodes, a2, a1)
	rebuilt := n.A.Add(hello)
	v.withholds(rebuilt.Message(0))
	v.sees(n.A, "healthy healthy healthy; in-doubt")
	v.says(forged(a1.Message(0)), "invalid no-such-log")
	nodes[1].Lag(nil)
	v.says(rebuilt.Message(0), "valid cross-unsafe")
}

// A's batcher posts A2 in the place of A1, and A's node has never had A2. A1 is then posted rightly.
func TestABatchThatIsOffByOneDisplacesNothingThoughNoNodeHasItsHeader(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2 := a1.Child(hello)
	v.endpoints[n.A].Tamper(chaintest.Calls(a2.Hash.Hex()), notFound)
	n.S.Add(misnumbered(a1.Parent, a2), post(a1), post(b1))
	v.outlasts(10*time.Second, b1)
	v.withholds(a1.Message(0))
	v.endpoints[n.A].Heal()
	v.shows("cross-safe", b1)
	v.told()
}

// The replicas keep the dropped block, and are not frozen. No notice can come, but checks must say retry.
func TestNothingStaysValidAfterARewindThatNoValidatorHears(t *testing.T) {
	for _, blockTime := range []time.Duration{0, 12 * time.Second} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint("blocks every ", blockTime, ", restart ", restart), func(t *testing.T) {
				n := newNetwork(t)
				v := n.configure("validator-0")
				nodes := n.threeNodes(n.A, v)
				v.follows(n.A).BlockTime = blockTime
				v.start().hears(n.A)
				a1, b1 := n.pair()
				v.shows("cross-unsafe", b1)
				if !restart {
					nodes[0].Hold(chaintest.Everything)
				}
				rewind(nodes, a1, a1.Parent)
				due := time.Now().Add(10 * time.Second)
				if restart {
					time.Sleep(6 * time.Second)
					v.kill()
					nodes[0].Hold(chaintest.Everything)
					v.start()
				}
				time.Sleep(time.Until(due))
				v.withholds(a1.Message(0), b1.Message(0))
				v.explains(api.ProblemInDoubt, "sequencer's node is not heard")
			})
		}
	}
}

// A has built the same logs again behind a frozen node, which then thaws block by block.
func TestANodeThatCatchesUpBelowALateConsumersBlockRefutesNothing(t *testing.T) {
	n, v := alone(t)
	a1, a2, a3 := n.A.Add(hello), n.A.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", a3)
	n.A.Move(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a3.Block))
	v.endpoints[n.A].Lag(a1.Parent)
	t1 := a1.Parent.ChildRepeating(a1)
	t2 := t1.ChildRepeating(a2)
	t3 := n.A.Move(t2.ChildRepeating(a3))
	b1 := n.B.Add(consume(t3.Message(0)))
	v.outlasts(10*time.Second, b1)
	v.endpoints[n.A].LagFor(500*time.Millisecond, t1)
	v.shows("cross-unsafe", b1)
}

// A node changes branch by way of the common ancestor.
func TestTimeOnAnOldBranchDoesNotCountTowardsALowHead(t *testing.T) {
	n, v := alone(t)
	stale := n.A.Add(hello)
	v.shows("cross-unsafe", stale)
	rival := n.A.Move(stale.Parent.Child(emit("other")))
	v.told("rollback A1: A0")
	a2, b1 := n.A.Add(), n.B.Add(consume(rival.Message(0)))
	v.shows("cross-unsafe", b1, a2)
	v.endpoints[n.A].Lag(stale)
	v.outlasts(11*time.Second, b1)
	v.endpoints[n.A].LagFor(500*time.Millisecond, stale.Parent)
	v.outlasts(3*time.Second, b1)
}

func TestTimeOnASiblingDoesNotCountTowardsALowHead(t *testing.T) {
	n, v := alone(t)
	b1 := n.B.Add(hello)
	c1 := n.C.Add(consume(b1.Message(0)))
	a1, b2 := n.pair()
	v.shows("cross-unsafe", b2, c1)
	replace(a1)
	v.told("rollback A1: A0 B1")
	v.endpoints[n.B].Lag(b1.Parent.ChildRepeating(b1))
	v.outlasts(11*time.Second, c1)
	n.B.Move(b1)
	v.endpoints[n.B].LagFor(500*time.Millisecond, b1.Parent)
	v.outlasts(3*time.Second, c1)
}
