package digest

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// waitingBlock has a digester decide a block of chain 0, whose one message names a block that chain 1 has yet to
// publish. lookedAt lets some time pass on the bubble's clock, and reports whether the block was looked at since the last call.
func waitingBlock(t *testing.T, number uint64, before func(*Digester)) (lookedAt func(time.Duration) bool) {
	w := newWorld(t, 1, 2)
	w.publish(0, int(number))
	b := blockOf(0, number)
	w.apply(&safety.Digest{Block: b, Parent: blockOf(0, number-1).Hash, Time: number, Messages: 1, Waits: []safety.Wait{{Chain: 1, Number: 1}}})
	replica := cluster.NewReplica(nil, slog.New(slog.DiscardHandler), nil)
	replica.Store(&cluster.Snapshot{State: w.state})
	d := New(Options{Replica: replica, Logs: match.Logs{Index: new(logindex.Index)}}, http.NewServeMux())
	d.planner.queues = w.validators[0].queues

	var consumed ethrpc.Consumed
	consumed.ChainID, consumed.BlockNumber, consumed.Timestamp = w.state.Chain(1).ID(), 1, number
	waiting := &task{block: b}
	m := d.newMatching(waiting, ethrpc.Header{Number: number, Hash: b.Hash, Parent: blockOf(0, number-1).Hash, Time: number}, &ethrpc.Logs{Consumed: []ethrpc.Consumed{consumed}})
	m.reported = 1
	before(d)
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(stop)
	go func() { _ = d.decide(ctx, waiting, m) }()
	return func(within time.Duration) (looked bool) {
		time.Sleep(within)
		synctest.Wait()
		d.note(waiting, func(*worklist) { looked, waiting.phase = waiting.phase == comparing, idle }) // Each look sets the phase.
		return looked
	}
}

// A chain can publish thousands of blocks that wait, and make each look dear. Side by side they would take every core.
func TestABlockFarAheadTakesATurnEvenForItsFirstLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var endTurn func()
		lookedAt := waitingBlock(t, nearBlocks+1, func(d *Digester) { endTurn = d.looks.await(t.Context(), 0, false) })
		if lookedAt(time.Minute) {
			t.Error("it was looked at during another block's turn")
		}
		if endTurn(); !lookedAt(0) {
			t.Error("it was not looked at in its turn")
		}
	})
}

func TestANearBlockTakesTurnsOnceItHasWaitedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var endTurn func()
		lookedAt := waitingBlock(t, nearBlocks, func(d *Digester) { endTurn = d.looks.await(t.Context(), 0, false) })
		if !lookedAt(0) || !lookedAt(longWait) {
			t.Error("it waited for a turn while it was new")
		}
		if lookedAt(time.Minute) {
			t.Error("it was looked at during another block's turn")
		}
		if endTurn(); !lookedAt(0) {
			t.Error("it was not looked at in its turn")
		}
	})
}

// Each rollback gives a chain new near blocks.
func TestOnlyAFewNearBlocksAreLookedAtAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var endTurn func()
		lookedAt := waitingBlock(t, 1, func(d *Digester) {
			for range nearLooks {
				endTurn = d.looks.await(t.Context(), 0, true)
			}
		})
		if lookedAt(0) {
			t.Error("it was looked at beside all the others")
		}
		if endTurn(); !lookedAt(0) {
			t.Error("it was not looked at in its turn")
		}
	})
}

// A block beyond a full queue is looked at only once. A refutation takes over a second.
func TestABlockKeepsItsMessagesUntilOneThatLooksWrongIsProvenSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 1)
		d, beyond := New(Options{}, http.NewServeMux()), &task{preview: true, seen: time.Now()}
		d.planner.queues = w.validators[0].queues
		m := d.newMatching(beyond, ethrpc.Header{}, new(ethrpc.Logs))
		m.lacksProof = true
		if time.Sleep(2 * verdict.MaxLag); d.hold(beyond, m, w.state, nil) {
			t.Error("it lets go while the proof may come")
		}
		if time.Sleep(time.Minute); !d.hold(beyond, m, w.state, nil) {
			t.Error("it never lets go")
		}
	})
}
