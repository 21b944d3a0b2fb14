//go:build timed

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A rewinds, and builds a rival late or never. Settlement's node hangs shortly before it would have been read.
func TestLowHead_SettlementHangsAsALowHeadEnds(t *testing.T) {
	for name, c := range map[string]struct {
		rival           bool
		hangs, distance time.Duration
	}{
		"no rival": {hangs: 8500 * time.Millisecond},
		"a rival":  {rival: true, hangs: 8 * time.Second},
		// The low head is seen that much later, so settlement surely hangs before it is due to be read.
		"at the last moment": {hangs: 9200 * time.Millisecond, distance: 250 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			if c.distance > 0 && known.Bug(t, "C-settlement-hangs", `LATE: B\d+ is invalid: after 1[1-3]`) {
				return
			}
			p := newPaced(t, 1).run()
			a, b := p.source()
			delay(p.validators[0].endpoints[p.A], chaintest.Everything, c.distance)
			cause := p.rewinds(a)
			p.validators[0].endpoints[p.S].HoldFrom(cause.Add(c.hangs), chaintest.Everything)
			if c.rival {
				time.Sleep(7500 * time.Millisecond)
				p.rebuilds(a)
			}
			if c.distance > 0 { // The notice comes as soon as settlement is back.
				p.validators[0].outlasts(time.Until(cause.Add(11*time.Second)), b)
				p.validators[0].endpoints[p.S].Heal()
				p.validators[0].invalidatesInTime(b, cause)
			} else {
				p.validators[0].invalidatesOnceSettlementIsBack(b)
			}
		})
	}
}

// Two voters see A's sequencer's node stay low, and their notice waits for settlement. The third hears only the replicas.
func TestLowHead_NoVoterSaysValidWhileALowHeadWaitsForSettlement(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	nodes := n.threeNodes(n.A, voters...)
	isCut := n.severable(nodes[0], voters[2])
	start(voters...)
	a1, b1 := n.pair()
	voters[2].shows("cross-unsafe", b1)
	time.Sleep(time.Second)
	isCut.Store(true)
	rewind(nodes, a1, a1.Parent)
	cause := time.Now()
	time.Sleep(7500 * time.Millisecond)
	n.withholdSettlement(voters...)
	voters[2].isNotValidBy(cause, b1)
}

// A rewinds in two steps, and builds a rival just before the low head's 8 s end. Settlement's node then hangs.
func TestLowHead_SettlementHangsAfterALowHeadInTwoSteps(t *testing.T) {
	p := newPaced(t, 1).run()
	a, b := p.source()
	cause := p.rewinds(a)
	time.Sleep(4 * time.Second)
	p.rewinds(a.Parent)
	time.Sleep(3500 * time.Millisecond)
	p.rebuilds(a.Parent)
	time.Sleep(time.Until(cause.Add(8 * time.Second)))
	cut(p.S, p.validators...)
	p.validators[0].invalidatesOnceSettlementIsBack(b)
}

// A drops nothing, and its sequencer's node stays two blocks lower. A1 is posted within those 8 s, in a block that is slow to be read.
// So that node is below the settled head, and shows no rollback.
func TestLowHeadUnderABatchThatIsReadLateInvalidatesNoBlockAboveThat(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add(post(a1))
	v.outlasts(6*time.Second, b1)
	v.endpoints[n.S].Heal()
	v.outlasts(3*time.Second, b1)
}

// The 8 s leave time to read what settlement had at their end, but not also what it has a second later.
func TestLowHeadWhileSettlementsReceiptsTrail(t *testing.T) {
	if known.Bug(t, "C-slow-receipts", `LATE: B1 is invalid: after 1[0-2]`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	delay(v.endpoints[n.S], chaintest.Receipts, 1500*time.Millisecond)
	defer n.keepProducing(n.S, 250*time.Millisecond)()
	v.hears(n.A)
	n.A.Move(a1.Parent)
	v.invalidatesInTime(b1, time.Now())
}
