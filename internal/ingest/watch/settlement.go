package watch

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// finalityPace is how often the finalized tag is read while the head stands still.
	finalityPace = 500 * time.Millisecond
	// A record has at most this many settlement blocks, and posted blocks unless its one block has more.
	maxRecordSettlementBlocks = 256
	maxRecordPostedBlocks     = 16384
)

// Settlement returns a watcher of the settlement chain.
func Settlement(from *ethrpc.Chain, r *cluster.Replica, logger *slog.Logger) *Watcher {
	batches := lru.NewBasicLRU[common.Hash, []ethrpc.Batch](maxRecordSettlementBlocks)
	return newWatcher(from, r, logger, &settlementSubject{source: from, batches: batches})
}

type settlementSubject struct {
	source *ethrpc.Chain
	// batches spares a second fetch while a report waits for its turn.
	batches lru.BasicLRU[common.Hash, []ethrpc.Batch]
	// finalitySeen is when the finalized tag was last found to hold no news.
	finalitySeen atomic.Pointer[time.Time]
}

func (s *settlementSubject) branch(state *safety.State) branch {
	head, final, revision := state.SettlementHeads()
	return branch{final: final.Number, top: head.Number, revision: revision, at: func(number uint64) safety.Header {
		return safety.Header{Hash: state.SettlementAt(number).Hash}
	}}
}

func (*settlementSubject) lagPatience() time.Duration { return settlementLagPatience }

func (s *settlementSubject) agrees(state *safety.State, view *View) bool {
	head, _, _ := state.SettlementHeads()
	seen := s.finalitySeen.Load()
	return head == view.Head() && seen != nil && time.Since(*seen) < finalityPace
}

func (s *settlementSubject) record(ctx context.Context, state *safety.State, view *View) (safety.Record, error) {
	agreed := s.branch(state)
	record := &safety.Settlement{Revision: view.revision, Base: view.base(agreed), UnixMilli: uint64(time.Now().UnixMilli())}
	if !agreed.has(record.Base) {
		return record, nil // The node is behind, or contradicts finality. The core knows which.
	}
	top, posted := record.Base, 0
	for top != view.Head() && len(record.Blocks) < maxRecordSettlementBlocks {
		next := view.at(top.Number + 1)
		block, err := s.block(ctx, state, next.Hash)
		if err != nil {
			if len(record.Blocks) == 0 && record.Base.Number == agreed.top {
				return nil, err
			}
			break // A reorganization, or the blocks so far, need not wait for this one.
		}
		for _, batch := range block.Batches {
			posted += len(batch.Hashes)
		}
		if posted > maxRecordPostedBlocks && len(record.Blocks) > 0 {
			break
		}
		record.Blocks, top = append(record.Blocks, block), next
	}
	// A node with no finalized block yet answers with an error, which holds no news either.
	final, err := s.source.Nodes().Nodes[0].Finalized(ctx)
	if err != nil || final.Number <= agreed.final || !view.Has(final.Block()) {
		s.finalitySeen.Store(new(time.Now()))
	} else {
		record.Finalized = view.at(min(final.Number, top.Number))
	}
	return record, nil
}

// block returns a settlement block with the batches of the network's chains.
func (s *settlementSubject) block(ctx context.Context, state *safety.State, hash common.Hash) (safety.SettlementBlock, error) {
	block := safety.SettlementBlock{Hash: hash}
	batches, cached := s.batches.Get(hash)
	if !cached {
		header, err := s.source.Header(ctx, hash)
		if err != nil {
			return block, err
		}
		if batches, err = s.source.Batches(ctx, header, state.Network().Inbox); err != nil {
			return block, err
		}
		s.batches.Add(hash, batches)
	}
	for _, batch := range batches {
		if index, known := state.IndexOf(batch.ChainID); known {
			block.Batches = append(block.Batches, safety.Batch{
				Chain: uint32(index), First: batch.First, Parent: batch.Parent, Hashes: batch.Hashes,
			})
		}
	}
	return block, nil
}
