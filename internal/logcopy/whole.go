package logcopy

import (
	"context"
	"errors"
	"slices"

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

// keepWhole writes a whole log whenever one is wanted. That may take long, so the tails go on meanwhile.
func (w *Writer) keepWhole(ctx context.Context) {
	var before listing
	for pause := tailPace; ; {
		_, err := w.wanted.Await(ctx, func(wanted extent) bool { return !w.whole.Load().covers(wanted) })
		if err != nil {
			return
		}
		before, err = w.copyWhole(ctx, before)
		w.wholeErr.Store(err)
		if err == nil {
			pause = tailPace
			continue
		}
		if !sleep.For(ctx, pause) {
			return
		}
		w.logger.Warn("could not renew the whole copy of the agreed log in the archive", "error", err)
		pause = min(2*pause, requestTimeout)
		_, _ = w.progress.Await(ctx, func(p progress) bool { return p.err == nil })
	}
}

func (e extent) covers(other extent) bool {
	return e.history == other.history && e.index >= other.index
}

// copyWhole writes the whole log, and deletes what is then needless. It takes and returns the last listing.
func (w *Writer) copyWhole(ctx context.Context, before listing) (listing, error) {
	owner := w.owner()
	if owner == nil {
		return before, errRejoining
	}
	f := w.store.folderOf(owner.Key)
	now, err := f.list(ctx)
	replaces := owner.Restore != 0 && !owner.Provisional
	if err == nil && replaces && !slices.Contains(now.names, replacesName(owner.Restore)) {
		err = f.replaceOthers(ctx, now, owner.Restore)
	}
	if err != nil {
		return before, err
	}
	whole := w.log.Whole()
	if whole == nil || whole.History.Name != owner.History {
		return before, errRejoining
	}
	if err := f.writePart(ctx, part{owner.Restore, whole.History.Name, 0, whole.Index}, whole); err != nil {
		return before, err
	}
	w.whole.Store(extent{whole.History.Name, whole.Index, whole.Bytes()})
	var needless []part
	for _, s := range now.series {
		if s[0].restore != owner.Restore {
			continue
		}
		parts, err := w.needless(ctx, f, s, whole, before)
		if err != nil {
			return before, err
		}
		needless = append(needless, parts...)
	}
	return now, f.deleteAll(ctx, needless)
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
	other, err := f.assemble(ctx, s)
	if err != nil && !isUnreadable(err) {
		return false, err
	}
	held := err != nil || w.store.judge.Holds(log, other.Copy)
	if w.held[s.end()] = held; !held {
		w.Lost.Store(append(slices.Clip(w.Lost.Load()), s.name()))
	}
	return held, nil
}
