package chain

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// Checkpoint is the last block of a batch that counted, and the finalized block of settlement that has that batch.
type Checkpoint struct {
	Block common.Hash
	AsOf  uint64
}

// Settle returns the chain's settled head, and moves a checkpoint up. It takes the batches in order, each only if it
// extends what is settled so far, and up to its first invalid block. A posted block leaves the branch only by being
// invalid, so that is how a node knows. The blocks in others count as if they were on the branch.
func (n *Node) Settle(from *Checkpoint, settlement *feed.Branch, others []common.Hash) *Block {
	return n.settle(from, settlement, others, func([]common.Hash, feed.Block) {})
}

// settle tells took of the blocks that each batch settles, and of the block that has the batch.
func (n *Node) settle(
	from *Checkpoint, settlement *feed.Branch, others []common.Hash, took func([]common.Hash, feed.Block),
) *Block {
	settled, after := n.Fork(from.Block), from.AsOf
	finalized := n.plan.SettlementFinalized(settlement.Head().Number)
	for _, block := range settlement.Blocks {
		for _, batch := range block.Batches {
			if block.Number <= after || batch.Chain != n.pace.Index || batch.ParentHash != settled.Hash {
				continue
			}
			last, whole := n.take(settled, batch, others)
			took(batch.BlockHashes[:last.Number-settled.Number], block)
			settled = last
			if block.Number <= finalized && whole && n.Holds(settled.Ref()) {
				*from = Checkpoint{settled.Hash, block.Number}
			}
		}
	}
	return settled
}

// take returns the last block of a batch that counts, and whether that is the batch's last.
func (n *Node) take(settled *Block, batch traffic.Batch, others []common.Hash) (_ *Block, whole bool) {
	for _, hash := range batch.BlockHashes {
		b := n.Find(hash)
		if b == nil || (!n.Holds(b.Ref()) && !slices.Contains(others, hash)) {
			return settled, false
		}
		settled = b
	}
	return settled, true
}
