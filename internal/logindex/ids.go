package logindex

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Height is a place on a chain, which several blocks may contend for.
type Height struct {
	Chain  message.ChainID
	Number uint64
}

// BlockID names one block.
type BlockID struct {
	Height
	Hash common.Hash
}

// BlockAt returns the ID of a block.
func BlockAt(chain message.ChainID, number uint64, hash common.Hash) BlockID {
	return BlockID{Height{chain, number}, hash}
}

// FinalAt returns the ID that asks for whichever block is final at a height.
func FinalAt(chain message.ChainID, number uint64) BlockID {
	return BlockAt(chain, number, common.Hash{})
}

func (b Block) ID() BlockID { return BlockAt(b.Chain, b.Number, b.Hash) }

func (b Block) ParentID() BlockID { return BlockAt(b.Chain, b.Number-1, b.Parent) }

// WantsFinal reports whether the ID asks for whichever block is final at its height.
func (id BlockID) WantsFinal() bool { return id.Hash == common.Hash{} }

// Answers reports whether b is the block asked for.
func (b Block) Answers(id BlockID) bool {
	return b.ID() == id || id.WantsFinal() && b.ID().Height == id.Height
}

func (id BlockID) Block() api.Block { return api.Block{Number: id.Number, Hash: id.Hash} }

// ArchivedBelow returns the first block of the lowest segment that is not wholly at or below a finalized head.
func ArchivedBelow(final uint64) uint64 { return (final + 1) / SegmentHeights * SegmentHeights }
