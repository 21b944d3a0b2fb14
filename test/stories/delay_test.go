package stories

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// In these stories a node is slow at just the wrong moment, or a chain makes use of one that is.

// delay has a node take a while over some of its replies.
func delay(e *chaintest.Endpoint, calls chaintest.Calls, by time.Duration) {
	e.Tamper(calls, func(reply string) string {
		time.Sleep(by)
		return reply
	})
}

// The sequencer's node comes back one block lower, and stays there for longer than a dip. Both replicas keep rising.
func TestASequencersNodeThatStaysBehindCausesNoRetry(t *testing.T) {
	n, v, nodes := replicated(t)
	a := grow(n.A, 2)
	v.shows("cross-unsafe", a[1])
	v.hears(n.A)
	nodes[0].Lag(a[0])
	defer n.keepProducing(n.A, time.Second)()
	b1 := n.B.Add(consume(a[1].Message(0)))
	time.Sleep(10 * time.Second)
	inARow := 0 // It used to be valid only for a moment after each new block.
	waitFor(t, "a second of valid answers", func() bool {
		if inARow++; v.ask(checkOf(b1.Message(0), api.LocalUnsafe)) != "valid cross-unsafe" {
			inARow = 0
		}
		return inARow >= int(time.Second/lookPace)
	})
	v.told()
}

// Each rival of A1 is gone before its receipts have been read twice.
func TestRivalsThatChangeFasterThanTheyAreReadHideNoLateConsumer(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	delay(v.endpoints[n.A], chaintest.Receipts, 600*time.Millisecond)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			replace(a1)
		}
	}()
	v.shows("rolled-back", a1)
	v.shows("invalid", n.B.Add(consume(a1.Message(0))))
}

// No rival of A1 can be read at all, so only A1's own fall can doom its consumer.
func TestRivalsThatAreNeverReadHideNoLateConsumer(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.A].Hold(chaintest.Receipts)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			replace(a1)
		}
	}()
	v.shows("rolled-back", a1)
	v.shows("invalid", n.B.Add(consume(a1.Message(0))))
}

// X looks forged under Y. While it is read again, Y proves misplaced, and the next batch puts X on Q, where it is misplaced too.
func TestABlockThatMovesDuringItsSecondReadingIsNotRefuted(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	z := a1.Parent.Child(emit("other"))
	y, q := z.Child(), a1.Child()
	x := y.Child(consume(z.Message(0)))
	var reads atomic.Int64
	rereading := make(chan struct{})
	v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string {
		if strings.Contains(reply, `"hash":"`+y.Hash.Hex()) {
			select {
			case <-rereading:
			case <-time.After(3 * time.Second): // There need be no second reading.
			}
		} else if strings.Contains(reply, `"blockHash":"`+x.Hash.Hex()) && reads.Add(1) == 2 {
			close(rereading)
			time.Sleep(1500 * time.Millisecond)
		}
		return reply
	})
	n.S.Add(post(a1), misnumbered(a1, y, x), misnumbered(a1, q, x))
	v.shows("cross-safe", q)
	time.Sleep(2 * time.Second)
	v.keeps("cross-safe", q)
	v.told()
}

// While the cluster is down, A1 is posted and becomes final, and A leaves it. Reading settlement up to that batch takes over 7 s.
func TestCatchingUpWithSettlementRollsBackNothingPosted(t *testing.T) {
	for _, how := range []string{"a rival", "an announcement", "an announcement after a restore"} {
		t.Run(how, func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			sequencer, backup := v.sequencerOf(n.A), filepath.Join(t.TempDir(), "backup")
			v.saveBackup(backup)
			v.kill()
			grow(n.S, 255)
			n.S.Finalize(n.S.Add(post(a1), post(b1)))
			restored := strings.HasSuffix(how, "restore")
			if restored {
				v.restoreFrom(backup)
			} else if how == "a rival" {
				replace(a1)
			}
			delay(v.endpoints[n.S], chaintest.Receipts, 450*time.Millisecond)
			if v.start(); restored {
				v.confirm()
			}
			if how != "a rival" {
				_ = sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block) // It may be told to try again.
			}
			v.shows("finalized", b1, a1)
		})
	}
}

// Settlement's first node refuses batches of requests, and would take ten minutes over these headers.
func TestOneSlowNodeHoldsUpNoRestore(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes, backup := n.threeNodes(n.S, v), filepath.Join(t.TempDir(), "backup")
	v.start().saveBackup(backup)
	v.stop()
	grow(n.S, 300)
	var served atomic.Int64
	nodes[0].Tamper("eth_getBlockBy", func(reply string) string {
		if reply[0] == '[' {
			return ""
		} else if served.Add(1) < 20 { // After that it hurries, so that a failure ends.
			time.Sleep(2 * time.Second)
		}
		return reply
	})
	if v.restoreFrom(backup); served.Load() >= 300 {
		t.Error("the restore read every header from the slow node")
	}
}

// While the cluster is down, A1 is posted and becomes final, and A leaves it. Settlement's nodes are so far
// away that the walk down from its head takes over 5 s.
func TestALongWalkDownSettlementRollsBackNothingPosted(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.kill()
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	grow(n.S, 1900)
	for _, e := range nodes {
		delay(e, chaintest.Everything, 150*time.Millisecond)
	}
	replace(a1)
	v.start().shows("cross-safe", b1)
}

func TestSettlementsBlocksAreReadSideBySideAfterAnOutage(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	grow(n.S, 64)
	var reading atomic.Int64
	var together atomic.Bool
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string {
		defer reading.Add(-1)
		if reading.Add(1) >= 4 {
			together.Store(true)
		}
		time.Sleep(300 * time.Millisecond)
		return reply
	})
	v.start()
	waitFor(t, "several blocks to be read at once", together.Load)
}

// An off-by-one batch was skipped. After the restore, its header takes longer than a running cluster would wait.
func TestASlowHeaderUndoesNoFinalityAfterARestore(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	restore, skipped := v.backUp(), a1.Child()
	n.S.Add(misnumbered(a1.Parent, skipped))
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	v.shows("finalized", a1, b1)
	restore()
	delay(v.endpoints[n.A], chaintest.Calls(skipped.Hash.Hex()), 1500*time.Millisecond)
	v.confirm()
	v.shows("finalized", b1, a1)
}

// A goes back to a block that it had left, while the only validator is down. It makes no further block.
func TestASlowChainsReturnIsReportedAfterARestart(t *testing.T) {
	if known.Bug(t, "C-slow-chain", `B1 is\s+not vouched for\s+and not\s+invalid`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = time.Minute
	v.start().hears(n.A)
	old := n.A.Add(emit("old"))
	v.shows("cross-unsafe", old)
	n.A.Move(old.Parent)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()
	n.A.Move(old)
	v.start().shows("invalid", b1)
}
