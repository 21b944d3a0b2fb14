package watch

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// Each validator leaves ordinary news to the one ranked before it for a turn, or the log
	// would hold every block once for each validator. A turn lasts at least minTurn, and grows
	// with the log's latency, so that a slow log is not given more to do.
	minTurn = 30 * time.Millisecond
	// maxTurnWait bounds the wait for all turns.
	maxTurnWait   = 2 * time.Second
	reportTimeout = 5 * time.Second
	// settlementPace is how often a ruling that waits for settlement is tried again.
	settlementPace = 10 * time.Millisecond
)

// keepReporting appends a record whenever the nodes show news.
func (w *Watcher) keepReporting(ctx context.Context) {
	var again <-chan time.Time
	var newsSince time.Time
	var newsAt uint64 // the revision at which that news was first held
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.tell:
		case <-again:
		}
		state, nodes := w.Replica.Load().State, w.Nodes()
		agreed := w.subject.agreed(state)
		ruling := nodes.Rule(agreed, w.Settlement(state), time.Now())
		if ruling.AskSettlement {
			w.settlement.Poll()
			again = time.After(settlementPace)
		}
		if !ruling.Report {
			continue
		}
		record, err := w.subject.record(ctx, state, nodes, ruling.Branch)
		after := w.try(ctx, state, record, err)
		if after == nil {
			newsSince = time.Time{}
			continue
		}
		if newsSince.IsZero() || newsAt != agreed.Revision {
			newsSince, newsAt = time.Now(), agreed.Revision
		}
		// Whoever first sees anything undone reports it.
		if wait := w.turnWait() - time.Since(newsSince); wait > 0 && after.LatestNotice() == state.LatestNotice() {
			again = time.After(wait)
			continue
		}
		w.propose(ctx, record)
	}
}

func (w *Watcher) turnWait() time.Duration {
	turn := max(minTurn, 3*time.Duration(w.appendTime.Load()))
	return min(maxTurnWait, time.Duration(w.Rank(w.subject.ticket()))*turn)
}

// try returns the state that a record would give, or nil if it holds no news or could not be made.
func (w *Watcher) try(ctx context.Context, state *safety.State, record safety.Record, err error) (after *safety.State) {
	if err == nil && record != nil {
		after, err = state.Apply(record)
		if err == nil && len(safety.Encode(record)) > raftlog.MaxRecordBytes {
			err = errors.New("its record is too large for the agreed log")
		}
	}
	switch {
	case err == nil:
		w.unrecordable.Store(nil)
		return after
	case errors.Is(err, safety.ErrNoNews), errors.Is(err, safety.ErrStale):
		w.unrecordable.Store(nil)
	case ctx.Err() == nil:
		if w.unrecordable.Swap(&err) == nil {
			w.logger.Warn("cannot report a head", "error", err)
		}
		sleep.For(ctx, pollPace)
	}
	return nil
}

func (w *Watcher) propose(ctx context.Context, record safety.Record) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	began := time.Now()
	if _, err := w.Replica.Propose(ctx, record); err != nil {
		w.logger.Debug("could not report a head", "error", err)
		sleep.For(ctx, failurePause)
	} else {
		w.appendTime.Store((7*w.appendTime.Load() + int64(time.Since(began))) / 8)
	}
	w.tell.Send()
}
