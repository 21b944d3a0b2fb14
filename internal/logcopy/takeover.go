package logcopy

import (
	"cmp"
	"context"
	"time"
)

// TakeOver returns once the store has this restored cluster's log, and says that it replaces the other copies.
// A later restore then knows that this cluster may have decided something.
//
// An attempt that has begun outlasts ctx, so a later call succeeds however slow the store is. One that fails is not
// repeated until the next call, as the operator may meanwhile prefer one of those copies.
func (w *Writer) TakeOver(ctx context.Context) error {
	if w == nil || w.owner() == nil {
		return nil
	}
	_, err := w.whole.Await(ctx, func(whole extent) bool { return whole.index > 0 })
	if err == nil {
		w.takeoverAsked.Store(time.Now())
		_, err = w.tookOver.Await(ctx, func(done bool) bool { return done })
	}
	if err != nil {
		return cmp.Or(w.progress.Load().err, w.wholeErr.Load(), err)
	}
	return nil
}

func (w *Writer) takeOverWhenAsked(ctx context.Context) {
	for ended := (time.Time{}); !w.tookOver.Load(); ended = time.Now() {
		if _, err := w.takeoverAsked.Await(ctx, ended.Before); err != nil {
			return
		}
		err := w.replaceOthers(ctx)
		w.tookOver.Store(err == nil)
		if err != nil {
			w.logger.Warn("could not note the restore in the archive", "error", err)
		}
	}
}

func (w *Writer) replaceOthers(ctx context.Context) error {
	owner := w.owner()
	if owner == nil {
		return errRejoining
	}
	f := w.store.folderOf(owner.Key)
	now, err := f.list(ctx)
	if err != nil {
		return err
	}
	return f.replaceOthers(ctx, now, owner.Restore)
}
