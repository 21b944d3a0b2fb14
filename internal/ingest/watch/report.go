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
		head, ordinary := record.(*safety.Head)
		ordinary = ordinary && (ruling.Fallen == 0 || ruling.Fallen > agreed.Live)
		// Whoever first sees anything undone reports it. Finding that out by trying a record
		// takes time for every chain, which is too much to spend on each new block.
		urgent := false
		if !ordinary {
			after := w.try(ctx, state, record, err)
			if after == nil {
				newsSince = time.Time{}
				continue
			}
			urgent = after.LatestNotice() != state.LatestNotice()
		}
		if newsSince.IsZero() || newsAt != agreed.Revision {
			newsSince, newsAt = time.Now(), agreed.Revision
		}
		switch wait := w.turnWait() - time.Since(newsSince); {
		case wait > 0 && !urgent:
			again = time.After(wait)
			continue
		case !ordinary:
			err = w.propose(ctx, record)
		default:
			result := w.submit(ctx, head)
			if err = result.failure; !w.takes(ctx, result.refusal) {
				newsSince = time.Time{}
				continue
			}
		}
		if err != nil {
			w.logger.Debug("could not report a head", "error", err)
			sleep.For(ctx, failurePause)
		}
		w.tell.Send()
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
	if !w.takes(ctx, err) {
		return nil
	}
	return after
}

// takes reports whether the core would take a record. It keeps any refusal that is not an everyday one for the operator.
func (w *Watcher) takes(ctx context.Context, refusal error) bool {
	switch {
	case refusal == nil, errors.Is(refusal, safety.ErrNoNews), errors.Is(refusal, safety.ErrStale):
		w.unrecordable.Store(nil)
	case ctx.Err() == nil:
		if w.unrecordable.Swap(&refusal) == nil {
			w.logger.Warn("cannot report a head", "error", refusal)
		}
		sleep.For(ctx, pollPace)
	}
	return refusal == nil
}

func (s *Shared) propose(ctx context.Context, record safety.Record) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	began := time.Now()
	_, err := s.Replica.Propose(ctx, record)
	if err == nil {
		s.appendTime.Store((7*s.appendTime.Load() + int64(time.Since(began))) / 8)
	}
	return err
}
