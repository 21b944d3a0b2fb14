package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	maxPending  = 64
	outcomePoll = 10 * time.Millisecond
	// keptBurst is how long after its end a burst may still bear on a block that is rebuilt.
	keptBurst = 10 * time.Minute
)

// reemission is what a rolled-back block leaves to its replacement.
type reemission struct {
	share  float64
	layers []traffic.Layer
}

func isForgery(o control.Order) bool { return o.Event.Do == workload.Forge }

// stage takes an order, and waits until it has been carried out.
func (s *sequencer) stage(ctx context.Context, order control.Order) (control.Outcome, error) {
	select {
	case <-s.running:
	case <-ctx.Done():
		return control.Outcome{}, ctx.Err()
	}
	for {
		if order.Event.Do == workload.Rollback {
			if err := s.node.Await(ctx, s.pace.NumberAt(order.At)); err != nil {
				return control.Outcome{}, err
			}
		}
		if order.Event.Sent {
			s.handToBatcher(ctx, s.node.Head().Number) // An agent that gives nothing may rightly call them unsent.
		}
		s.mu.Lock()
		err := s.accept(order)
		outcome, ok := s.state.outcome(order.Key)
		s.mu.Unlock()
		if ok || err != nil {
			return outcome, err
		}
		if !sleep.For(ctx, outcomePoll) {
			return outcome, ctx.Err()
		}
	}
}

// accept carries out an order or queues it, unless it has been already. It needs s.mu.
func (s *sequencer) accept(order control.Order) error {
	if _, ok := s.state.outcome(order.Key); ok || s.state.firstPending(func(o control.Order) bool { return o.Key == order.Key }) != nil {
		return nil
	}
	until := order.At.Add(order.Event.For)
	switch order.Event.Do {
	case workload.Rollback:
		return s.rollBack(order)
	case workload.Cycle:
		return s.joinRing(order)
	case workload.Forge, workload.SettleOtherBlocks, workload.FalseWord:
		return s.queue(order)
	case workload.IgnoreNotices:
		s.state.IgnoreUntil = later(s.state.IgnoreUntil, until)
	case workload.WithholdBatches:
		s.state.WithholdUntil = later(s.state.WithholdUntil, until)
	case workload.Flap:
		flap := order
		flap.At, until = time.Now(), time.Now().Add(order.Event.For)
		s.state.Flap = &flap
		select {
		case s.flapOrdered <- struct{}{}:
		default:
		}
	case workload.Burst:
		over := func(o control.Order) bool { return time.Since(o.At) > o.Event.For+keptBurst }
		s.state.Bursts = append(slices.DeleteFunc(s.state.Bursts, over), order)
	default:
		return fmt.Errorf("a chain cannot stage %s", order.Event.Do)
	}
	return s.state.finish(order, control.Outcome{Detail: "in force until " + until.Format(time.TimeOnly)})
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func (s *sequencer) queue(order control.Order) error {
	if len(s.state.Pending) == maxPending {
		return errors.New("too many events are waiting")
	}
	s.state.Pending = append(s.state.Pending, order)
	return s.state.save()
}

// rollBack does nothing if a notice has just rewound the chain: the order then waits for it to catch up.
func (s *sequencer) rollBack(order control.Order) error {
	if err := s.leaveTwin(); err != nil {
		return err
	}
	old := s.node.Head()
	if old.Number < s.pace.NumberAt(order.At) {
		return nil
	}
	head := s.node.At(max(s.below(old.Number, order.Event.Depth), s.posted()))
	if head == old {
		// All that is published has been posted, so the rollback takes the next block.
		return nil
	}
	for number := head.Number + 1; number <= old.Number && order.Event.Reemit > 0; number++ {
		s.reemitted[number] = reemission{order.Event.Reemit, s.node.At(number).Layers}
	}
	s.beginRewind()
	if err := s.dropFor(head, history.Rollback, !order.Event.Sent); err != nil {
		return err
	}
	detail := fmt.Sprintf("rewound from %s to %s", old.Ref(), head.Ref())
	return s.state.finish(order, control.Outcome{Depth: int(old.Number - head.Number), Detail: detail})
}

func (s *sequencer) joinRing(order control.Order) error {
	number, chains := s.pace.NumberAt(order.At), order.Event.Chains
	if !slices.Contains(chains, s.options.Index) || slices.Min(chains) < 0 || slices.Max(chains) >= len(s.plan.Chains) {
		return fmt.Errorf("chain %d cannot join a ring of %v", s.options.Index, chains)
	}
	if s.node.Attempts(number) > 0 {
		return s.state.finish(order, control.Outcome{Missed: true})
	}
	if number == s.node.Head().Number+1 {
		s.interrupt()
	}
	return s.queue(order)
}

// ringAt returns the ring that a block is to join. A second at the same timestamp misses it.
func (s *sequencer) ringAt(number uint64) *control.Order {
	return s.state.firstPending(func(o control.Order) bool {
		return o.Event.Do == workload.Cycle && s.pace.NumberAt(o.At) == number
	})
}

// ordered returns the messages that events add to the block. They are never checked.
func (r *round) ordered() (bundles []bundle) {
	if r.ring != nil {
		// Each member consumes log 1 of the next: last in its block, or for circular support as log 0.
		members := r.ring.Event.Chains
		next := members[(slices.Index(members, r.options.Index)+1)%len(members)]
		block := r.firstAttempt(next, r.plan.Chains[next].NumberAt(r.ring.At))
		bundles = append(bundles, bundle{kind: ringLink, source: next, logs: []traffic.Log{block.Log(traffic.MinLogs - 1)}})
	}
	if r.forgery != nil {
		log := r.forgeryModel().Message(0)
		log.Content++
		bundles = append(bundles, bundle{kind: forged, source: log.Chain, logs: []traffic.Log{log}})
	}
	return bundles
}

// forgeryModel returns a recent block of a source, or else this chain's head, in which to claim a log.
func (r *round) forgeryModel() *traffic.Block {
	for source, follower := range r.sources {
		if follower != nil && source != r.options.Index {
			if branch := ripe(follower.Branch()); branch.Live && branch.Head().Timestamp < r.block.Timestamp {
				return &branch.Head().Block
			}
		}
	}
	return &r.parent.Block.Block
}

// finishOrders reports what a published block has done for the orders. It needs s.mu.
func (r *round) finishOrders(b *chain.Block) (err error) {
	for _, staged := range r.bundles {
		if staged.kind == ringLink || staged.kind == forged {
			order := map[kind]*control.Order{ringLink: r.ring, forged: r.forgery}[staged.kind]
			detail := fmt.Sprintf("block %s of chain %d claims log %d of block %d of chain %d",
				b.Ref(), r.options.Index, staged.logs[0].Index, staged.logs[0].Number, staged.source)
			err = errors.Join(err, r.state.finish(*order, control.Outcome{Detail: detail}))
		}
	}
	for missed := r.ringAt(b.Number); missed != nil; missed = r.ringAt(b.Number) {
		err = errors.Join(err, r.state.finish(*missed, control.Outcome{Missed: true}))
	}
	return err
}
