package watch

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// turnDelay is how long each validator leaves ordinary news to the one ranked
	// before it. It keeps the log from holding every block once for each validator.
	turnDelay = 30 * time.Millisecond
	// lastTurn bounds that wait in a large cluster.
	lastTurn      = 8
	reportTimeout = 5 * time.Second
	// An endpoint that may only be lagging is believed once the agreed head has stood
	// still for this long. Each is above a block time, so one that trails a moving chain never is.
	chainLagPatience      = 3 * time.Second
	settlementLagPatience = 30 * time.Second
)

// keepReporting appends a record whenever a view holds news.
func (w *Watcher) keepReporting(ctx context.Context, rank func() int) {
	var turn <-chan time.Time
	var newsSince time.Time
	var newsAt uint64 // the revision at which that news was first held
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.tell:
		case <-turn:
		}
		view := w.View()
		record, urgent := w.news(ctx, view)
		if record == nil {
			newsSince = time.Time{}
			continue
		}
		if newsSince.IsZero() || newsAt != view.revision {
			newsSince, newsAt = time.Now(), view.revision
		}
		delay := time.Duration(min(rank(), lastTurn)) * turnDelay
		if view.lagging {
			delay += w.subject.lagPatience()
		} else if urgent {
			delay = 0
		}
		if wait := delay - time.Since(newsSince); wait > 0 {
			turn = time.After(wait)
			continue
		}
		w.propose(ctx, record)
	}
}

// news returns the record that a view calls for, or nil. It is urgent if it undoes
// anything: whoever sees a rollback first reports it.
func (w *Watcher) news(ctx context.Context, view *View) (record safety.Record, urgent bool) {
	state := w.replica.Load().State
	if w.subject.agrees(state, view) {
		return nil, false
	}
	if view.revision != w.subject.branch(state).revision {
		w.Poll()
		return nil, false
	}
	record, err := w.subject.record(ctx, state, view)
	after := state
	if err == nil {
		after, err = state.Apply(record)
	}
	if err == nil && len(safety.Encode(record)) > raftlog.MaxRecordBytes {
		err = errors.New("its record is too large for the agreed log")
	}
	if err != nil {
		if !errors.Is(err, safety.ErrNoNews) && !errors.Is(err, safety.ErrStale) && ctx.Err() == nil {
			w.logger.Warn("cannot report a head", "head", view.Head(), "error", err)
			time.Sleep(pollPace)
		}
		return nil, false
	}
	return record, after.LatestNotice() > state.LatestNotice()
}

func (w *Watcher) propose(ctx context.Context, record safety.Record) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if _, err := w.replica.Propose(ctx, record); err != nil {
		w.logger.Debug("could not report a head", "error", err)
		time.Sleep(failurePause)
	}
	// Another report may have come first, and made this one stale.
	w.tell.Send()
}
