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

// The sequencer rewinds, and takes 7 s to build again.
func TestRollback_SplitHearingAndASlowRebuild(t *testing.T) {
	p := newPaced(t, 3).run()
	a, b := p.source()
	p.split()
	cause := p.rewinds(a)
	time.Sleep(7 * time.Second)
	p.rebuilds(a)
	p.validators[1].invalidatesInTime(b, cause)
}

// A wait for settlement, whose node is paused, lets a rival that has been seen go unreported.
func TestRollback_ARivalIsDroppedWhileSettlementIsPaused(t *testing.T) {
	p := newPaced(t, 3).run()
	a, b := p.source()
	cut(p.S, p.validators...)
	time.Sleep(2 * time.Second)
	p.rewinds(a)
	time.Sleep(7 * time.Second)
	p.do(func() { replace(a) })
	time.Sleep(600 * time.Millisecond)
	p.rewinds(a)
	p.validators[0].invalidatesOnceSettlementIsBack(b)
}

// A rival branch takes longer to read than a reply counts for.

func TestRollback_ALongRivalBranchKeepsChanging(t *testing.T) {
	for _, depth := range []int{1, 300} {
		t.Run(fmt.Sprint("in place of ", depth), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1, grow(n.A, depth)[depth-1])
			delay(v.endpoints[n.A], chaintest.Everything, 100*time.Millisecond)
			branch := func() {
				head := a1.Parent
				for range 300 {
					head = head.Child()
				}
				n.A.Move(head)
			}
			branch()
			cause := time.Now()
			go func() {
				for time.Sleep(700 * time.Millisecond); t.Context().Err() == nil; time.Sleep(700 * time.Millisecond) {
					branch()
				}
			}()
			v.invalidatesInTime(b1, cause)
		})
	}
}

// At each poll A's only node shows another of three rival branches of two blocks, and it serves only the present one by hash.
func TestRollback_ShortRivalBranchesTakeTurns(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	var rivals atomic.Pointer[[]*block]
	var polls atomic.Int64
	v.follows(n.A).RPC = proxy(t, v.endpoints[n.A].URL, func(w http.ResponseWriter, request, reply []byte) {
		if all := rivals.Load(); all != nil && bytes.Contains(request, []byte(chaintest.Heads)) {
			n.A.Move((*all)[polls.Add(1)%3])
		} else if all != nil && bytes.Contains(request, []byte("ByHash")) {
			if head := n.A.Head(); !bytes.Contains(request, []byte(head.Hash.Hex())) && !bytes.Contains(request, []byte(head.Parent.Hash.Hex())) {
				w.WriteHeader(http.StatusNotFound)
				return
			}
		}
		_, _ = w.Write(reply)
	})
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	rivals.Store(&[]*block{a1.Parent.Child().Child(), a1.Parent.Child().Child(), a1.Parent.Child().Child()})
	v.invalidatesInTime(b1, time.Now())
}

// Each poll finds several new blocks.
func TestRollback_AQuickChainIsFarAway(t *testing.T) {
	for _, c := range []struct{ pace, away time.Duration }{{250, 350}, {20, 200}} {
		t.Run(fmt.Sprint(int(c.pace), "-", int(c.away)), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			delay(v.endpoints[n.A], chaintest.Everything, c.away*time.Millisecond)
			replace(a1)
			defer n.keepProducing(n.A, c.pace*time.Millisecond)()
			grow(n.A, 8)
			v.within(cascadeBound, "invalid", b1)
		})
	}
}

// One replica trails by nearly a second, the other stays, and the next block is late.
func TestRollback_OneRivalAndATrailingReplica(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	v.follows(n.A).BlockTime = 4 * time.Second
	v.start()
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	nodes[1].Lag(a1)
	nodes[2].Lag(a1)
	delay(nodes[1], chaintest.Heads, 150*time.Millisecond)
	replace(a1)
	time.Sleep(980 * time.Millisecond)
	nodes[1].Lag(nil)
	v.within(cascadeBound-time.Second, "invalid", b1)
}

// One voter sees a rival for one poll, and then does not hear A. Much later A1 is posted, and A leaves it.
func TestRollback_ARivalWasSeenOnceLongAgo(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	v := voters[0]
	v.shows("cross-unsafe", b1)
	e := v.endpoints[n.A]
	rival := a1.Parent.Child()
	var shown atomic.Bool
	e.Tamper(chaintest.Everything, func(reply string) string {
		if shown.Load() {
			return ""
		}
		if strings.Contains(reply, rival.Hash.Hex()) {
			shown.Store(true)
			n.A.Move(a1)
		}
		return reply
	})
	for _, other := range voters[1:] {
		other.endpoints[n.A].Lag(a1)
	}
	n.A.Move(rival)
	waitFor(t, "one poll", shown.Load)
	for _, other := range voters[1:] {
		other.endpoints[n.A].Lag(nil)
	}
	time.Sleep(13 * time.Second)
	for _, v := range voters {
		delay(v.endpoints[n.S], chaintest.Receipts, 3*time.Second)
	}
	n.S.Add(post(a1), post(b1))
	time.Sleep(1500 * time.Millisecond)
	n.A.Move(rival)
	e.Heal()
	v.shows("cross-safe", b1)
}

// Only one voter reads C's batch. Its record is lost, unless that voter leads, and settlement then dies.
func TestRollback_AnotherChainPostsTheHashOfABlockThatIsDropped(t *testing.T) {
	for k := range 3 {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			n, voters := threeVoters(t)
			a1, b1 := n.pair()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
			}
			for j, v := range voters {
				if j != k {
					dead(v.endpoints[n.S])
					v.pause()
				}
			}
			time.Sleep(2 * time.Second)
			n.S.Add(post(&block{Chain: n.C, Parent: a1, Block: api.Block{Number: 7, Hash: a1.Hash}}))
			time.Sleep(time.Second)
			dead(voters[k].endpoints[n.S])
			time.Sleep(7 * time.Second)
			for j, v := range voters {
				if j != k {
					dead(v.endpoints[n.A])
					v.wake()
				}
			}
			time.Sleep(3 * time.Second)
			replace(a1)
			voters[k].invalidatesOnceSettlementIsBack(b1)
		})
	}
}
