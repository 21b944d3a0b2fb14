//go:build timed

package stories

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// One of settlement's nodes is dead. One shows the true head and a made-up block on top of it in turn.
func TestNode_OneLiarFlickersBesideADeadNode(t *testing.T) {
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
			nodes[2].Lag(fake.Parent)
		}
	}(n.S.Head().Child())
	n.S.Add() // Settlement goes on without the made-up block.
	time.Sleep(2 * time.Second)
	replace(a1)
	v.waitsForSettlement(b1)
	nodes[1].Heal()
	v.invalidatesInTime(b1, time.Now())
}

// The liar serves the headers of a long branch one by one. The honest node is four blocks ahead of the agreed log.
func TestNode_OneLiarFeignsABacklogBesideADeadNode(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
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
	time.Sleep(2 * time.Second)
	replace(a1)
	v.waitsForSettlement(b1)
	nodes[1].Heal()
	v.invalidatesInTime(b1, time.Now())
}

// staysValid demands that a block's first log is valid at every look, for some time.
func (v *node) staysValid(lasting time.Duration, b *block) {
	v.t.Helper()
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(100 * time.Millisecond) {
		if got := v.ask(checkOf(b.Message(0), api.LocalUnsafe)); !strings.HasPrefix(got, "valid") {
			v.t.Fatalf("after %v, the answer about %v is %s", time.Since(began), b, got)
		}
	}
}

// dripper returns the URL of a node that answers some requests for receipts with a space a second.
func dripper(t testing.TB, behind string, when func(request []byte) bool) string {
	return proxy(t, behind, func(w http.ResponseWriter, request, reply []byte) {
		for bytes.Contains(request, []byte("Receipts")) && when(request) && t.Context().Err() == nil {
			if _, err := w.Write([]byte(" ")); err != nil {
				return
			}
			w.(http.Flusher).Flush()
			time.Sleep(time.Second)
		}
		_, _ = w.Write(reply)
	})
}

// padding returns the URL of a node that puts white space in its true receipts. Each of
// its first megabytes takes nearly twice as long as the last, and then it sends thirty.
func padding(t testing.TB, behind string) string {
	var reads atomic.Int64
	return proxy(t, behind, func(w http.ResponseWriter, request, reply []byte) {
		if before, after, isList := bytes.Cut(reply, []byte(`"result":[`)); isList && bytes.Contains(request, []byte(chaintest.Receipts)) {
			k, pieces, began := reads.Add(1), 32, time.Now()
			if k > 7 {
				pieces *= 30
			}
			perMegabyte := min(15*time.Millisecond<<min(k-1, 7), 800*time.Millisecond)
			_, _ = fmt.Fprintf(w, `%s"result":[`, before)
			for piece := range pieces {
				if _, err := w.Write(bytes.Repeat([]byte(" "), 32<<10)); err != nil || t.Context().Err() != nil {
					return
				}
				w.(http.Flusher).Flush()
				time.Sleep(time.Until(began.Add(perMegabyte * time.Duration(piece) / 32)))
			}
			reply = after
		}
		_, _ = w.Write(reply)
	})
}

func TestNode_OneLiarPadsSettlementsReceipts(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	v.follows(n.S).Nodes[2] = padding(t, nodes[2].URL)
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	defer n.keepProducing(n.S, 500*time.Millisecond)()
	v.staysValid(40*time.Second, b1)
}

// It is the first to show each block, and so the first to be asked.
func TestNode_TheSequencersNodePadsItsReceipts(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	liar := padding(t, nodes[0].URL)
	v.follows(n.A).Nodes[0], v.follows(n.A).Sequencer = liar, liar
	delay(nodes[1], chaintest.Heads, 5*time.Millisecond)
	delay(nodes[2], chaintest.Heads, 5*time.Millisecond)
	v.start()
	for range 15 {
		_, b := n.pair()
		v.within(cascadeBound, "cross-unsafe", b)
	}
}

// geth answers debug_getRawReceipts of a block that it lacks with an empty list.
func TestNode_TheSequencersNodeDripsBesideTrailingReplicas(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	a0 := n.A.Head()
	var trailing atomic.Bool
	trailing.Store(true)
	for k := 1; k < 3; k++ {
		nodes[k].Lag(a0)
		v.follows(n.A).Nodes[k] = proxy(t, nodes[k].URL, func(w http.ResponseWriter, request, reply []byte) {
			if bytes.Contains(request, []byte("debug_getRawReceipts")) && trailing.Load() {
				id, _, _ := strings.Cut(string(request), `,"method"`)
				reply = []byte(id + `,"result":[]}`)
			}
			_, _ = w.Write(reply)
		})
	}
	liar := dripper(t, nodes[0].URL, func([]byte) bool { return true })
	v.follows(n.A).Nodes[0], v.follows(n.A).Sequencer = liar, liar
	v.start().hears(n.A)
	_, b1 := n.pair()
	time.Sleep(600 * time.Millisecond)
	trailing.Store(false)
	nodes[1].Lag(nil)
	nodes[2].Lag(nil)
	v.within(cascadeBound, "cross-unsafe", b1)
}

