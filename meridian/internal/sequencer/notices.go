package sequencer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	// attendEvery is how late a chain may be to obey after ignoring, or to switch to blocks that have settled.
	attendEvery  = 50 * time.Millisecond
	refollowWait = time.Second
)

// rebuild is an order from Belay: if the first block is on the branch, go to the second.
type rebuild struct {
	replaced, on api.Block
	cause        api.Cause
}

func (s *sequencer) followNotices(ctx context.Context) error {
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	var failure error
	for ctx.Err() == nil {
		s.mu.Lock()
		after := s.heard
		s.mu.Unlock()
		err := s.follow(ctx, after, func(notice api.Notice) {
			if err := s.toldByNotice(notice); err != nil {
				failure = err
				fail()
			}
		})
		if refusal := new(api.Error); errors.As(err, &refusal) && refusal.Code == api.CodeCursorTooOld {
			if err := s.skipLostNotices(ctx); err != nil {
				return err
			}
		}
		sleep.For(ctx, refollowWait)
	}
	return failure
}

// skipLostNotices stands in for notices that are no longer kept. The gate gives the deepest rebuild owed.
func (s *sequencer) skipLostNotices(ctx context.Context) error {
	gate, err := s.belay.Gate(ctx, s.pace.ID)
	if err != nil {
		slog.Warn("notices were lost, and the gate does not answer", "err", err)
		return nil
	}
	s.mu.Lock()
	s.heard = max(s.heard, uint64(gate.Notice))
	s.mu.Unlock()
	if gate.Rebuild == nil {
		return nil
	}
	return s.toldAtGate(gate.Rebuild)
}

func (s *sequencer) toldByNotice(notice api.Notice) error {
	s.history.Write(&history.Told{At: history.Now(), Chain: s.options.Index, Notice: uint64(notice.Number)})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard = uint64(notice.Number)
	for _, fall := range notice.Chains {
		if fall.ChainID != s.pace.ID {
			continue
		}
		if s.touched = s.heard; fall.RebuildOn != nil && fall.FirstReplaced != nil {
			s.unheeded = append(s.unheeded, rebuild{*fall.FirstReplaced, *fall.RebuildOn, notice.Cause})
		}
	}
	return s.heed()
}

func (s *sequencer) toldAtGate(owed *api.Rebuild) error {
	s.history.Write(&history.Told{At: history.Now(), Chain: s.options.Index, Notice: uint64(owed.Notice)})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unheeded = append(s.unheeded, rebuild{replaced: owed.FirstReplaced, on: owed.RebuildOn})
	return s.heed()
}

// ignoring needs s.mu.
func (s *sequencer) ignoring() bool { return time.Now().Before(s.state.IgnoreUntil) }

// heed carries out the rebuilds received, unless notices are being ignored. It needs s.mu.
func (s *sequencer) heed() error {
	if s.ignoring() {
		return nil
	}
	for _, r := range s.unheeded {
		if err := errors.Join(s.leaveTwin(), s.obey(r)); err != nil {
			return err
		}
	}
	s.unheeded, s.state.Heeded = nil, s.heard
	return nil
}

func (s *sequencer) obey(r rebuild) error {
	target := s.node.Find(r.on.Hash)
	switch {
	case !s.node.Holds(r.replaced):
		return nil
	case target == nil || target.Number < s.pace.Anchor:
		slog.Error("told to rebuild on a block that this chain cannot go to", "block", r.on)
		return nil
	case s.isOther(target.Hash), r.cause == api.CauseSettlementConflict && s.othersGrowFrom(target):
		// Belay has seen the other blocks on settlement before this chain has.
		return s.switchToOthers()
	}
	return s.rewind(target, history.Obey)
}

// attend does what falls due without a notice or a block to prompt it.
func (s *sequencer) attend(ctx context.Context) error {
	for sleep.For(ctx, attendEvery) {
		s.mu.Lock()
		err := errors.Join(s.heed(), s.switchIfSettled())
		s.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
