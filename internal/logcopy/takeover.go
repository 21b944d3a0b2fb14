package logcopy

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// takeover is an attempt to replace the other copies.
type takeover struct {
	asked   time.Time
	approve func(context.Context, []Found) error
	// These are set once it has ended.
	done bool
	err  error
}

// TakeOver returns once the store has this restored cluster's log, and says that it replaces the other copies.
// A later restore then knows that this cluster may have decided something. approve is first given the copies that
// would be given up, and its error is returned as it is.
//
// An attempt that has begun outlasts ctx, so a later call succeeds however slow the store is. One that fails is not
// repeated until the next call, as the operator may meanwhile prefer one of those copies.
func (w *Writer) TakeOver(ctx context.Context, approve func(context.Context, []Found) error) error {
	if w == nil || w.owner() == nil {
		return nil
	}
	_, err := w.whole.Await(ctx, func(whole extent) bool { return whole.index > 0 })
	if err != nil {
		return cmp.Or(w.progress.Load().err, w.renewed.err(), err)
	}
	now := time.Now()
	w.takeoverAsked.Store(takeover{asked: now, approve: approve})
	ended, err := w.tookOver.Await(ctx, func(t takeover) bool { return t.done || t.asked.Equal(now) })
	if earlier := w.tookOver.Load().err; err != nil && earlier != nil {
		return errors.New("the store is slow, and the last attempt ended so: " + earlier.Error())
	}
	return cmp.Or(err, ended.err)
}

func (w *Writer) takeOverWhenAsked(ctx context.Context) {
	for last := (takeover{}); !last.done; {
		next, err := w.takeoverAsked.Await(ctx, func(t takeover) bool { return t.asked.After(last.asked) })
		if err != nil {
			return
		}
		last = next
		last.err = w.replaceOthers(ctx, last.approve)
		last.done = last.err == nil
		w.tookOver.Store(last)
	}
}

func (w *Writer) replaceOthers(ctx context.Context, approve func(context.Context, []Found) error) error {
	owner := w.owner()
	if owner == nil {
		return errRejoining
	}
	w.replacing <- struct{}{}
	defer func() { <-w.replacing }()
	f := w.store.folderOf(owner.Key)
	now, err := f.list(ctx)
	if err != nil {
		return err
	}
	if givenUp, err := w.store.IsGivenUp(ctx, owner.Key, owner.Restore); err != nil || givenUp {
		return cmp.Or(err, errGivenUp)
	}
	others, _, err := f.standing(ctx, now.without(owner.Restore), nil)
	if err != nil {
		return err
	}
	if err := approve(ctx, others); err != nil {
		return err
	}
	if err := w.store.giveUp(ctx, owner.Key, now, owner.Restore); err != nil {
		return err
	}
	return f.replaceOthers(ctx, now, owner.Restore)
}
