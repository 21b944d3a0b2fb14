package digest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/message"
)

// calmAfter is how long no block must have waited to be fetched, before a forgery has its whole block hashed too.
const calmAfter = 500 * time.Millisecond

// wantedLogs has the single logs that checks wait for, by chain and block.
type wantedLogs struct {
	mu      sync.Mutex
	byChain map[uint32]map[api.Block]*logRun
	added   chan question
}

// logRun is the logs of one block that are to be hashed next. None joins it once failed is set.
type logRun struct {
	logs    []message.Position
	waiting []func()
	failed  bool
}

func (r logRun) wake() {
	for _, leave := range r.waiting {
		leave()
	}
}

// join reports whether a log will be hashed by itself. If so, the asker's wait joins that.
func (w *wantedLogs) join(q question, log message.Position, asker fill.Asker) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byChain[q.Chain] == nil {
		w.byChain[q.Chain] = map[api.Block]*logRun{}
	}
	run := w.byChain[q.Chain][q.Block]
	if run == nil && len(w.byChain[q.Chain]) < maxMismatches {
		select {
		case w.added <- q:
			run = new(logRun)
			w.byChain[q.Chain][q.Block] = run
		default:
		}
	}
	if run == nil || run.failed || len(run.logs) == agentlink.MaxLogs {
		return false
	}
	if !slices.Contains(run.logs, log) {
		run.logs = append(run.logs, log)
	}
	if leave := asker.Join(); leave != nil {
		run.waiting = append(run.waiting, leave)
	}
	return true
}

// take returns a block's next run. If that is empty, it forgets the block, unless it is now to be marked as failed.
func (w *wantedLogs) take(q question, failed bool) logRun {
	w.mu.Lock()
	defer w.mu.Unlock()
	run := *w.byChain[q.Chain][q.Block]
	w.byChain[q.Chain][q.Block] = &logRun{failed: failed}
	if len(run.logs) == 0 && !failed {
		delete(w.byChain[q.Chain], q.Block)
	}
	return run
}

// corroborateWantedLogs takes one run of a block's logs after another. After a failure, the checks wait for the whole
// block instead. That may wait behind a burst, so later checks try their own logs again.
func (d *Digester) corroborateWantedLogs(ctx context.Context, q question) {
	for run := d.wantedLogs.take(q, false); len(run.logs) > 0; run = d.wantedLogs.take(q, false) {
		if d.corroborateLogs(ctx, q, run.logs) == nil {
			run.wake()
			d.hashWholeIfCalm(ctx, q)
			continue
		}
		run.waiting = append(run.waiting, d.wantedLogs.take(q, true).waiting...)
		if !d.mismatches.join(q, func() func() { return run.wake }) {
			run.wake()
		}
		sleep.For(ctx, mismatchPause)
	}
}

// hashWholeIfCalm puts a block that checks ask about ahead of the second hashings that a burst has left. Those go
// oldest first, and single logs would be needed until the last of them.
func (d *Digester) hashWholeIfCalm(ctx context.Context, q question) {
	b, known := d.single.blocks.Peek(q)
	if known && !b.ordered && d.sinceCrowded() > calmAfter {
		b.ordered = true
		d.single.blocks.Add(q, b)
		d.workers.Go(func() { _ = d.corroborateInTime(ctx, q, bulk.Spare) }) // The job goes over it again.
	}
}
