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
		needless = append(needless, s.needless(owner.Restore, whole, before)...)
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

// needless returns the parts that may go now that a whole log has been written.
// The whole log before it stays, with its tails, in case the new one is damaged.
func (s series) needless(restore uint64, written *raftlog.Copy, before listing) []part {
	if s[0].restore != restore {
		return nil
	}
	if s[0].history != written.History.Name {
		hasEnded := slices.ContainsFunc(before.series, func(then series) bool { return then.end() == s.end() })
		if hasEnded && slices.Contains(written.History.Earlier, s[0].history) {
			return s
		}
		return nil
	}
	spare := slices.IndexFunc(s, func(p part) bool { return p.isWhole() && p.last < written.Index })
	if spare < 0 {
		return nil
	}
	return s[spare+1:]
}
