//go:build timed

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// The node is not healthy, as its replies are over a second old. So settlement is not reached.
func TestSettlementIsTooFarAwayToBeRecorded(t *testing.T) {
	for _, away := range []time.Duration{700, 1100, 1800} {
		t.Run(fmt.Sprint(int(away), " ms"), func(t *testing.T) {
			n, v := alone(t, settlesSteadily)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			delay(v.endpoints[n.S], chaintest.Everything, away*time.Millisecond)
			time.Sleep(5 * time.Second)
			replace(a1)
			v.invalidatesInTime(b1, time.Now())
		})
	}
}

// Settlement's only node comes back from an old disk, on a block that a reorganization has dropped, and stays there for 12 s.
func TestSettlementsNodeIsStuckOnADroppedBlock(t *testing.T) {
	if known.Bug(t, "C-slow-settlement", `LATE: B\d+ is invalid: after`) {
		return
	}
	p := newPaced(t, 1).run()
	v := p.validators[0]
	var dropped *block
	p.do(func() { dropped = p.S.Add() })
	v.hears(p.S)
	p.do(func() { replace(dropped) })
	waitFor(t, "the reorganization", func() bool { head := v.status().Settlement.Head; return head != nil && *head == p.S.Head().Block })
	a, b := p.source()
	v.endpoints[p.S].Lag(dropped)
	defer time.AfterFunc(cascadeBound+2*time.Second, func() { v.endpoints[p.S].Lag(nil) }).Stop()
	v.invalidatesInTime(b, p.rebuilds(a))
}

// Each poll finds several new blocks, whose headers take a second round trip.
// A head counts for no longer than the configured block time after the request before it. So with a short one, each
// reading may be too old by the time that it is agreed.
func TestSettlementIsQuickAndTooFarAway(t *testing.T) {
	const pace = 500 * time.Millisecond
	open := known.Table{"true-block-time": {Bug: "settlement-overdue", Failure: `LATE: 10 s after the rollback, B1 is not vouched for`}}
	for name, c := range map[string]struct{ blockTime, away time.Duration }{
		"long-block-time": {settlementPace, 1200 * time.Millisecond},
		"true-block-time": {pace, 1800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			if open.Bug(t) {
				return
			}
			n := newNetwork(t)
			voters := n.found(3)
			for _, v := range voters {
				v.follows(n.S).BlockTime = c.blockTime
			}
			start(voters...)
			v := voters[0]
			defer n.keepProducing(n.S, pace)()
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			for _, v := range voters {
				delay(v.endpoints[n.S], chaintest.Everything, c.away)
			}
			time.Sleep(8 * time.Second)
			replace(a1)
			v.isInvalidBy(time.Now(), b1)
		})
	}
}

// The wait for settlement is renewed. Here it is quicker than Meridian's.

// keepReplacing has settlement replace its newest block every 300 ms, whose receipts take 500 ms.
func (v *node) keepReplacing() {
	delay(v.endpoints[v.S], chaintest.Receipts, 500*time.Millisecond)
	go func() {
		for ; v.t.Context().Err() == nil; time.Sleep(300 * time.Millisecond) {
			replace(v.S.Head())
		}
	}()
}

func TestSettlementKeepsReplacingItsNewestBlock(t *testing.T) {
	t.Run("a rollback", func(t *testing.T) {
		n, v := alone(t)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		n.S.Add()
		v.keepReplacing()
		time.Sleep(3 * time.Second)
		replace(a1)
		v.invalidatesInTime(b1, time.Now())
	})
	t.Run("a conflict", func(t *testing.T) {
		n, v := alone(t)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1, n.A.Add(hello))
		n.S.Move(n.S.Head().Child(post(a1.Parent.Child())).Child())
		cause := time.Now()
		time.Sleep(400 * time.Millisecond)
		v.keepReplacing()
		v.invalidatesInTime(b1, cause)
	})
}

func TestSettlementIsQuickAndDistant(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).RPC = proxy(t, v.endpoints[n.S].URL, slowly(250*time.Millisecond, 1200*time.Millisecond))
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	defer n.keepProducing(n.S, 250*time.Millisecond)()
	time.Sleep(5 * time.Second)
	replace(a1)
	v.invalidatesInTime(b1, time.Now())
}

