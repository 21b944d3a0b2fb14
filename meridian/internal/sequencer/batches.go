package sequencer

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	// batchDelay lets the block and the events that are due with a batch come before it.
	batchDelay = 400 * time.Millisecond
	// holdOverdue is how long blocks stay held back for an event that nobody fires.
	holdOverdue = 30 * time.Second
)

func (s *sequencer) postBatches(ctx context.Context) error {
	interval, first := s.plan.Workload.Settlement.BatchInterval, s.plan.Start.Add(batchDelay)
	for sleep.Until(ctx, first.Add((max(0, time.Since(first))/interval+1)*interval)) {
		if err := s.makeOthers(); err != nil {
			return err
		}
		batch, err := s.nextBatch()
		if err != nil {
			return err
		}
		if len(batch.BlockHashes) == 0 {
			continue
		}
		if batch.FirstNumber == s.pace.Anchor+1 {
			s.post(ctx, s.anchorBatch())
		}
		s.post(ctx, batch)
	}
	return nil
}

func (s *sequencer) post(ctx context.Context, batch traffic.Batch) {
	postCtx, cancel := context.WithTimeout(ctx, s.plan.Workload.Settlement.BatchInterval/2)
	defer cancel()
	if err := control.Call(postCtx, s.options.Settlement, nil, control.MethodPost, batch); err != nil && ctx.Err() == nil {
		slog.Warn("a batch was not posted; the next will cover it", "first", batch.FirstNumber, "err", err)
	}
}

// anchorBatch posts the anchor itself. A cluster made by `belay init` starts from the block before
// a chain's last final one, and for it no later batch would extend what is settled.
func (s *sequencer) anchorBatch() traffic.Batch {
	anchor := s.node.At(s.pace.Anchor)
	return traffic.Batch{Chain: s.options.Index, FirstNumber: anchor.Number, ParentHash: anchor.Parent, BlockHashes: []common.Hash{anchor.Hash}}
}

// nextBatch returns the blocks from the settled head on, and notes them as posted.
func (s *sequencer) nextBatch() (batch traffic.Batch, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.leaveTwin(); err != nil || s.withholding() {
		return batch, err
	}
	settled, last := s.settledHead(), s.node.At(s.postable())
	if others := s.others(); others != nil {
		last = s.node.Find(others[len(others)-1])
	}
	batch = traffic.Batch{Chain: s.options.Index, FirstNumber: settled.Number + 1, ParentHash: settled.Hash}
	for b := last; b.Number > settled.Number; b = s.node.Find(b.Parent) {
		batch.BlockHashes = append(batch.BlockHashes, b.Hash)
	}
	slices.Reverse(batch.BlockHashes)
	if last.Number > s.posted() {
		s.state.Posted = last.Hash
	}
	return batch, s.state.save()
}

// withholding, posted, postable and settledHead need s.mu.
func (s *sequencer) withholding() bool { return time.Now().Before(s.state.WithholdUntil) }

// posted returns the highest number on the branch that has been sent to settlement.
func (s *sequencer) posted() uint64 { return s.node.Fork(s.state.Posted).Number }

// postable returns the highest number that no event still to come will need to replace.
func (s *sequencer) postable() uint64 {
	highest := s.node.Head().Number
	for _, e := range s.plan.Workload.Schedule() {
		at := s.plan.Start.Add(e.At)
		replaces := e.Chain == s.options.Index && (e.Do == workload.Rollback || e.Do == workload.SettleOtherBlocks)
		if replaces && time.Since(at) < holdOverdue && !s.staged(e, at) {
			highest = min(highest, s.below(s.pace.NumberAt(at), e.Depth))
		}
	}
	if order := s.state.firstPending(isSettleOther); order != nil {
		highest = min(highest, s.below(s.pace.NumberAt(order.At), order.Event.Depth))
	}
	return highest
}

// staged reports whether a scheduled event has been carried out.
func (s *sequencer) staged(e workload.Event, at time.Time) bool {
	return slices.ContainsFunc(s.state.Done, func(d done) bool {
		return d.Order.Event.Do == e.Do && d.Order.At.After(at.Add(-batchDelay))
	})
}

// below returns the number that an event of some depth leaves on top, at the lowest the anchor.
func (s *sequencer) below(number uint64, depth int) uint64 {
	return s.pace.Below(number, max(depth, 1))
}

// settledHead takes this chain's batches as Belay does: in order, each only if it extends what is
// settled so far, and up to its first invalid block. A posted block leaves the branch only by
// being invalid, so that is how the sequencer knows.
func (s *sequencer) settledHead() *chain.Block {
	settled, branch := s.node.Fork(s.state.Settled), s.settlement.Branch()
	finalized := s.plan.SettlementFinalized(branch.Head().Number)
	for _, block := range branch.Blocks {
		if block.Number <= s.state.SettledAsOf {
			continue
		}
		for _, batch := range block.Batches {
			if batch.Chain == s.options.Index && batch.ParentHash == settled.Hash {
				settled = s.take(settled, batch)
			}
		}
		if block.Number <= finalized && s.node.Holds(settled.Ref()) {
			s.state.Settled, s.state.SettledAsOf = settled.Hash, block.Number
		}
	}
	return settled
}

func (s *sequencer) take(settled *chain.Block, batch traffic.Batch) *chain.Block {
	for _, hash := range batch.BlockHashes {
		b := s.node.Find(hash)
		if b == nil || !s.node.Holds(b.Ref()) && !s.isOther(hash) {
			break
		}
		settled = b
	}
	return settled
}
