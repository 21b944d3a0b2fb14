//go:build timed

package stories

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/test/chaintest"
)

// The wait that keeps a posted block from falling must also end. In these A1 is never posted, and B must be told in time.
func TestSettlement_TheWaitForSettlementEnds(t *testing.T) {
	const flapsFor = 15 * time.Second
	for name, trouble := range map[string]func(*testing.T, *network, []*chaintest.Endpoint){
		"it is down": func(_ *testing.T, _ *network, nodes []*chaintest.Endpoint) {
			for _, e := range nodes {
				dead(e)
			}
		},
		"it keeps replacing its newest block": func(t *testing.T, n *network, nodes []*chaintest.Endpoint) {
			for _, e := range nodes {
				delay(e, chaintest.Receipts, 500*time.Millisecond)
			}
			go func(newest *block, began time.Time) {
				for ; time.Since(began) < flapsFor && t.Context().Err() == nil; time.Sleep(300 * time.Millisecond) {
					replace(newest)
				}
			}(n.S.Add(), time.Now())
		},
		"it is quick, far away and slow over receipts": func(t *testing.T, n *network, nodes []*chaintest.Endpoint) {
			for _, e := range nodes {
				e.Tamper(chaintest.Everything, func(reply string) string {
					if time.Sleep(250 * time.Millisecond); strings.Contains(reply, `"logs"`) {
						time.Sleep(950 * time.Millisecond)
					}
					return reply
				})
			}
			t.Cleanup(n.keepProducing(n.S, 250*time.Millisecond))
		},
		"one node is dead, and one trails by 15 s": func(t *testing.T, n *network, nodes []*chaintest.Endpoint) {
			dead(nodes[1])
			delay(nodes[0], chaintest.Receipts, 100*time.Millisecond)
			delay(nodes[2], chaintest.Receipts, 100*time.Millisecond)
			nodes[2].Lag(n.S.Head())
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(time.Second) {
					b := n.S.Add()
					time.AfterFunc(15*time.Second, func() { nodes[2].Lag(b) })
				}
			}()
			time.Sleep(15 * time.Second)
		},
		"one node is dead, one makes up a backlog, and the third is ahead": func(_ *testing.T, n *network, nodes []*chaintest.Endpoint) {
			dead(nodes[1])
			fake := n.S.Head()
			for range 2000 {
				fake = fake.Child()
			}
			nodes[2].Lag(fake)
			nodes[2].Tamper(chaintest.Everything, func(reply string) string {
				if strings.HasPrefix(reply, "[") {
					return ""
				}
				time.Sleep(100 * time.Millisecond)
				return reply
			})
			grow(n.S, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			trouble(t, n, nodes)
			time.Sleep(3 * time.Second)
			replace(a1)
			if name == "it is down" || strings.HasPrefix(name, "one node is dead") {
				v.invalidatesOnceSettlementIsBack(b1, nodes...)
				return
			}
			if name == "it keeps replacing its newest block" { // A branch shows nothing unposted until it has grown.
				time.Sleep(time.Second)
				v.neverSays(flapsFor-4*time.Second, "valid", a1.Message(0), api.LocalUnsafe)
			}
			began := time.Now()
			v.within(cascadeBound, "invalid", b1)
			t.Log("it took", time.Since(began))
		})
	}
}

