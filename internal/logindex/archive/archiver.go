package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

const (
	// A segment's blocks are fetched one after another, so it takes several segments at once to use a core.
	writersPerCore = 4
	// A round writes its chain's part of twice as many segments as can be written at once, or minBatch.
	MinBatch = 8
	// Rounds are at least minRoundPause apart unless they write something, and at most maxRoundPause.
	minRoundPause, maxRoundPause = time.Second, time.Minute
	requestTimeout               = 30 * time.Second
)

// archiver keeps one chain's segments in the bucket. Each round lists the bucket, deletes
// what has expired, and writes some of what is missing or damaged. A segment is held if it is listed and
// its digest is agreed. There is no other record of progress, so a restart resumes where any validator left off.
type archiver struct {
	chainWriter
	coverage
	// stalledSince is when the number of missing segments last fell, or was zero.
	stalledSince time.Time
	wasMissing   uint64
	// withdrawn has the objects whose receipts it has withdrawn since it last held them.
	withdrawn map[uint64]bool
	// turn counts the rounds that had a damaged segment.
	turn int
}

func (c chainWriter) keepArchive() {
	w := &archiver{chainWriter: c, stalledSince: time.Now(), withdrawn: map[uint64]bool{}}
	for c.ctx.Err() == nil {
		final, started := c.index.FinalHead(c.chain)
		if !started {
			sleep.Unless(c.ctx, maxRoundPause, c.shelf.wake)
			continue
		}
		w.end = logindex.ArchivedBelow(final)
		busy, err := w.round()
		w.report(err)
		if busy && err == nil {
			continue
		}
		pause := maxRoundPause
		if err != nil || w.missing() > 0 {
			pause = min(time.Since(w.stalledSince)/4, maxRoundPause)
		}
		sleep.For(c.ctx, minRoundPause)
		sleep.Unless(c.ctx, pause, c.shelf.wake)
	}
}

// round reports whether it had anything to write.
func (w *archiver) round() (busy bool, err error) {
	receipts := w.receipts() // A later one may be of an object that is newer than the listing.
	listed, err := w.list(w.ctx, w.chain, w.end)
	if bucket.IsGone(err) { // Receipts outlast an outage, but not their bucket.
		w.shelf.Relist(map[uint64]bool{}, w.floor)
	}
	if err != nil {
		return false, stepError{"listing the bucket", err}
	}
	w.shelf.Relist(listed, w.floor)
	failure := errors.Join(w.audit(), w.expire(listed))
	damaged := w.shelf.Relist(listed, w.floor)
	maps.DeleteFunc(listed, func(first uint64, _ bool) bool {
		return damaged[first] || !w.index.VouchedFor(logindex.SegmentOf(w.chain, first))
	})
	w.withdrawReceipts(receipts, listed)
	failure = errors.Join(failure, w.dropSingles())
	w.held = listed
	w.shelf.relisted.Send()
	if missing := w.missing(); missing < w.wasMissing || w.wasMissing == 0 {
		w.stalledSince = time.Now()
	}
	w.wasMissing = w.missing()

	due := w.due(func(first uint64) int {
		if damaged[first] {
			return 0 // the others may never read the damaged part
		}
		return w.rank(logindex.SegmentOf(w.chain, first))
	}, time.Since(w.stalledSince), max(MinBatch, 2*cap(w.writers)/int(w.chains.Load())))
	// Newer segments that cannot be written must not keep a damaged one waiting for ever.
	if waiting := slices.Sorted(maps.Keys(damaged)); len(waiting) > 0 {
		w.turn++
		if first := waiting[w.turn%len(waiting)]; !slices.Contains(due, first) {
			due = append(due, first)
		}
	}
	return len(due) > 0, cmp.Or(w.writeAll(due, damaged), failure)
}

// rank returns this validator's place in the queue for a segment.
func (a *Archive) rank(id logindex.SegmentID) int {
	return a.Rank(a.format.RecordSeed(id.Chain) + id.First/logindex.SegmentHeights)
}

// list returns a chain's segments below some block that are in the bucket, sound or not.
func (a *Archive) list(ctx context.Context, chain message.ChainID, end uint64) (listed map[uint64]bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	defer func() { CountRequest("list", err) }()
	listed = map[uint64]bool{}
	for name, err := range a.Bucket.List(ctx, folderOf(a.format, chain)) {
		if err != nil {
			return nil, err
		}
		if first, err := strconv.ParseUint(name, 10, 64); err == nil && first < end && first%logindex.SegmentHeights == 0 {
			listed[first] = true
		}
	}
	return listed, nil
}

// ListAgain has [Archive.Has] go by a new listing, as the archiver's may be a minute old. If the store does not answer, the last stands.
func (a *Archive) ListAgain(ctx context.Context, x *logindex.Index, chain message.ChainID) {
	final, started := x.FinalHead(chain)
	if !started {
		return
	}
	listed, err := a.list(ctx, chain, logindex.ArchivedBelow(final))
	if bucket.IsGone(err) {
		listed, err = map[uint64]bool{}, nil
	}
	if shelf := a.ShelfOf(chain); err == nil {
		shelf.Relist(listed, 0)
		shelf.WakeWriter()
	}
}

