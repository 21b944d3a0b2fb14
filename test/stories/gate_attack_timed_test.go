//go:build floods

package stories

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// Settlement's node is healthy, 300 ms away, and slow over the receipts of A1's batch. A never drops A1: its sequencer's node
// only stays a block lower. The voter is paused for 0.9 s now and then.
func TestAttackAShortPauseIsNoOutageOfSettlement(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).RPC = proxy(t, v.endpoints[n.S].URL, slowly(300*time.Millisecond, 0))
	t.Cleanup(v.endpoints[n.S].Heal) // The proxy cannot close while a reply is held.
	nodes := n.threeNodes(n.A, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add(post(a1), post(b1))
	v.outlasts(5*time.Second, b1)
	for range 3 {
		v.pause()
		time.Sleep(900 * time.Millisecond)
		v.wake()
		v.outlasts(time.Second, b1)
	}
	v.endpoints[n.S].Heal()
	v.shows("cross-safe", b1)
}

// A never drops A1. Its sequencer's node is a block lower twice, for 5 s each time. Two voters see it catch up in between.
func TestAttackALowHeadRoseWhileOneVoterWasBrieflyPaused(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	nodes := n.threeNodes(n.A, voters...)
	start(voters...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	time.Sleep(time.Second)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	voters[0].pause()
	nodes[0].Lag(nil)
	time.Sleep(900 * time.Millisecond)
	nodes[0].Lag(a1.Parent)
	voters[0].wake()
	voters[1].outlasts(5*time.Second, b1)
}

// The node is not healthy, as its replies are over a second old. So settlement is not reached.
func TestAttackLateSettlementIsTooFarAwayToBeRecorded(t *testing.T) {
	for _, away := range []time.Duration{700, 1100, 1800} {
		t.Run(fmt.Sprint(int(away), " ms"), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			delay(v.endpoints[n.S], chaintest.Everything, away*time.Millisecond)
			time.Sleep(5 * time.Second)
			n.S.Add()
			replace(a1)
			v.fellsInTime(b1, time.Now())
		})
	}
}

// One of settlement's nodes is dead. One shows the true head and a made-up block on top of it in turn.
func TestAttackLateOneLiarFlickersBesideADeadNode(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	dead(nodes[1])
	go func(fake *block) {
		for ; t.Context().Err() == nil; time.Sleep(400 * time.Millisecond) {
			nodes[2].Lag(fake)
			time.Sleep(400 * time.Millisecond)
			nodes[2].Lag(nil)
		}
	}(n.S.Head().Child())
	time.Sleep(2 * time.Second)
	replace(a1)
	v.fellsInTime(b1, time.Now())
}

// Settlement's only node comes back from an old disk, on a block that a reorganization has dropped, and stays there.
func TestAttackLateSettlementsNodeIsStuckOnADroppedBlock(t *testing.T) {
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
	v.fellsInTime(b, p.rebuilds(a))
}

// A rewinds, and builds a rival late or never. Settlement's node hangs shortly before it would have been read.
func TestAttackLateSettlementHangsAsALowHeadEnds(t *testing.T) {
	for name, c := range map[string]struct {
		rival bool
		hangs time.Duration
	}{"no rival": {false, 8900 * time.Millisecond}, "a rival": {true, 8 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			if !c.rival && known.Bug(t, "C-settlement-hangs", `LATE: B\d+ is invalid: after 1[0-2]`) {
				return
			}
			p := newPaced(t, 1).run()
			a, b := p.source()
			cause := p.rewinds(a)
			p.validators[0].endpoints[p.S].HoldFrom(cause.Add(c.hangs), chaintest.Everything)
			if c.rival {
				time.Sleep(7500 * time.Millisecond)
				p.rebuilds(a)
			}
			p.validators[0].fellsInTime(b, cause)
		})
	}
}

// Settlement is dead, and so is one voter. Another is paused for 1.2 s in every 6.
func TestAttackLateShortPausesPutOffAnOutage(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
		dead(v.endpoints[n.S])
	}
	voters[2].kill()
	var running time.Duration
	for round := 0; voters[0].standing(b1) != "invalid"; round++ {
		if running > 2*cascadeBound {
			t.Fatalf("LATE: B1 is not invalid after %v with a quorum", running)
		}
		voters[1].pause()
		time.Sleep(1200 * time.Millisecond)
		if voters[1].wake(); round == 0 {
			replace(a1)
		}
		time.Sleep(4800 * time.Millisecond)
		running += 4800 * time.Millisecond
	}
}

// A partition swallows the requests to settlement, in which A1 is posted. It has healed when A leaves A1.
func TestAttackARequestThatAPartitionSwallowedIsNoOutage(t *testing.T) {
	for _, lasts := range []time.Duration{5500, 6000, 6500, 7000} {
		t.Run(fmt.Sprint(int(lasts), " ms"), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			var parted atomic.Bool
			v.follows(n.S).RPC = proxy(t, v.endpoints[n.S].URL, func(w http.ResponseWriter, _, reply []byte) {
				if parted.Load() {
					sleep.For(t.Context(), time.Minute)
					return
				}
				_, _ = w.Write(reply)
			})
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			parted.Store(true)
			n.S.Add(post(a1), post(b1))
			time.Sleep(lasts * time.Millisecond)
			parted.Store(false)
			replace(a1)
			v.shows("cross-safe", b1)
		})
	}
}

// Each poll finds several new blocks, whose headers take a second round trip.
func TestAttackLateSettlementIsQuickAndTooFarAway(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	delay(v.endpoints[n.S], chaintest.Everything, 1200*time.Millisecond)
	defer n.keepProducing(n.S, 500*time.Millisecond)()
	time.Sleep(8 * time.Second)
	replace(a1)
	v.fellsInTime(b1, time.Now())
}

// C consumes A1 while its announcement waits. A builds nothing, and its replicas keep the old branch.
func TestAttackLateAConsumerComesWhileAnAnnouncementWaits(t *testing.T) {
	for _, sequencer := range []string{"is low", "dies"} {
		t.Run("the sequencer's node "+sequencer, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			v.follows(n.A).BlockTime = chainPace
			v.start()
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			if nodes[0].Lag(a1.Parent); sequencer == "dies" {
				dead(nodes[0])
			}
			v.announces(a1, a1)
			c1 := n.C.Add(consume(a1.Message(0)))
			v.within(cascadeBound, "invalid", c1)
		})
	}
}
