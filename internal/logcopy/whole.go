package logcopy

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/raftlog"
)

// A whole log is due after this many tails, which bounds a restore's requests. It is also due once the tails are as
// large as the last whole log, and have this many bytes.
const (
	tailsPerWhole    = 1200
	minBytesPerWhole = 16 << 20
)

// deletesAtOnce lets one voter delete faster than all of them write, however slow the store.
const deletesAtOnce = 16

var errRejoining = errors.New("this validator is rejoining")

// renewal is a whole log that has been written.
type renewal struct {
	owner *Owner
	log   *raftlog.Copy
}

// keepWhole writes a whole log whenever one is wanted. That may take long, so the tails go on meanwhile.
func (w *Writer) keepWhole(ctx context.Context) {
	for ctx.Err() == nil {
		wanted, called := w.wanted.Watch()
		if w.whole.Load().covers(wanted) && !w.doubtHoldsAReply() && !w.lacksASignature() {
			sleep.Unless(ctx, tailPace, called) // An audit may find that the whole log is gone.
		} else {
			w.persist(ctx, "could not renew the whole copy of the agreed log in the archive", &w.renewed, w.copyWhole)
		}
	}
}

// keepTidy follows each whole log with [Writer.tidy]. No write waits for its listing.
func (w *Writer) keepTidy(ctx context.Context) {
	for ctx.Err() == nil {
		if _, written := w.whole.Watch(); w.untidy.Load() == nil {
			sleep.Unless(ctx, auditPace, written)
		} else {
			w.persist(ctx, "could not tidy the copy of the agreed log in the archive", &w.tidied, w.unlessHung(w.tidy))
		}
	}
}

// persist repeats some work until it succeeds. It leaves the store alone while the tails fail.
func (w *Writer) persist(ctx context.Context, warning string, last *outcome, work func(context.Context) error) {
	for pause := tailPace; ; pause = min(2*pause, requestTimeout) {
		began := time.Now()
		last.triedAt.Store(began)
		err := work(ctx)
		if last.note(began, err); err == nil || ctx.Err() != nil {
			return
		}
		w.logger.Warn(warning, "error", err)
		if w.tailFails() {
			_, _ = w.progress.Await(ctx, func(p progress) bool { return p.err == nil })
		} else {
			w.backOff(ctx, began, pause)
		}
	}
}

// backOff ends early once a reply waits, or the store has begun to take tails since some work began.
func (w *Writer) backOff(ctx context.Context, began time.Time, pause time.Duration) {
	for failed := time.Now(); sleep.For(ctx, tailPace); {
		if time.Since(failed) >= pause || w.awaitedAt.Load().After(failed) || w.tailsTakenSince().After(began) {
			return
		}
	}
}

// lacksASignature reports whether the last whole log is from before an upgrade let this voter sign.
func (w *Writer) lacksASignature() bool {
	owner := w.owner()
	return owner != nil && owner.Signer != nil && w.wholeIsUnsigned.Load()
}

func (e extent) covers(other extent) bool {
	return e.history == other.history && e.index >= other.index
}

func (w *Writer) copyWhole(ctx context.Context) error {
	owner, began := w.owner(), time.Now()
	if owner == nil {
		return errRejoining
	}
	whole := w.log.Whole()
	if whole == nil || whole.History.Name != owner.History {
		return errRejoining
	}
	name := part{owner.Restore, whole.History.Name, 0, whole.Index}
	if err := w.writePart(ctx, owner, name, whole); err != nil {
		return err
	}
	w.untidy.Store(&renewal{owner, whole})
	w.whole.Store(extent{whole.History.Name, whole.Index, whole.Bytes()})
	w.renewedAt.Store(began)
	w.wholeIsUnsigned.Store(owner.Signer == nil)
	return nil
}

// tidy notes which copies a restore replaces, and deletes what the last whole log has made needless.
func (w *Writer) tidy(ctx context.Context) error {
	written := w.untidy.Load()
	if written == nil {
		return nil
	}
	f := w.store.folderOf(written.owner.Key)
	now, err := w.listAndReplace(ctx, f, written.owner)
	if err != nil {
		return err
	}
	var needless []part
	for _, s := range now.series {
		if s[0].restore != written.owner.Restore {
			continue
		}
		parts, err := w.needless(ctx, f, s, written.log, w.listed)
		if err != nil {
			return err
		}
		needless = append(needless, parts...)
	}
	if err := f.deleteAll(ctx, needless); err != nil {
		return err
	}
	w.listed = now
	w.untidy.CompareAndSwap(written, nil)
	return nil
}

func (w *Writer) listAndReplace(ctx context.Context, f *folder, owner *Owner) (listing, error) {
	w.replacing <- struct{}{}
	defer func() { <-w.replacing }()
	now, err := f.list(ctx)
	replaces := owner.Restore != 0 && !owner.Provisional
	if err == nil && replaces && !slices.Contains(now.names, replacesName(owner.Restore)) {
		err = f.replaceOthers(ctx, now, owner.Restore)
	}
	return now, err
}

func (f *folder) deleteAll(ctx context.Context, parts []part) error {
	for some := range slices.Chunk(parts, deletesAtOnce) {
		var deleting errgroup.Group
		for _, p := range some {
			deleting.Go(func() error { return f.store.delete(ctx, f.name+"/"+p.String()) })
		}
		if err := deleting.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// needless returns the parts of a series of the same restore that may go, now that a whole log has been written.
// The whole log before it stays, with its tails, in case the new one is damaged.
func (w *Writer) needless(ctx context.Context, f *folder, s series, written *raftlog.Copy, before listing) ([]part, error) {
	if s[0].history != written.History.Name {
		held, err := w.holds(ctx, f, s, written)
		hasEnded := slices.ContainsFunc(before.series, func(then series) bool { return then.end() == s.end() })
		if held && hasEnded && slices.Contains(written.History.Earlier, s[0].history) {
			return s, nil
		}
		return nil, err
	}
	spare := slices.IndexFunc(s, func(p part) bool { return p.isWhole() && p.last < written.Index })
	if spare < 0 {
		return nil, nil
	}
	return s[spare+1:], nil
}

// holds reports whether a log has all that can be read of another history's series.
func (w *Writer) holds(ctx context.Context, f *folder, s series, log *raftlog.Copy) (bool, error) {
	if held, known := w.held[s.end()]; known || slices.Contains(w.Lost.Load(), s.name()) {
		return held, nil
	}
	newest, err := f.firstSound(ctx, s, nil)
	if err != nil || newest.follows(log) { // This voter may have slept through a start. Then only it is behind.
		return false, err
	}
	other, err := f.assemble(ctx, s)
	if err != nil && !isUnreadable(err) {
		return false, err
	}
	held := err != nil || w.store.judge.Holds(log, other.Copy)
	if fallsShort := err != nil || other.Lacks > 0; held && fallsShort && newest != nil {
		held = w.store.judge.Reflects(log, newest.Summary)
	}
	if w.held[s.end()] = held; !held {
		w.Lost.Store(append(slices.Clip(w.Lost.Load()), s.name()))
	}
	return held, nil
}
