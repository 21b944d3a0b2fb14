package sequencer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	// attendEvery is how late a chain may be to obey after ignoring, or to switch to blocks that have settled.
	attendEvery  = 50 * time.Millisecond
	refollowWait = time.Second
	// The gate is asked what is owed every owedEvery, and sooner if it did not answer.
	owedEvery, askAgainAfter = time.Second, 100 * time.Millisecond
)

// followNotices takes no order from a notice, which may be old, and have lapsed. It has the gate asked what is owed now.
func (s *sequencer) followNotices(ctx context.Context) error {
	for alive := true; alive; alive = sleep.For(ctx, refollowWait) {
		s.mu.Lock()
		after := s.state.Heeded
		s.mu.Unlock()
		err := s.follow(ctx, after, s.toldByNotice)
		if refusal := new(api.Error); errors.As(err, &refusal) && refusal.Code == api.CodeCursorTooOld {
			s.skipLostNotices(ctx)
		}
	}
	return nil
}

// skipLostNotices moves the cursor to the latest notice. That is back, if the cluster has lost some of its history.
func (s *sequencer) skipLostNotices(ctx context.Context) {
	gate, err := s.belay.Gate(ctx, s.pace.ID)
	if err != nil {
		slog.Warn("notices were lost, and the gate does not answer", "err", err)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Heeded, s.touched = uint64(gate.Notice), min(s.touched, uint64(gate.Notice))
	s.mayOwe()
}

func (s *sequencer) toldByNotice(notice api.Notice) {
	s.history.Write(&history.Told{At: history.Now(), Chain: s.options.Index, Notice: uint64(notice.Number)})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Heeded = uint64(notice.Number)
	if slices.ContainsFunc(notice.Chains, func(fall api.Fall) bool { return fall.ChainID == s.pace.ID }) {
		if s.touched = s.state.Heeded; notice.Cause == api.CauseSettlementConflict {
			s.conflict = s.touched
		}
		s.mayOwe()
	}
}

// mayOwe has the gate asked at once.
func (s *sequencer) mayOwe() {
	select {
	case s.askGate <- struct{}{}:
	default:
	}
}

// followRebuilds asks the gate what is owed, whenever there is reason to, and every second.
func (s *sequencer) followRebuilds(ctx context.Context) error {
	for {
		pause := owedEvery
		if gate, err := s.belay.Gate(ctx, s.pace.ID); err != nil {
			pause = askAgainAfter
		} else if gate.Rebuild != nil {
			if err := s.toldAtGate(gate.Rebuild); err != nil {
				return err
			}
		}
		select {
		case <-s.askGate:
		case <-time.After(pause):
		case <-ctx.Done():
			return nil
		}
	}
}

// toldAtGate carries out a rebuild. If notices are being ignored, the gate is asked again afterwards.
func (s *sequencer) toldAtGate(owed *api.Rebuild) error {
	s.history.Write(&history.Told{At: history.Now(), Chain: s.options.Index, Notice: uint64(owed.Notice)})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unheeded = s.ignoring(); s.unheeded {
		return nil
	}
	return errors.Join(s.leaveTwin(), s.obey(owed))
}

// ignoring needs s.mu.
func (s *sequencer) ignoring() bool { return time.Now().Before(s.state.IgnoreUntil) }

func (s *sequencer) obey(owed *api.Rebuild) error {
	target := s.node.Find(owed.RebuildOn.Hash)
	switch {
	case !s.node.Holds(owed.FirstReplaced):
		return nil
	case target == nil || target.Number < s.pace.Anchor:
		slog.Error("told to rebuild on a block that this chain cannot go to", "block", owed.RebuildOn)
		return nil
	case s.isOther(target.Hash), uint64(owed.Notice) == s.conflict && s.othersGrowFrom(target):
		// Belay has seen the other blocks on settlement before this chain has.
		return s.switchToOthers()
	}
	return s.rewind(target, history.Obey)
}

// attend does what falls due without a notice or a block to prompt it.
func (s *sequencer) attend(ctx context.Context) error {
	for sleep.For(ctx, attendEvery) {
		s.mu.Lock()
		if s.unheeded && !s.ignoring() {
			s.unheeded = false
			s.mayOwe()
		}
		err := s.switchIfSettled()
		s.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
