package sequencer

import (
	"context"
	"log/slog"
	"sync"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// queuedAnnouncements bounds those that wait to be sent. None waits for another's answer.
const queuedAnnouncements = 256

// dropFor drops some of the chain's blocks of its own accord, for another head, and announces that if the
// workload says so. It needs s.mu.
func (s *sequencer) dropFor(head *chain.Block, why history.Move) error {
	first, last := s.node.At(s.node.Fork(head.Hash).Number+1), s.node.Head()
	if err := s.move(head, why); err != nil || !s.plan.Workload.Network.AnnounceRewinds {
		return err
	}
	select {
	case s.dropped <- history.Announce{Chain: s.options.Index, First: first.Ref(), Last: last.Ref()}:
	default:
		slog.Warn("too many rewinds wait to be announced", "last", last.Ref())
	}
	return nil
}

func (s *sequencer) announceRewinds(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-ctx.Done():
			return nil
		case record := <-s.dropped:
			calls.Go(func() { s.announce(ctx, record) })
		}
	}
}

func (s *sequencer) announce(ctx context.Context, record history.Announce) {
	record.Sent = history.Now()
	s.history.Write(&record)
	if err := s.belay.AnnounceRewind(ctx, s.pace.ID, record.First, record.Last); err != nil {
		slog.Warn("a rewind was not announced", "last", record.Last, "err", err)
		return
	}
	record.Acked = history.Now()
	s.history.Write(&record)
}
