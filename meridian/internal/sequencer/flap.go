package sequencer

import (
	"context"
	"time"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

// twinAttempts sets the logs of a flap's second block apart from those of any other.
const twinAttempts = 2 * otherAttempts

// flapping is a newest block and its twin, between which a flap moves the head. The twin is only
// for show: the chain returns to the original before it builds, posts or rewinds.
type flapping struct{ original, twin *chain.Block }

// flap moves the head to and fro while a flap is in force.
func (s *sequencer) flap(ctx context.Context) error {
	for next := time.Now(); sleep.Until(ctx, next); {
		pause, err := s.flapOnce(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		if pause == 0 {
			select {
			case <-s.flapOrdered:
			case <-ctx.Done():
			}
		}
		next = later(next.Add(pause), time.Now())
	}
	return nil
}

// flapOnce takes one step, and returns the pause before the next. That is zero if no flap is in force.
func (s *sequencer) flapOnce(ctx context.Context) (pause time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	order, head := s.state.Flap, s.node.Head()
	if order == nil || time.Since(order.At) > order.Event.For {
		return 0, s.leaveTwin()
	}
	pause = time.Duration(float64(time.Second) / order.Event.PerSecond)
	switch {
	case head == s.flapping.twin:
		return pause, s.leaveTwin()
	case head.Number <= s.posted() || !s.rewoundAt.IsZero():
		return attendEvery, nil
	case head == s.flapping.original:
		return pause, s.dropFor(s.flapping.twin, history.Flap, false)
	}
	emitted, _ := s.load(head.Number)
	block := s.plan.Describe(s.options.Index, head.Number, twinAttempts+s.node.Attempts(head.Number), emitted)
	s.mu.Unlock()
	twin, err := s.build(ctx, head.Parent, chain.Contents{Block: block})
	s.mu.Lock()
	s.flapping = flapping{head, twin}
	return pause, err
}

// leaveTwin returns to the original block, if the head is its twin. It needs s.mu.
func (s *sequencer) leaveTwin() error {
	if s.node.Head() != s.flapping.twin {
		return nil
	}
	return s.dropFor(s.flapping.original, history.Flap, true)
}

// head returns the block to build on. It needs s.mu.
func (s *sequencer) head() *chain.Block {
	if head := s.node.Head(); head != s.flapping.twin {
		return head
	}
	return s.flapping.original
}
