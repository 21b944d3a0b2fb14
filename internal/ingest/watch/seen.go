package watch

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// seenBatch is a batch that has been read, and the settlement block that has it.
type seenBatch struct {
	in api.Block
	safety.Batch
}

// noteSeen keeps the batches of the blocks that are about to be recorded on top of base.
func (w *Watcher) noteSeen(base api.Block, blocks []safety.SettlementBlock) {
	var seen []seenBatch
	for k, b := range blocks {
		for _, batch := range b.Batches {
			seen = append(seen, seenBatch{api.Block{Number: base.Number + 1 + uint64(k), Hash: b.Hash}, batch})
		}
	}
	w.seen.Store(&seen)
}

// SeenPosted reports whether settlement's nodes last showed a batch of a chain's block that a state lacks. If its record was lost, no
// other can be made until they are heard again. Meanwhile only a block whose batch has not been seen counts as unposted.
func (w *Watcher) SeenPosted(state *safety.State, chain int, block common.Hash) bool {
	seen, agreed, nodes := w.settlement.seen.Load(), verdict.AgreedSettlement(state), *w.settlement.Nodes()
	nodes.BlockTime = 0 // They count even if they have frozen since.
	return seen != nil && slices.ContainsFunc(*seen, func(b seenBatch) bool {
		unrecorded := b.in.Number > agreed.Final && !agreed.Has(b.in) && nodes.Stands(b.in, verdict.Window{})
		return unrecorded && int(b.Chain) == chain && slices.Contains(b.Hashes, block)
	})
}