// The block is dropped before its receipts are read, and the honest nodes forget it.
func TestNode_OneLiarDripsASettlementBlockThatWasDropped(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	var dripped atomic.Pointer[block]
	v.follows(n.S).Nodes[2] = dripper(t, nodes[2].URL, func(r []byte) bool {
		b := dripped.Load()
		return b != nil && bytes.Contains(r, []byte(b.Hash.Hex()))
	})
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	s0 := n.S.Head()
	s1 := s0.Child()
	dripped.Store(s1)
	for _, e := range nodes[:2] {
		forgets(e, s1, func() { n.S.Move(s0.Child()); n.S.Forget(s1) })
	}
	n.S.Move(s1)
	v.staysValid(25*time.Second, b1)
}

// B consumes a fallen log. A drops its rival too, while that is read again.
func TestNode_OneLiarDripsASourceThatWasDropped(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	a1 := n.A.Add(hello)
	rival := a1.Parent.Child(emit("other"))
	var late atomic.Bool
	v.follows(n.A).Nodes[2] = dripper(t, nodes[2].URL, func(r []byte) bool { return late.Load() && bytes.Contains(r, []byte(rival.Hash.Hex())) })
	v.start().shows("cross-unsafe", a1)
	v.shows("cross-unsafe", n.A.Move(rival))
	late.Store(true)
	third := a1.Parent.Child()
	for _, e := range nodes[:2] {
		forgets(e, rival, func() { n.A.Move(third) })
	}
	v.within(cascadeBound, "invalid", n.B.Add(consume(a1.Message(0))))
}

// The liar serves the headers of a long branch one by one.
func TestNode_OneLiarMakesUpABacklogBesideADeadNode(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	dead(nodes[1])
	fake := n.S.Head()
	for range 2000 {
		fake = fake.Child()
	}
	n.S.Add() // Settlement goes on without that branch.
	nodes[2].Lag(fake)
	nodes[2].Tamper(chaintest.Everything, func(reply string) string {
		if strings.HasPrefix(reply, "[") {
			return ""
		}
		time.Sleep(100 * time.Millisecond)
		return reply
	})
	time.Sleep(2 * time.Second)
	replace(a1)
	v.waitsForSettlement(b1)
	nodes[1].Heal()
	v.within(cascadeBound, "invalid", b1)
}

func TestNode_OneLiarMakesUpABacklogBesideSlowReceipts(t *testing.T) {
	for _, liar := range []bool{false, true} {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			if liar {
				fake := n.S.Head()
				for range 2000 {
					fake = fake.Child()
				}
				nodes[2].Lag(fake)
				nodes[2].Tamper(chaintest.Everything, func(reply string) string {
					if strings.HasPrefix(reply, "[") || strings.Contains(reply, `"logs"`) {
						return ""
					}
					time.Sleep(100 * time.Millisecond)
					return reply
				})
			} else {
				dead(nodes[2])
			}
			delay(nodes[0], chaintest.Receipts, 1300*time.Millisecond)
			delay(nodes[1], chaintest.Receipts, 1300*time.Millisecond)
			defer n.keepProducing(n.S, 500*time.Millisecond)()
			time.Sleep(4 * time.Second)
			replace(a1)
			v.within(cascadeBound, "invalid", b1)
		})
	}
}

func TestNode_OneLiarHoldsBackMisplacedHeaders(t *testing.T) {
	for _, count := range []int{1, 20} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.A, v)
			var slow atomic.Int64
			v.follows(n.A).Nodes[2] = proxy(t, nodes[2].URL, func(w http.ResponseWriter, request, reply []byte) {
				if bytes.Contains(request, []byte("ByHash")) {
					time.Sleep(time.Duration(slow.Load()))
				}
				_, _ = w.Write(reply)
			})
			a1, b1 := n.pair()
			v.start().shows("cross-unsafe", b1)
			// The liar is quick, and overtakes the others.
			delay(nodes[0], chaintest.Everything, 100*time.Millisecond)
			delay(nodes[1], chaintest.Everything, 100*time.Millisecond)
			for range 6 {
				v.shows("cross-unsafe", n.A.Add(hello))
			}
			// It then teaches that a header takes long.
			slow.Store(int64(600 * time.Millisecond))
			nodes[2].Lag(n.A.Head().Child().Child())
			time.Sleep(1500 * time.Millisecond)
			nodes[2].Lag(nil)
			slow.Store(int64(3 * time.Second))
			n.S.Add(misplacedBatches(a1, count)...)
			time.Sleep(time.Second)
			v.keeps("cross-unsafe", b1)
		})
	}
}
