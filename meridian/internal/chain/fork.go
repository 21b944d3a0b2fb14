package chain

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// A liar keeps its made-up blocks in memory, out of the journal, so that honest replicas never get
// them. They follow from the fork's base alone, so every liar makes the same ones.

// forkHead returns the top of a fork, which it extends as needed, and the finalized number to go with it. It needs n.mu.
func (n *Node) forkHead(f fork, finalized uint64) (*Block, uint64, error) {
	branch := n.forks[f.base.Hash]
	if branch == nil {
		branch = []*Block{f.base}
	}
	for tip := branch[len(branch)-1]; tip.Number < f.top; tip = branch[len(branch)-1] {
		d, err := n.Build(context.Background(), tip.Hash, n.madeUpContents(tip))
		if err != nil {
			return nil, 0, err
		}
		n.appearance.history.Write((*history.MadeUp)(d.Record))
		n.madeUp.Store(d.Block.Hash, d)
		branch = append(branch, d.Block)
	}
	n.forks[f.base.Hash] = branch
	return branch[f.top-f.base.Number], min(finalized, f.base.Number), nil
}

// madeUpContents gives a chain's fork logs that never existed. Settlement's fork gets a batch
// that extends the last one posted, with a block that never existed.
func (n *Node) madeUpContents(parent *Block) Contents {
	c := Contents{Block: n.plan.MadeUp(parent.Chain, parent.Number+1)}
	if n.pace.ID != traffic.SettlementID {
		return c
	}
	c.Timestamp, c.Logs, c.Messages = n.pace.Timestamp(c.Number), 0, 0
	for b := parent; b != nil && c.Batches == nil; b = n.anyBlock(b.Parent) {
		if len(b.Batches) > 0 {
			last := b.Batches[len(b.Batches)-1]
			c.Batches = []traffic.Batch{{
				Chain: last.Chain, FirstNumber: last.FirstNumber + uint64(len(last.BlockHashes)),
				ParentHash: last.BlockHashes[len(last.BlockHashes)-1], BlockHashes: []common.Hash{parent.Hash},
			}}
		}
	}
	return c
}

// anyBlock returns a stored block or a made-up one, or nil. It needs n.mu.
func (n *Node) anyBlock(hash common.Hash) *Block {
	if d, ok := n.madeUp.Load(hash); ok {
		return d.(*Draft).Block
	}
	return n.stored(hash)
}

// body returns the body of a stored block or a made-up one, as [disk.readBody] does.
func (n *Node) body(hash common.Hash, whole bool) (*body, error) {
	if d, ok := n.madeUp.Load(hash); ok {
		return d.(*Draft).body, nil
	}
	if b, ok := n.historicBlocks[hash]; ok {
		return n.historicBody(b)
	}
	return n.disk.readBody(hash, whole)
}
