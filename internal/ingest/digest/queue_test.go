package digest

import (
	"errors"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
)

func TestAFetchThatOnlyWaitedIsTriedAgainSoon(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.publish(0, 1)
	w.pass(50 * time.Millisecond)
	w.each(func(q *queue, task *task) bool { q.noteProgress(task, true, w.now); return false })
	w.pass(5 * time.Second)
	w.each(func(q *queue, task *task) bool {
		q.noteEnd(task, errors.New("the connection has stalled"), w.now)
		return true
	})
	if w.pass(maxRetry); len(w.validators[0].running) != 1 {
		t.Errorf("%v after the failure, the block has not been tried again", maxRetry)
	}
}

func TestASightingThatFailsIsFetchedAgainOnlyOnceItIsAgreed(t *testing.T) {
	w := newWorld(t, 1, 1)
	q, shown := w.validators[0].queues[0], ethrpc.Header{Number: 1, Hash: blockOf(0, 1).Hash, Parent: blockOf(0, 0).Hash, Time: 1}
	q.sight(w.state.Chain(0), shown, w.now)
	w.pass(time.Millisecond)
	w.wantRunning(1, "after the sighting")
	w.each(func(q *queue, task *task) bool { q.noteEnd(task, ethrpc.ErrNotFound, w.now); return true })
	if w.now.Before(q.unreadableUntil) {
		t.Error("the chain counts as unreadable")
	}
	q.sight(w.state.Chain(0), shown, w.now)
	w.pass(15 * time.Second)
	w.wantRunning(0, "while only a node shows it")
	w.publish(0, 1)
	w.pass(time.Millisecond)
	w.wantRunning(1, "once it is agreed")
}
