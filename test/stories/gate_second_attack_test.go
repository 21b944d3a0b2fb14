//go:build floods

package stories

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/test/chaintest"
)

// A drops A1 to A3, and says so. It then goes back to A1 and builds on it, which two healthy replicas show. Only then does C consume B1.
func TestAnAnnouncementThatWasTakenBackFellsNothingThoughItsSequencerIsNotHeard(t *testing.T) {
	for _, trouble := range []string{"none", "its node dies", "one voter does not hear the chain"} {
		t.Run(trouble, func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(3)
			nodes, v := n.threeNodes(n.A, voters[:2]...), voters[0]
			start(voters...)
			a1, b1 := n.pair()
			above := grow(n.A, 2)
			v.shows("cross-unsafe", b1, above[1])
			if trouble == "one voter does not hear the chain" {
				dead(voters[2].endpoints[n.A])
			}
			cut := func(do func(*chaintest.Endpoint)) {
				for _, v := range voters {
					do(v.endpoints[n.S])
				}
			}
			cut(func(e *chaintest.Endpoint) { e.Hold(chaintest.Receipts) })
			n.S.Add()
			n.A.Move(a1.Parent)
			v.announces(a1, above[1])
			replace(above[0])
			v.hears(n.A)
			c1 := n.C.Add(consume(b1.Message(0)))
			v.hears(n.C)
			if trouble == "its node dies" {
				dead(nodes[0])
			}
			time.Sleep(1500 * time.Millisecond)
			cut((*chaintest.Endpoint).Heal)
			v.outlasts(3*time.Second, c1)
		})
	}
}

func TestX2TakenBackIdle(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add()
	n.A.Move(a1.Parent)
	v.announces(a1, a1)
	v.hears(n.A)
	n.A.Move(a1)
	v.outlasts(12*time.Second, b1)
	v.endpoints[n.S].Heal()
	v.outlasts(3*time.Second, b1)
}

func TestX3LiarHidesAnnouncement(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	above := grow(n.A, 2)
	v.shows("cross-unsafe", b1, above[1])
	nodes[0].Lag(a1.Child().Child())
	v.hears(n.A)
	rewind(nodes, above[1], a1.Parent)
	v.announces(a1, above[1])
	time.Sleep(11 * time.Second)
	t.Fatal(v.standing(b1))
}

func TestX4LowOnARival(t *testing.T) {
	for _, how := range []string{"old", "new", "oldalone"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			var nodes []*chaintest.Endpoint
			if how != "oldalone" {
				nodes = n.threeNodes(n.A, v)
			} else {
				v.follows(n.A).BlockTime = 2 * time.Second
			}
			v.start().hears(n.A)
			low := n.A.Head().Child(emit("low"))
			if how != "new" {
				v.shows("cross-unsafe", n.A.Move(low))
				v.hears(n.A)
				n.A.Move(low.Parent)
			}
			grow(n.A, 2)
			a3, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			v.hears(n.A)
			if nodes != nil {
				rewind(nodes, a3, low)
			} else {
				n.A.Move(low)
			}
			time.Sleep(20 * time.Second)
			t.Fatal(v.standing(b1), "; ", v.ask(checkOf(b1.Message(0), api.LocalUnsafe)))
		})
	}
}

func TestX5LowHeadRose(t *testing.T) {
	for _, how := range []string{"same", "lower", "peers cut"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(3)
			nodes := n.threeNodes(n.A, voters...)
			var cutOff atomic.Bool
			for _, v := range voters[1:] {
				url := proxy(t, nodes[0].URL, func(w http.ResponseWriter, _, reply []byte) {
					if !cutOff.Load() {
						_, _ = w.Write(reply)
					}
				})
				v.follows(n.A).Nodes[0], v.follows(n.A).Sequencer = url, url
			}
			start(voters...)
			n.A.Add(hello)
			a2, b1 := n.pair()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
			}
			time.Sleep(time.Second)
			nodes[0].Lag(a2.Parent)
			time.Sleep(5 * time.Second)
			voters[0].pause()
			nodes[0].Lag(nil)
			time.Sleep(600 * time.Millisecond)
			cutOff.Store(how == "peers cut")
			if nodes[0].Lag(a2.Parent); how == "lower" {
				nodes[0].Lag(a2.Parent.Parent)
			}
			voters[0].wake()
			voters[1].outlasts(5*time.Second, b1)
		})
	}
}

func TestX6SlowSettlement(t *testing.T) {
	for _, at := range []time.Duration{7000, 7500, 8000, 8500} {
		for _, away := range []time.Duration{700, 900} {
			t.Run(fmt.Sprint(int(at), "-", int(away)), func(t *testing.T) {
				n := newNetwork(t)
				v := n.configure("validator-0")
				nodes := n.threeNodes(n.A, v)
				a1, b1 := n.pair()
				v.start().shows("cross-unsafe", b1)
				v.hears(n.A)
				nodes[0].Lag(a1.Parent)
				time.Sleep(at * time.Millisecond)
				delay(v.endpoints[n.S], chaintest.Everything, away*time.Millisecond)
				n.S.Add(post(a1), post(b1))
				v.shows("cross-safe", b1)
			})
		}
	}
}

func TestX7FarProbe(t *testing.T) {
	for _, away := range []time.Duration{300, 550} {
		for _, lasts := range []time.Duration{5500, 7000} {
			t.Run(fmt.Sprint(int(away), "-", int(lasts)), func(t *testing.T) {
				n := newNetwork(t)
				v := n.configure("validator-0")
				var parted atomic.Bool
				v.follows(n.S).RPC = proxy(t, v.endpoints[n.S].URL, func(w http.ResponseWriter, _, reply []byte) {
					if parted.Load() {
						sleep.For(t.Context(), time.Minute)
						return
					}
					time.Sleep(away * time.Millisecond)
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
}

func TestX8SeenByAnother(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	v := voters[0]
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	for _, other := range voters[1:] {
		dead(other.endpoints[n.S])
	}
	old := n.S.Head()
	unread := old.Child()
	v.endpoints[n.S].Tamper(chaintest.Calls(`Receipts","params":["`+unread.Hash.Hex()), func(string) string { return "" })
	n.S.Move(unread.Child(post(a1), post(b1)))
	v.meetsFault(n.S, 3)
	time.Sleep(time.Second)
	for _, v := range voters {
		v.endpoints[n.S].Lag(old)
	}
	for _, other := range voters[1:] {
		other.endpoints[n.S].Heal()
		other.hears(n.S)
	}
	replace(a1)
	v.outlasts(4*time.Second, b1)
}

func TestX9AnnounceToAStaleVoter(t *testing.T) {
	for k := range 3 {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			n, voters := threeVoters(t)
			stale, rest := follower(voters)
			stale.shows("cross-unsafe", n.A.Add(hello))
			sequencer := stale.sequencerOf(n.A)
			stale.pause()
			a2, b1 := n.pair()
			rest[0].shows("cross-unsafe", b1)
			done := make(chan error)
			go func() { done <- sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.Child().Block) }()
			time.Sleep(100 * time.Millisecond)
			stale.wake()
			must(t, <-done)
			if got := rest[0].standing(b1); got != "invalid" {
				t.Fatalf("the call has returned, and B1 is %s", got)
			}
		})
	}
}

func TestX10AnnounceLastGone(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	sequencer := v.sequencerOf(n.A)
	n.A.Move(a1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.Block))
	n.A.Move(a2)
	v.hears(n.A)
	n.A.Move(a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.Block))
	if got := v.standing(b1); got != "invalid" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
}
