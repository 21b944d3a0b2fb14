package digest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

func TestAFetchThatOnlyWaitedIsTriedAgainSoon(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.publish(0, 1)
	w.pass(50 * time.Millisecond)
	w.each(func(q *worklist, task *task) bool { q.noteProgress(task, true, w.now); return false })
	w.pass(5 * time.Second)
	w.each(func(q *worklist, task *task) bool {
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
	w.each(func(q *worklist, task *task) bool { q.noteEnd(task, ethrpc.ErrNotFound, w.now); return true })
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

// The blocks that fill a queue may all consume from a later one.
func TestAFullQueueReadsTheBlocksBeyondItOnceAndDecidesThemLater(t *testing.T) {
	const blocks = maxTasks + 2*maxUndigested
	w := newWorld(t, 1, 1)
	w.publish(0, blocks)
	q, waits := w.validators[0].queues[0], []safety.Wait{{Number: blocks}}
	digest := func(first, count uint64, waits []safety.Wait) {
		var all safety.Findings
		for n := first; n < first+count; n++ {
			all.Digests = append(all.Digests, safety.Digest{Block: blockOf(0, n), Parent: blockOf(0, n-1).Hash, Time: n, Messages: 1, Waits: waits})
		}
		w.apply(&all)
	}
	digest(1, maxTasks, waits)
	// plan follows the state, and returns the tasks beyond those that fill the queue.
	plan := func() []*task {
		q.follow(view{state: w.state, index: w.index, now: w.now})
		return slices.DeleteFunc(slices.Clone(q.tasks), func(t *task) bool { return t.block.Number <= maxTasks })
	}
	for range 2 {
		beyond := plan()
		if len(beyond) != maxUndigested || !q.crowds(beyond[0], w.state) {
			t.Fatalf("%d blocks beyond the full queue are to be read, or they are to keep their messages", len(beyond))
		}
		digest(beyond[0].block.Number, maxUndigested, waits)
	}
	if beyond := plan(); len(beyond) > 0 {
		t.Fatalf("%d of them are kept", len(beyond))
	}
	digest(1, 2*maxUndigested, nil)
	if beyond := plan(); len(beyond) != 2*maxUndigested || q.crowds(beyond[0], w.state) {
		t.Errorf("with room for all, %d are taken in, or they may not keep their messages", len(beyond))
	}
}

// No digest is taken above a posted block that has yet to be read, so those blocks cannot let go of their messages.
func TestBlocksThatHaveNoDigestHoldFewMessages(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.publish(0, maxUndigested)
	w.pass(time.Millisecond)
	w.each(func(q *worklist, task *task) bool {
		if task.block.Number == 1 {
			q.noteEnd(task, ethrpc.ErrNotFound, w.now)
		} else {
			q.enter(task, comparing, maxHeldClaims/2)
		}
		return true
	})
	w.pass(maxRetry)
	if running := w.validators[0].running; len(running) != 1 || running[0].block.Number != 1 {
		t.Errorf("%d blocks are being read, and not just the first", len(running))
	}
}

// Both the conflict and a refutation wait for settlement's next block. Two such waits would not fit in a cascade's time.
func TestAPostedRivalCountsAsSeenFromWhenItsBatchWas(t *testing.T) {
	w, rival := newWorld(t, 1, 1), api.Block{Number: 1, Hash: common.Hash{9}}
	w.publish(0, 1)
	batch := safety.Batch{First: 1, Parent: blockOf(0, 0).Hash, Hashes: []common.Hash{rival.Hash}}
	w.apply(&safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: common.Hash{8}, Batches: []safety.Batch{batch}}}})
	posted := w.now
	w.pass(6 * time.Second)
	w.apply(&safety.Fall{First: blockOf(0, 1), Posted: rival, Newest: w.state.Newest()})
	w.pass(time.Second)
	if seen := w.validators[0].queues[0].byID[idOf(0, rival)].seen; seen != posted {
		t.Errorf("it counts as seen %v later", seen.Sub(posted))
	}
}

func TestARivalWhoseBatchWasDroppedIsSeenAfresh(t *testing.T) {
	w, rival, in := newWorld(t, 1, 1), api.Block{Number: 1, Hash: common.Hash{9}}, api.Block{Number: 1, Hash: common.Hash{8}}
	w.publish(0, 1)
	batch := safety.Batch{First: 1, Parent: blockOf(0, 0).Hash, Hashes: []common.Hash{rival.Hash}}
	w.apply(&safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: in.Hash, Batches: []safety.Batch{batch}}}})
	w.pass(time.Second)
	w.apply(&safety.Settlement{Replaces: in, Blocks: []safety.SettlementBlock{{Hash: common.Hash{7}}}})
	w.pass(time.Minute)
	w.apply(&safety.Fall{First: blockOf(0, 1), Settlement: 1, Newest: w.state.Newest()})
	published := w.now
	w.apply(&safety.Head{Revision: w.state.Chain(0).Revision(), Base: blockOf(0, 0), Headers: []safety.Header{{Hash: rival.Hash, Time: 1}}})
	w.pass(time.Second)
	if seen := w.validators[0].queues[0].byID[idOf(0, rival)].seen; seen.Before(published) {
		t.Errorf("it counts as seen %v earlier", published.Sub(seen))
	}
}

