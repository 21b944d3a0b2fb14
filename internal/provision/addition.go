package provision

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// maxUnreadSettlementBlocks bounds how far back a new chain's batches are looked for.
const maxUnreadSettlementBlocks = 16384

// BatchSearch finds the batches that a chain has posted since its anchor.
type BatchSearch struct {
	api.ChainRequest
	read map[common.Hash]searched
}

// NewBatchSearch begins the search for a chain that is to be added.
func NewBatchSearch(request api.ChainRequest) BatchSearch {
	return BatchSearch{request, map[common.Hash]searched{}}
}

type searched struct {
	parent   common.Hash
	postings []safety.Posting
}

// Record returns the record that adds the chain to a state.
func (s BatchSearch) Record(ctx context.Context, settlement *ethrpc.Chain, state *safety.State, spec safety.ChainSpec) (_ *safety.AddChain, err error) {
	head, final, _ := state.SettlementHeads()
	record := &safety.AddChain{ChainSpec: spec, Through: head}
	if spec.Derived {
		return record, nil
	}
	// A backup's newest blocks may have been replaced long ago, and no node need have them. They are about to be dropped, with their batches.
	for state.SettlementStale() && head != final {
		if shown, err := settlement.AgreedAt(ctx, head.Number); err != nil || shown.Block() == head {
			break
		}
		head = state.SettlementAt(head.Number - 1)
	}
	record.Posted, err = s.upTo(ctx, settlement, state.Network().Inbox, head)
	return record, err
}

func (s BatchSearch) upTo(ctx context.Context, settlement *ethrpc.Chain, inbox common.Address, head api.Block) (postings []safety.Posting, err error) {
	for b := head; b.Number > uint64(s.SettledBy); {
		if b.Number-uint64(s.SettledBy) > maxUnreadSettlementBlocks {
			return nil, fmt.Errorf("block %d is too far back", s.SettledBy)
		}
		found, known := s.read[b.Hash]
		if !known {
			if found, err = s.search(ctx, settlement, inbox, b); err != nil {
				return nil, err
			}
			s.read[b.Hash] = found
		}
		postings, b = slices.Concat(found.postings, postings), api.Block{Number: b.Number - 1, Hash: found.parent}
	}
	return postings, nil
}

func (s BatchSearch) search(ctx context.Context, settlement *ethrpc.Chain, inbox common.Address, b api.Block) (searched, error) {
	header, err := settlement.Header(ctx, b.Hash)
	if err != nil {
		return searched{}, err
	}
	found := searched{parent: header.Parent}
	batches, err := settlement.SomeBatches(ctx, header, inbox, onlyOf(s.ChainID))
	for _, batch := range batches {
		found.postings = append(found.postings, safety.Posting{Batch: safety.Batch{First: batch.First, Parent: batch.Parent, Hashes: batch.Hashes}, In: b})
	}
	return found, err
}
