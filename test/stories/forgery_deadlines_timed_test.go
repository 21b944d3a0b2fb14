//go:build timed

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestForgery_SplitHearingAndAForgery(t *testing.T) {
	p := newPaced(t, 3).run()
	a, _ := p.source()
	p.split()
	var forgery *block
	p.do(func() { forgery = p.C.Add(consume(forged(a.Message(0)))) })
	p.validators[0].invalidatesInTime(forgery, time.Now())
}

// Forged batches wait behind each other, and the chain's real block behind them all.
func TestForgery_TwentyForgedBatchesInARow(t *testing.T) {
	p := newPaced(t, 1).run()
	v := p.validators[0]
	var source, real *block
	p.do(func() { source = p.C.Add(hello) })
	v.shows("cross-unsafe", source)
	p.do(func() {
		genesis := p.anchors[p.A]
		var batches []chaintest.Log
		for range 20 {
			batches = append(batches, post(genesis.Child(consume(forged(source.Message(0))))))
		}
		for real = p.A.Head(); real.Parent != genesis; {
			real = real.Parent
		}
		p.S.Add(append(batches, post(real))...)
	})
	due(t, fmt.Sprint(real, " is cross-safe"), time.Now(), recoveryBound, func() bool { return v.standing(real) == "cross-safe" })
}

// B's first message is a forgery of a final block of C, whose node has crashed. That cannot be read a second time.
// Its second message is a true one of A, which A then rolls back.
func TestForgeryThatCannotBeReadAgainHidesARollback(t *testing.T) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	n.S.Finalize(n.S.Add(post(c1)))
	v.says(c1.Message(0), "valid finalized")
	v.shows("cross-unsafe", a1)
	dead(v.endpoints[n.C])
	b1 := n.B.Add(consume(forged(c1.Message(0))), consume(a1.Message(0)))
	time.Sleep(2 * time.Second)
	replace(a1)
	v.invalidatesInTime(b1, time.Now())
}

// Each rival of A1 is gone before its receipts have been read twice.
func TestForgery_RivalsChangeFasterThanAForgeryIsRefuted(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	delay(v.endpoints[n.A], chaintest.Receipts, 300*time.Millisecond)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			replace(a1)
		}
	}()
	v.within(cascadeBound, "invalid", n.B.Add(consume(forged(a1.Message(0)))))
}

// Two of each three nodes are healthy, and about 400 ms away.
func TestForgeryAmongDistantNodes(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := append(n.threeNodes(n.S, v), n.threeNodes(n.A, v)...)
	v.follows(n.A).BlockTime = 2 * time.Second
	settlesInSlots(2 * time.Second)(v)
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	n.A.Pause() // It keeps its own pace.
	for k, e := range nodes {
		if delay(e, chaintest.Everything, time.Duration(330+20*k)*time.Millisecond); k%3 == 2 {
			dead(e)
		}
	}
	awaitWholeSecond()
	defer n.keepProducing(n.A, 2*time.Second)()
	time.Sleep(3 * time.Second)
	v.within(cascadeBound, "invalid", n.C.Add(consume(forged(a1.Message(0)))))
}