// Settlement's node is healthy, 300 ms away, and slow over the receipts of A1's batch. A never drops A1: its sequencer's node
// only stays a block lower. The voter is paused for 0.9 s now and then.
func TestSettlement_AShortPauseIsNoOutageOfSettlement(t *testing.T) {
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

// Settlement is dead, and so is one voter. Another is paused for 1.2 s in every 6.
func TestSettlement_ShortPausesPutOffAnOutage(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
		dead(v.endpoints[n.S])
	}
	voters[2].kill()
	var running time.Duration
	for round := 0; voters[0].standing(b1) != "invalid"; round++ {
		if running > cascadeBound {
			voters[0].neverSays(time.Second, "valid", b1.Message(0), api.LocalUnsafe)
			voters[0].endpoints[n.S].Heal()
		}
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
	if voters[0].endpoints[n.S].Faulty() {
		t.Errorf("WRONG: B1 is invalid after %v, while nobody has read settlement", running)
	}
}

// A partition swallows the requests to settlement, in which A1 is posted. It has healed when A leaves A1.
func TestSettlement_ARequestThatAPartitionSwallowedIsNoOutage(t *testing.T) {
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

// A never drops A1: its sequencer's node only stays a block lower. A1 is posted just before those 8 s end.
// From then on settlement's node takes 0.9 s over each reply. No request fails.
func TestSettlement_ASlowReplyIsNoOutageOfSettlement(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	settlesSteadily(v)
	v.start()
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(7900 * time.Millisecond)
	delay(v.endpoints[n.S], chaintest.Everything, 900*time.Millisecond)
	n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", b1)
}

// This is TestSettlement_ARequestThatAPartitionSwallowedIsNoOutage, but settlement's node is 550 ms away.
func TestSettlement_AProbeOfADistantNodeIsNoOutage(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	settlesSteadily(v)
	var parted atomic.Bool
	v.follows(n.S).RPC = proxy(t, v.endpoints[n.S].URL, func(w http.ResponseWriter, _, reply []byte) {
		if parted.Load() {
			sleep.For(t.Context(), time.Minute)
			return
		}
		time.Sleep(550 * time.Millisecond)
		_, _ = w.Write(reply)
	})
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	parted.Store(true)
	n.S.Add(post(a1), post(b1))
	time.Sleep(5500 * time.Millisecond)
	parted.Store(false)
	replace(a1)
	v.shows("cross-safe", b1)
}

// answerInTurn leaves the last of settlement's three nodes dead. Each of the others answers for 0.4 s in every 2.9 s,
// and never at the same time. The channel tells of each round's end.
func (n *network) answerInTurn(nodes []*chaintest.Endpoint) <-chan struct{} {
	for _, e := range nodes {
		dead(e)
	}
	n.t.Cleanup(n.keepProducing(n.S, time.Second))
	rounds := make(chan struct{})
	go func() {
		for sleep.For(n.t.Context(), 1700*time.Millisecond) {
			for _, e := range nodes[:2] {
				e.Heal()
				time.Sleep(400 * time.Millisecond)
				dead(e)
				time.Sleep(200 * time.Millisecond)
			}
			select {
			case rounds <- struct{}{}:
			default:
			}
		}
	}()
	return rounds
}

func TestSettlementsNodesAnswerBrieflyInTurn(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	n.answerInTurn(nodes)
	time.Sleep(3 * time.Second)
	replace(a1)
	// Two nodes do answer within a second of each other. That can make a reading, so the notice may come before the third is back.
	time.Sleep(2 * time.Second)
	v.neverSays(cascadeBound, "valid", b1.Message(0), api.LocalUnsafe)
	nodes[2].Heal()
	v.isInvalidBy(time.Now(), b1)
}

// Here A1 is posted just after two nodes have answered, so any notice would be false.
func TestSettlement_NodesThatAnswerInTurnInvalidateNoPostedBlock(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	<-n.answerInTurn(nodes)
	n.S.Add(post(a1), post(b1))
	replace(a1)
	v.outlasts(cascadeBound+2*time.Second, b1)
	nodes[2].Heal()
	v.shows("cross-safe", b1)
}

// Settlement's node hangs. The only voter runs for 0.9 s at a time, and is paused for 0.35 s in between.
func TestSettlement_BriefPausesWhileSettlementHangs(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	cut(n.S, v)
	time.Sleep(2 * time.Second)
	replace(a1)
	const run = 900 * time.Millisecond
	stutter := func() {
		v.pause()
		time.Sleep(350 * time.Millisecond)
		v.wake()
		time.Sleep(run)
	}
	for range cascadeBound / run {
		stutter()
	}
	v.neverShows(lookPace, "invalid", b1)
	v.neverSays(lookPace, "valid", b1.Message(0), api.LocalUnsafe)
	v.endpoints[n.S].Heal()
	for running := time.Duration(0); v.standing(b1) != "invalid"; running += run {
		if running > cascadeBound {
			t.Fatalf("LATE: B1 is not invalid after %v with a quorum", running)
		}
		stutter()
	}
}
