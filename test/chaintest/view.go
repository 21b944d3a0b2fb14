package chaintest

import "github.com/ethereum/go-ethereum/common"

// View is what a node knows of its chain while it answers one request.
type View struct {
	Chain       *Chain
	Head, Final *Block
	// Safe is nil if no block has that tag.
	Safe *Block
	// Stuck makes the node lack every block that is higher than its head.
	Stuck bool
	// Lacks, unless nil, picks further blocks that the node does not have.
	Lacks func(*Block) bool
	// Refusal, unless nil, is the reply to every call.
	Refusal error
	// OnRead, unless nil, is told of each call that names a block by its hash or number, and is not refused.
	OnRead func(Read)
}

// Read is a call for a block's header, or for its receipts.
type Read struct {
	// Hash is nil if the call gave a number.
	Hash *common.Hash
	// Block is nil if the node lacks it.
	Block    *Block
	Receipts bool
}

func (v View) read(r Read) *Block {
	if v.OnRead != nil && v.Refusal == nil {
		v.OnRead(r)
	}
	return r.Block
}

func (v View) byNumber(number uint64) *Block {
	b := v.Head
	for b.Number > number {
		b = b.Parent
	}
	if b.Number < number {
		return nil
	}
	return v.byHash(b.Hash)
}

func (v View) byHash(hash common.Hash) *Block {
	b := v.Chain.Find(hash)
	if b == nil || (v.Stuck && b.Number > v.Head.Number) || (v.Lacks != nil && v.Lacks(b)) {
		return nil
	}
	return b
}

// safe returns the highest safe block of the node's own branch.
func (v View) safe() *Block {
	b := v.Safe
	for b.Parent != nil && v.byNumber(b.Number) != b {
		b = b.Parent
	}
	return b
}