// expire raises the floor, and deletes what is below it: from the bucket, from listed and from the agreed log.
func (w *archiver) expire(listed map[uint64]bool) error {
	if err := w.raiseFloor(listed); err != nil {
		return err
	}
	known := slices.Concat(slices.Collect(maps.Keys(listed)), w.Digests.Objects(w.chain))
	slices.Sort(known)
	for _, first := range slices.Compact(known) {
		if first >= w.floor {
			break
		}
		if err := w.remove(logindex.SegmentOf(w.chain, first)); err != nil {
			return stepError{fmt.Sprint("deleting segment ", first), err}
		}
		delete(listed, first)
	}
	return nil
}

// raiseFloor goes by the times in the oldest sound tables.
func (w *archiver) raiseFloor(listed map[uint64]bool) error {
	defer func() { w.index.Expiry.NotePassed(w.chain, w.floor) }()
	if w.index.Expiry.PassedWholly(w.chain) {
		w.floor = w.end
	}
	for _, first := range w.Digests.Objects(w.chain) {
		if first < w.floor || !listed[first] {
			continue
		}
		t, err := w.checkedTable(first)
		if err != nil {
			return err
		} else if t == nil {
			continue // a later segment may show that this one has expired
		}
		if w.index.Expiry.Passed(w.chain, t.oldestTime) {
			w.floor = first
		}
		if !w.index.Expiry.Passed(w.chain, t.newestTime) {
			return nil
		}
		w.floor = first + logindex.SegmentHeights
	}
	return nil
}

func (w *archiver) remove(id logindex.SegmentID) error {
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	if err := w.Bucket.Delete(ctx, ObjectName(w.format, id)); CountRequest("delete", err) {
		return err
	}
	return w.Digests.Replace(ctx, id.Chain, id.First, w.Digest(id), common.Hash{})
}

// checkedTable returns a listed segment's table. If that is damaged, it reports so and returns neither a table nor an error.
func (w *archiver) checkedTable(first uint64) (*table, error) {
	t, err := w.table(w.ctx, logindex.SegmentOf(w.chain, first))
	if Unusable(err) {
		w.shelf.ReportDamage(first)
		return nil, nil
	}
	return t, err
}

// audit compares second readings with the archive. A segment that has another reading counts as damaged.
func (w *archiver) audit() (failure error) {
	for _, p := range w.shelf.takeSuspects() {
		switch same, err := w.HasReading(w.ctx, p); {
		case Unusable(err):
			w.shelf.ReportDamage(p.ID().Segment().First)
		case err != nil:
			w.shelf.Suspect(p)
			failure = err
		case !same:
			w.shelf.ReportDamage(p.ID().Segment().First)
			if !p.Corrects { // the peers have not been told, and may have the wrong reading on their disks
				w.validator.CorrectEverywhere(p)
			}
		}
	}
	return failure
}

// writeAll writes segments side by side, and returns the first failure.
func (w *archiver) writeAll(firsts []uint64, damaged map[uint64]bool) error {
	var writing sync.WaitGroup
	results := make([]error, len(firsts))
	// A chain's nodes decide how long its segments take, so it leaves a writer for the other chains.
	own := make(chan struct{}, cap(w.writers)-1)
	for i, first := range firsts {
		own <- struct{}{}
		w.writers <- struct{}{}
		writing.Go(func() {
			defer func() { <-w.writers; <-own }()
			results[i] = w.writeSegment(logindex.SegmentOf(w.chain, first), damaged[first])
		})
	}
	writing.Wait()
	var failure error
	for i, first := range firsts {
		switch err := results[i]; {
		case err == nil:
			w.held[first] = true
			w.shelf.repaired(first)
		case errors.Is(err, errExpired):
			w.floor = max(w.floor, first+logindex.SegmentHeights)
		case failure == nil:
			failure = stepError{fmt.Sprintf("archiving blocks %d to %d", first, first+logindex.SegmentHeights-1), err}
		}
	}
	return failure
}

// stepError says which step of a round failed.
type stepError struct {
	step  string
	cause error
}

func (e stepError) Error() string { return e.step + ": " + e.cause.Error() }

// forAnyone leaves out a failure's cause, which may name the store or a node.
func forAnyone(err error) error {
	if err == nil {
		return nil
	}
	failed := stepError{step: "reading an object"}
	errors.As(err, &failed)
	return fmt.Errorf("%s failed, and the validator's log says why", failed.step)
}

// report publishes how the archive stands, and logs when it begins to fail.
func (w *archiver) report(err error) {
	status := w.shelf.status.Load()
	if err != nil && status.Err == nil && w.ctx.Err() == nil {
		w.index.Logger.Warn("the archive is not being kept up", "chain", w.chain.String(), "err", err)
	}
	status.Err, status.End, status.Complete = forAnyone(err), w.end, w.held != nil && w.missing() == 0
	if lowest, highest, found := w.newestRun(); found {
		oldest, _ := w.checkedTable(lowest)
		if newest, _ := w.checkedTable(highest); oldest != nil && newest != nil {
			status.Lowest, status.OldestTime, status.NewestTime = lowest, oldest.oldestTime, newest.newestTime
			status.Top = highest + logindex.SegmentHeights
		}
	}
	w.shelf.SetStatus(status)
}
