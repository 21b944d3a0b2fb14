package logindex

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// blockTable finds the blocks that are in memory. Any goroutine may read it, and one at a time may change it.
//
// To learn that a block is not there takes one touch of memory, where a sync.Map takes five. Every old message asks
// that, and so do most checks while digesting is behind. See journal/target-on-machines.md.
type blockTable struct {
	// seed keeps a chain from choosing hashes that share a bucket.
	seed    uint64
	buckets [1 << 15]atomic.Pointer[tableNode]
}

// tableNode is immutable, so a change copies the nodes before it.
type tableNode struct {
	block *Packed
	next  *tableNode
}

func (t *blockTable) bucket(number uint64, hash *common.Hash) *atomic.Pointer[tableNode] {
	return &t.buckets[scatter(t.seed^number, (*[32]byte)(hash))%uint64(len(t.buckets))]
}

// scatter is a quick hash of a seed and a key.
func scatter(seed uint64, key *[32]byte) uint64 {
	const golden = 0x9e3779b97f4a7c15
	for at := 0; at < len(key); at += 8 {
		high, low := bits.Mul64(seed^binary.BigEndian.Uint64(key[at:]), golden)
		seed = high ^ low
	}
	return seed
}

// find returns nil unless the list, which may be nil, has a block.
func (n *tableNode) find(chain *message.ChainID, number uint64, hash *common.Hash) *Packed {
	for ; n != nil; n = n.next {
		if p := n.block; p.Number == number && p.Hash == *hash && p.Chain == *chain {
			return p
		}
	}
	return nil
}

func (n *tableNode) without(p *Packed) *tableNode {
	switch {
	case n == nil || p == nil:
		return n
	case n.block == p:
		return n.next
	}
	return &tableNode{n.block, n.next.without(p)}
}

func (t *blockTable) find(id BlockID) *Packed {
	return t.bucket(id.Number, &id.Hash).Load().find(&id.Chain, id.Number, &id.Hash)
}

// put adds a block, in place of any other reading of it.
func (t *blockTable) put(p *Packed) {
	bucket := t.bucket(p.Number, &p.Hash)
	bucket.Store(&tableNode{p, bucket.Load().without(t.find(p.ID()))})
}

// remove does nothing if another reading has taken the block's place.
func (t *blockTable) remove(p *Packed) {
	bucket := t.bucket(p.Number, &p.Hash)
	bucket.Store(bucket.Load().without(p))
}