// Read one by one, they would never all have been read.
func TestSettlementsReceiptsTakeLongerThanItsBlocks(t *testing.T) {
	for _, c := range []struct{ pace, read time.Duration }{{1000, 1200}, {2000, 2200}} {
		t.Run(fmt.Sprint(int(c.pace), "-", int(c.read)), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			delay(v.endpoints[n.S], chaintest.Receipts, c.read*time.Millisecond)
			defer n.keepProducing(n.S, c.pace*time.Millisecond)()
			time.Sleep(8 * time.Second)
			replace(a1)
			v.within(cascadeBound, "invalid", b1)
		})
	}
}

// The junk is shed, and must be read again once A2 is voided.
func TestSettlement_OldBatchesAreInASlowBlock(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2 := n.A.Add(hello)
	a3 := n.A.Add(hello)
	b2 := n.B.Add(consume(a3.Message(0)))
	n.S.Add(post(a1), post(a2), junk(a3.Child(), 20000))
	v.shows("cross-safe", a2)
	v.shows("cross-unsafe", b2)
	v.stop()
	delay(v.endpoints[n.S], chaintest.Receipts, 2300*time.Millisecond)
	v.start()
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a2.Hash, Reason: "a test"})
	must(t, err)
	n.A.Move(a1)
	b3 := n.B.Move(b1.Child(consume(n.A.Add(hello).Message(0))))
	v.within(20*time.Second, "cross-unsafe", b3)
}

// The voters hear A leave a posted block, whose batch the reader is still reading.
func TestSettlement_OnlyAReaderHearsSettlement(t *testing.T) {
	n, voters := threeVoters(t)
	r := n.configure("reader").start()
	a1, b1 := n.pair()
	r.shows("cross-unsafe", b1)
	for _, v := range voters {
		dead(v.endpoints[n.S])
	}
	time.Sleep(2 * time.Second)
	delay(r.endpoints[n.S], chaintest.Receipts, 2500*time.Millisecond)
	n.S.Add(post(a1), post(b1))
	time.Sleep(1100 * time.Millisecond)
	replace(a1)
	r.within(cascadeBound, "cross-safe", b1)
}

// Settlement's node is far away, or slow over its finalized tag.
func TestSettlement_FinalityIsSlowToBeRead(t *testing.T) {
	for _, c := range []struct {
		calls chaintest.Calls
		away  time.Duration
	}{{"", 600}, {`"finalized"`, 1100}} {
		t.Run(fmt.Sprint(c.calls, int(c.away)), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			s := n.S.Add(post(a1), post(b1))
			v.shows("cross-safe", b1)
			delay(v.endpoints[n.S], c.calls, c.away*time.Millisecond)
			time.Sleep(2 * time.Second)
			n.S.Finalize(s)
			v.within(20*time.Second, "finalized", b1)
		})
	}
}

// These attack the waits that keep a posted block from falling. `make attacks` runs them.

// A1 was posted and finalized at the end of an outage.
func TestSettlement_AStuckNodeAnswersLongBeforeOneWithABacklog(t *testing.T) {
	for _, gap := range []int{1000, 1500} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			v.stop()
			nodes[0].Lag(n.S.Head())
			delay(nodes[1], chaintest.Everything, 50*time.Millisecond)
			delay(nodes[2], chaintest.Everything, 200*time.Millisecond)
			for range gap {
				n.S.Add()
			}
			n.S.Finalize(n.S.Add(post(a1), post(b1)))
			replace(a1)
			v.start().shows("finalized", b1)
		})
	}
}

func TestSettlement_OneVoterIsCutOffWhileTheOthersReadABacklog(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	for _, v := range voters {
		v.kill()
		delay(v.endpoints[n.S], chaintest.Everything, 100*time.Millisecond)
	}
	dead(voters[0].endpoints[n.S])
	grow(n.S, 1000)
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	replace(a1)
	start(voters...)
	voters[1].shows("finalized", b1)
}

// The blocks after it are.
func TestSettlement_OneSettlementBlockIsNeverServed(t *testing.T) {
	if known.Bug(t, "C-slow-receipts", `B1 is\s+not vouched for\s+and not\s+invalid`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	s1 := n.S.Head().Child()
	forgets(v.endpoints[n.S], s1, func() {})
	n.S.Move(s1)
	defer n.keepProducing(n.S, 2*time.Second)()
	time.Sleep(time.Second)
	replace(a1)
	v.within(cascadeBound, "invalid", b1)
}