// The first batch is forged. The second waits until that is proven.
func TestABlockBehindAnInvalidBatchCountsAsSeenFromWhenItsOwnWas(t *testing.T) {
	w, first, second := newWorld(t, 1, 1), api.Block{Number: 1, Hash: common.Hash{8}}, api.Block{Number: 1, Hash: common.Hash{9}}
	batchOf := func(b api.Block) []safety.Batch {
		return []safety.Batch{{First: 1, Parent: blockOf(0, 0).Hash, Hashes: []common.Hash{b.Hash}}}
	}
	in := api.Block{Number: 1, Hash: common.Hash{6}}
	w.apply(&safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: in.Hash, Batches: batchOf(first)}}})
	w.pass(time.Second)
	w.apply(&safety.Settlement{Base: in, Blocks: []safety.SettlementBlock{{Hash: common.Hash{7}, Batches: batchOf(second)}}})
	posted := w.now
	w.pass(6 * time.Second)
	w.apply(&safety.Refutation{Block: first, Parent: blockOf(0, 0).Hash, Reason: api.ReasonMalformed})
	w.pass(time.Second)
	if seen := w.validators[0].queues[0].byID[idOf(0, second)].seen; seen != posted {
		t.Errorf("it counts as seen %v later", seen.Sub(posted))
	}
}

// Its goroutine may be waiting for a record that is held up.
func TestABlockThatHasLongLookedWrongIsPassedOn(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.publish(0, 1)
	w.pass(time.Second)
	w.each(func(q *worklist, task *task) bool { q.noteFetched(task); task.looksWrong = true; return false })
	w.pass(time.Second)
	w.wantRunning(1, "while the proof may come")
	w.pass(2 * time.Second)
	w.wantRunning(2, "once it is overdue")
}

// A message that waited may be forged, or its source may be rolled back.
func TestABlockThatHasLetGoOfItsMessagesIsReadAgainAsItsSourceMoves(t *testing.T) {
	for name, crowd := range map[string]func(*worklist) (blocks uint64){
		"too many blocks":   func(*worklist) uint64 { return maxTasks + 1 },
		"too many messages": func(q *worklist) uint64 { q.heldClaims = maxHeldClaims; return 2 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3)
			v := w.validators[0]
			last := crowd(v.queues[0])
			w.publish(0, int(last))
			var all safety.Findings
			for n := uint64(1); n <= last; n++ {
				all.Digests = append(all.Digests, safety.Digest{Block: blockOf(0, n), Parent: blockOf(0, n-1).Hash, Time: n, Messages: 1, Waits: []safety.Wait{{Chain: 2, Number: 1}}})
			}
			all.Digests[last-1].Waits[0].Chain = 1
			w.apply(&all)
			v.queues[0].follow(view{state: w.state, now: w.now})
			for _, lower := range v.queues[0].tasks[:last-1] {
				lower.phase, lower.revisiting = comparing, lower.block.Number == 1
			}
			wantReadings := func(want int, when string) {
				t.Helper()
				got := 0
				for range 20 {
					w.pass(time.Millisecond)
					w.each(func(q *worklist, task *task) bool {
						if task.chain == 0 {
							got++
							q.noteFetched(task)
							q.noteEnd(task, nil, w.now)
						}
						return true
					})
				}
				if got != want {
					t.Errorf("%s it is read %d times", when, got)
				}
			}
			wantReadings(0, "while nothing happens")
			w.publish(1, 1)
			w.apply(&safety.Digest{Chain: 1, Block: blockOf(1, 1), Parent: blockOf(1, 0).Hash, Time: 1})
			wantReadings(1, "once its source has come")
			w.apply(&safety.Rewind{Chain: 1, First: blockOf(1, 1), Last: blockOf(1, 1)})
			wantReadings(1, "once that is rolled back")
		})
	}
}

// Each reading takes a tenth of a second. Any of the blocks may be the one that consumed what fell.
func TestAThousandBlocksBeyondAFullQueueAreReadAgainInTime(t *testing.T) {
	if known.Bug(t, "C-crowded-chain", `10 s after the notice, \d+ of them have been read again`) {
		return
	}
	const beyond = 1000
	w := newWorld(t, 1, 2)
	w.publish(1, 1)
	w.publish(0, maxTasks+beyond)
	all := safety.Findings{Digests: []safety.Digest{{Chain: 1, Block: blockOf(1, 1), Parent: blockOf(1, 0).Hash, Time: 1}}}
	for n := uint64(1); n <= maxTasks+beyond; n++ {
		all.Digests = append(all.Digests, safety.Digest{Block: blockOf(0, n), Parent: blockOf(0, n-1).Hash, Time: n, Messages: 1, Waits: []safety.Wait{{Chain: 1, Number: 2}}})
	}
	w.apply(&all)
	q := w.validators[0].queues[0]
	q.follow(view{state: w.state, now: w.now})
	for _, held := range q.tasks {
		held.phase = comparing
	}
	w.apply(&safety.Rewind{Chain: 1, First: blockOf(1, 1), Last: blockOf(1, 1)})
	read := 0
	for range 100 {
		w.pass(100 * time.Millisecond)
		w.each(func(q *worklist, task *task) bool {
			read++
			q.noteFetched(task)
			q.noteEnd(task, nil, w.now)
			return true
		})
	}
	if read == 0 {
		t.Error("none is read again")
	} else if read < beyond {
		t.Errorf("10 s after the notice, %d of them have been read again", read)
	}
}
