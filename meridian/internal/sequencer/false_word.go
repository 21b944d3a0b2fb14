package sequencer

import (
	"context"
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func isFalseWord(o control.Order) bool { return o.Event.Do == workload.FalseWord }

// giveFalseWord drops the last blocks of a batch that has just been sent, and calls them unsent, if an order asks for
// that. The batch lands all the same, and the chain then goes back to them, as it would go to other blocks.
func (s *sequencer) giveFalseWord(ctx context.Context, batch traffic.Batch) error {
	s.mu.Lock()
	order := s.state.firstPending(isFalseWord)
	s.mu.Unlock()
	if order == nil || !sleep.For(ctx, order.Event.Delay) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.leaveTwin(); err != nil || s.others() != nil || !s.node.Holds(lastOf(batch)) {
		return err // The order waits for the next batch.
	}
	dropped := batch.BlockHashes[max(0, len(batch.BlockHashes)-order.Event.Depth):]
	old, head := s.node.Head(), s.node.Find(s.node.Find(dropped[0]).Parent)
	s.state.Others, s.state.OthersDropped = dropped, true
	s.beginRewind()
	if err := s.dropFor(head, history.Rollback, true); err != nil {
		return err
	}
	detail := fmt.Sprintf("rewound from %s to %s, though %s had been sent", old.Ref(), head.Ref(), lastOf(batch))
	return s.state.finish(*order, control.Outcome{Depth: int(old.Number - head.Number), Detail: detail})
}

func lastOf(batch traffic.Batch) api.Block {
	last := len(batch.BlockHashes) - 1
	return api.Block{Number: batch.FirstNumber + uint64(last), Hash: batch.BlockHashes[last]}
}
