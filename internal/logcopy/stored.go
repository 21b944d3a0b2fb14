package logcopy

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/raftlog"
)

// An entry is copied only once a restore could read it: in a whole log, or in unbroken tails after one.
// A store may lose what it has taken, so each writer audits its copy, and writes the whole log again if that falls short.

const (
	// auditPace bounds how long the loss of an object goes unseen. A failed write brings an audit at once.
	auditPace = 10 * time.Second
	// A store is down once it has failed for downAfter. No notice or reply then waits for it.
	downAfter = time.Second
	// storedPace is how often one that waits looks at the copy.
	storedPace = time.Millisecond
	// awaitedRetryPace is how soon it has a failed write made again, and then the audit.
	awaitedRetryPace = 25 * time.Millisecond
)

// run is a row of tails with no gap. It counts once a whole log covers first, the entry that it follows.
type run struct{ first, last extent }

// outcome is the error of the last attempt at some work, or nil.
type outcome struct {
	last latest.Value[attempt]
	// triedAt is when [Writer.persist] last began the work, which may still be under way.
	triedAt latest.Value[time.Time]
}

// attempt says too when it began and ended, and when the first began of those that have failed, or succeeded, in a row.
type attempt struct {
	err                 error
	since, began, ended time.Time
}

func (o *outcome) note(began time.Time, err error) {
	next := attempt{err, began, began, time.Now()}
	if before := o.last.Load(); !before.since.IsZero() && (before.err == nil) == (err == nil) {
		next.since = before.since
	}
	o.last.Store(next)
}

func (o *outcome) err() error { return o.last.Load().err }

// AwaitStored waits until a restore would find the log up to an index, or the store is down. It fails if ctx ends first.
func (w *Writer) AwaitStored(ctx context.Context, index uint64) error {
	waits := func() bool { return w != nil && w.owner() != nil && !w.HasStored(index) && !w.storeIsDown() }
	if waits() && index > w.begun.Load() {
		w.hurried.Store(struct{}{})
	}
	for hurriedAt := time.Now(); waits(); {
		if w.inDoubt() && time.Since(hurriedAt) >= awaitedRetryPace {
			hurriedAt = time.Now()
			w.hurried.Store(struct{}{})
		}
		if w.awaitedAt.Store(time.Now()); !sleep.For(ctx, storedPace) {
			return ctx.Err()
		}
	}
	return nil
}

// HasStored reports whether this writer's objects give a restore the log up to an index.
func (w *Writer) HasStored(index uint64) bool {
	if w == nil {
		return false
	}
	owner := w.owner()
	if owner == nil {
		return false
	}
	need, whole := extent{history: owner.History, index: index}, w.whole.Load()
	reaches := func(tails run) bool { return whole.covers(tails.first) && tails.last.covers(need) }
	isCovered := whole.covers(need) || reaches(w.unbroken.Load()) || reaches(w.overtaken.Load())
	return isCovered && !w.inDoubt() && !w.lacksASignature()
}

func (w *Writer) storeIsDown() bool {
	tails := w.tailed.last.Load()
	return (tails.err != nil && tails.ended.Sub(tails.since) >= downAfter) || w.takesNoWholeLog()
}

// takesNoWholeLog goes only by attempts since the store began to take tails, and by none that is out of date.
func (w *Writer) takesNoWholeLog() bool {
	last, tailsSince, triedAt := w.renewed.last.Load(), w.tailsTakenSince(), w.renewed.triedAt.Load()
	if last.err == nil || last.began.Before(tailsSince) {
		return false
	}
	failedFor := min(last.ended.Sub(last.since), last.ended.Sub(tailsSince))
	nextHangs := triedAt.After(last.ended) && time.Since(triedAt) >= downAfter
	return failedFor >= downAfter && (time.Since(last.ended) < tailPace || nextHangs)
}

// tailsTakenSince is zero while they fail.
func (w *Writer) tailsTakenSince() time.Time {
	if tails := w.tailed.last.Load(); tails.err == nil {
		return tails.since
	}
	return time.Time{}
}

// inDoubt reports whether a write has failed since the last audit or whole log began. The store may have come back empty.
func (w *Writer) inDoubt() bool {
	doubted := w.doubtedAt.Load()
	return doubted.After(w.auditedAt.Load()) && doubted.After(w.renewedAt.Load())
}

// doubtHoldsAReply calls for a whole log, so that no reply waits for a listing.
func (w *Writer) doubtHoldsAReply() bool {
	return w.inDoubt() && !w.tailFails() && w.awaitedAt.Load().After(w.doubtedAt.Load())
}

// unlessHung gives up some work once a write has timed out. Its listing may have been lost in the same outage.
func (w *Writer) unlessHung(work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		began := time.Now()
		go func() {
			defer cancel()
			_, _ = w.hungAt.Await(ctx, began.Before)
		}()
		return work(ctx)
	}
}

// keepAuditing has its own goroutine, as a listing may take far longer than a write.
func (w *Writer) keepAuditing(ctx context.Context) {
	w.auditedAt.Store(time.Now())
	for ctx.Err() == nil {
		_, hurried := w.hurried.Watch()
		sleep.Unless(ctx, tailPace, hurried)
		isDue := w.inDoubt() || time.Since(w.auditedAt.Load()) >= auditPace
		if began := time.Now(); isDue && !w.tailFails() && ctx.Err() == nil {
			err := w.unlessHung(w.audit)(ctx)
			if w.audited.note(began, err); err == nil {
				w.auditedAt.Store(began)
			}
		}
	}
}

// audit calls for a whole log unless the store lists all that this writer takes to be there.
func (w *Writer) audit(ctx context.Context) error {
	owner, tails, whole := w.owner(), w.unbroken.Load(), w.whole.Load()
	if owner == nil || whole.history != owner.History || !whole.covers(tails.first) {
		return nil // A whole log is due anyway.
	}
	listed, err := w.store.folderOf(owner.Key).listSeries(ctx, owner.Restore, owner.History)
	if err != nil || reachOf(listed) >= max(whole.index, tails.last.index) {
		return err
	}
	w.logger.Warn("the archive has lost part of the agreed log's copy, so the whole log is written again")
	w.whole.Store(extent{})
	w.overtaken.Store(run{})
	w.counted.Store(raftlog.Count{}) // The count of the notices may have gone with it.
	return nil
}

// reachOf returns the last entry that a restore would get from one history's parts, if none is damaged.
func reachOf(latestFirst []part) (end uint64) {
	for _, p := range slices.Backward(latestFirst) {
		if p.after <= end {
			end = p.last
		}
	}
	return end
}
