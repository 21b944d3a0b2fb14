package settlement

import (
	"context"
	"errors"
	"fmt"

	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func (s *settlement) stage(ctx context.Context, order control.Order) (control.Outcome, error) {
	if order.Event.Do != workload.SettlementReorg {
		return control.Outcome{}, fmt.Errorf("settlement cannot stage %s", order.Event.Do)
	}
	if err := errors.Join(s.node.AwaitCaughtUp(ctx), s.node.Await(ctx, s.plan.Settlement.NumberAt(order.At))); err != nil {
		return control.Outcome{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if outcome, ok := s.done[order.Key]; ok {
		return outcome, nil
	}
	outcome, err := s.reorganize(uint64(max(order.Event.Depth, 1)))
	if err == nil {
		s.done[order.Key] = outcome
	}
	return outcome, err
}

// reorganize replaces the newest blocks with empty ones, in one step. Their batches are lost.
func (s *settlement) reorganize(depth uint64) (control.Outcome, error) {
	old, finalized := s.node.Head(), s.node.Finalized().Number
	if depth = min(depth, old.Number-finalized); depth == 0 {
		return control.Outcome{}, errors.New("every block of settlement is final")
	}
	head, lost := s.node.At(old.Number-depth), 0
	for head.Number < old.Number {
		lost += len(s.node.At(head.Number + 1).Batches)
		var err error
		if head, err = s.build(head.Hash, head.Number+1, nil); err != nil {
			return control.Outcome{}, err
		}
	}
	detail := fmt.Sprintf("%s replaced %s, and %d batches were lost", head.Ref(), old.Ref(), lost)
	return control.Outcome{Depth: int(depth), Detail: detail}, s.move(head, finalized)
}
