package watch

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// Each validator leaves ordinary news to the one ranked before it for a turn, or the log
	// would hold every block once for each validator. A turn lasts at least minTurn, and grows
	// with the log's latency, so that a slow log is not given more to do.
	minTurn = 30 * time.Millisecond
	// maxTurnWait bounds the wait for all turns.
	maxTurnWait = 2 * time.Second
	// idlePace is how often the gate is looked at with no suspicion and no prompt.
	idlePace = time.Second
)

// reporter is the shell around a watcher's gate. It asks the nodes what the gate wants, and proposes what comes out.
type reporter struct {
	*Watcher
	gate verdict.Gate
	// newsSince is when there was first something to report on top of newsOn.
	newsSince time.Time
	newsOn    [2]api.Block
}

func (r *reporter) run(ctx context.Context) {
	for ctx.Err() == nil {
		_, settlementRead := r.settlement.watched.Watch()
		state, pause := r.Replica.Load().State, idlePace
		var ruling verdict.Ruling
		if state.Confirmation() == nil {
			ruling = r.subject.rule(&r.gate, state, time.Now())
			pause = min(r.askAt(ruling.Ask, true), r.settlement.askAt(ruling.AskSettlement, false))
			pause = min(pause, r.report(ctx, state, ruling.Record))
		}
		if len(ruling.AskSettlement) == 0 {
			settlementRead = nil
		}
		select {
		case <-ctx.Done():
		case <-r.tell:
		case <-settlementRead:
		case <-time.After(pause):
		}
	}
}

// report proposes a record, unless it brings no news. It returns how soon to try again, which is sooner if this validator's turn is yet to come.
func (r *reporter) report(ctx context.Context, state *safety.State, ruled safety.Record) (turn time.Duration) {
	record, err := r.subject.complete(ctx, state, ruled)
	if record == nil && err == nil {
		return idlePace
	}
	// Whoever first sees anything undone reports it. Finding that out by trying a record
	// takes time for every chain, which is too much to spend on each new block.
	_, ordinary := record.(*safety.Head)
	urgent := false
	if !ordinary {
		after := r.try(ctx, state, record, err)
		if after == nil {
			return idlePace
		}
		urgent = after.LatestNotice() != state.LatestNotice()
	}
	agreed := r.subject.agreed(state)
	if on := [2]api.Block{agreed.At(agreed.Final), agreed.At(agreed.Top)}; on != r.newsOn {
		r.newsSince, r.newsOn = time.Now(), on
	}
	if turn = r.turnWait() - time.Since(r.newsSince); turn > 0 && !urgent {
		return turn
	}
	if ordinary {
		err = r.Batcher.Submit(ctx, record)
	} else {
		err = r.Batcher.Append(ctx, record)
	}
	if safety.IsRefusal(err) {
		r.takes(ctx, err)
		return idlePace
	} else if err != nil {
		r.logger.Debug("could not report a head", "error", err)
		return failurePause
	}
	r.unrecordable.Store(nil)
	return 0
}

func (w *Watcher) turnWait() time.Duration {
	turn := max(minTurn, 3*w.Batcher.AppendTime())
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
