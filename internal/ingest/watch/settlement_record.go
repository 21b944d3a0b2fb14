package watch

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// A record has at most this many settlement blocks, and posted blocks unless its one block has more.
const (
	maxRecordSettlementBlocks = 256
	maxRecordPostedBlocks     = 16384
)

func (s *settlementSubject) record(ctx context.Context, state *safety.State, nodes *verdict.Nodes, shown verdict.Branch) (safety.Record, error) {
	agreed, now := s.agreed(state), time.Now()
	record := &safety.Settlement{Revision: agreed.Revision, Base: shown.Base(agreed), UnixMilli: uint64(now.UnixMilli())}
	if !agreed.Has(record.Base) {
		return record, nil // The nodes contradict finality.
	}
	final := nodes.Finalized(shown, verdict.Lately(now))
	top, posted := record.Base, 0
	for top != shown.Head() && len(record.Blocks) < maxRecordSettlementBlocks {
		next := shown.At(top.Number + 1)
		block, err := s.block(ctx, state, next.Hash)
		if err != nil {
			if len(record.Blocks) == 0 && record.Base.Number == agreed.Top {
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
	if final = min(final, top.Number); final > agreed.Final {
		record.Finalized = shown.At(final)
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
