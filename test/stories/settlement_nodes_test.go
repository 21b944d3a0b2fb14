package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestSettlementCountsAsReachedBetweenRefusalsThatComeSlowly(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	saysSlowDownAfter(v.endpoints[n.S], 1700*time.Millisecond)
	n.S.Add(post(a1))
	replace(a1)
	v.outlasts(20*time.Second, b1)
}

// Settlement's node restarts from an old disk, whose head was dropped before its rival became final.
func TestSettlementNodeThatComesBackOnADroppedBlockHaltsNothing(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = time.Minute
	v.start()
	old := n.S.Add()
	waitFor(t, "settlement's block", func() bool { head := v.status().Settlement.Head; return head != nil && *head == old.Block })
	final := replace(old)
	v.told("settlement-reorg S1:")
	n.S.Finalize(final)
	waitFor(t, "finality", func() bool { return *v.status().Settlement.Finalized == final.Block })

	n.S.Finalize(final.Parent)
	n.S.Move(old)
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(5 * lookPace) {
		if halt := v.status().Halt; halt != nil {
			t.Fatalf("it halts: %s", halt.Reason)
		}
	}
	// A node that builds on that block does contradict finality.
	n.S.Add()
	waitFor(t, "a halt", func() bool { return v.status().Halt != nil })
}

// The chain follows a reorganization of settlement, and Belay hears of that only afterwards.
func TestSettlement_AChainThatFollowsAReorganizationIsNotToldToGoBack(t *testing.T) {
	for _, settlement := range []string{"trailing", "unheard"} {
		t.Run(settlement, func(t *testing.T) {
			n, v := alone(t)
			b1 := n.B.Add(hello)
			c1 := n.C.Add(consume(b1.Message(0)))
			s1 := n.S.Add(post(b1))
			v.shows("cross-safe", b1)
			v.shows("cross-unsafe", c1)

			if settlement == "unheard" {
				v.endpoints[n.S].Hold(chaintest.Everything)
				replace(b1)
				replace(s1)
				waitFor(t, "the validator to have had its chance", v.hadItsChance())
				v.owes(n.B, "nothing")
				v.endpoints[n.S].Heal()
			} else {
				// The head is read again the moment that the rival has been shown for long enough.
				polls := v.endpoints[n.B].Polls()
				replace(b1)
				waitFor(t, "two polls", func() bool { return v.endpoints[n.B].Polls() >= polls+2 })
				replace(s1)
			}
			v.told("settlement-reorg S1:", "rollback B1: B0 C0")
		})
	}
}

func TestSettlementBlockThatIsSlowToServeIsReadInTheEnd(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(6 * time.Second); return reply })
	a1 := n.A.Add(hello)
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
}

// The third node is healthy, and trails by one block. Nothing rests on that block.
func TestSettlementNodeThatDiesWithTheNewestBlockCausesNoRetry(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	settlesRarely(v)
	v.start()
	a := grow(n.A, 2)
	nodes[2].Lag(n.S.Add(post(a[0])))
	v.hears(n.S)
	n.S.Add(post(a[1]))
	v.says(a[1].Message(0), "valid cross-safe")

	nodes[1].Hold(chaintest.Everything)
	v.withholds(a[1].Message(0))
	v.says(a[0].Message(0), "valid cross-safe")
}

func TestSettlement_OneValidatorsLaggingSettlementNodeIsNoReorganization(t *testing.T) {
	n := newNetwork(t)
	voter, lagging := n.found(1)[0].start(), n.configure("reader")
	a1 := n.A.Add(hello)
	lagging.endpoints[n.S].Lag(n.S.Head())
	n.S.Add(post(a1))
	voter.says(a1.Message(0), "valid cross-safe")

	lagging.start().hears(n.S)
	n.S.Add()
	lagging.withholds(a1.Message(0))
	voter.told()

	// A node that comes down shows no reorganization either, however long it stays. Only a rival does.
	voter.endpoints[n.S].Lag(n.anchors[n.S])
	time.Sleep(dipLasts)
	voter.withholds(a1.Message(0))
	voter.told()
	voter.endpoints[n.S].Lag(n.anchors[n.S].Child())
	voter.told("settlement-reorg S1:")
}
