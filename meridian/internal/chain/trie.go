package chain

import (
	"context"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/meridian/internal/bulk"
)

const (
	// radix is how many children a branch may have.
	radix = 16
	// leavesPerLot gives eight branches to hash together.
	leavesPerLot = 8 * radix
	// Once a trie has leastExtended items, more change no leaf but its last.
	leastExtended = 256
)

// trieItem appends item i to the empty slice that it gets by calling room with the item's size.
// Every item must be 32 bytes or longer, so that no node of the trie is embedded in its parent.
type trieItem func(i int, room func(size int) []byte)

// hashTrie hashes the leaves and the lowest branches of a block's transactions or receipts, which are nearly all of
// the trie. It hashes several at a time, in pieces of about perPiece items. begun, unless it is nil, is the trie of the
// first leastExtended items or more.
func hashTrie(ctx context.Context, begun *trieHasher, count, perPiece int, item trieItem) (*trieHasher, error) {
	t, done := &trieHasher{count: count, lowest: make([]common.Hash, count/radix)}, 0
	if begun != nil {
		t.firstLeaves, done = begun.firstLeaves, radix*copy(t.lowest, begun.lowest[:(begun.count-1)/radix])
	}
	return t, bulk.Each(ctx, count-done, max(1, perPiece/radix)*radix, func(first, end int) {
		first, end = done+first, done+end
		batch := hashing.NewBatch()
		defer batch.Release()
		leaves := make([]common.Hash, leavesPerLot)
		for ; first < end; first += leavesPerLot {
			lot := leaves[:min(leavesPerLot, end-first)]
			t.hashLeaves(batch, first, lot, item)
			t.hashLowest(batch, first, lot)
		}
	})
}

// root returns what [types.DeriveSha] would.
func (t *trieHasher) root() common.Hash {
	if t.count == 0 {
		return types.EmptyRootHash
	}
	return t.hash(0, t.count, 0)
}

// trieHasher hashes one trie. Its methods name an item by its place in the order of the keys, unless they say index.
type trieHasher struct {
	count int
	// lowest has the branch over each sixteen indexes, but its first is of no use: see zeroAt.
	lowest []common.Hash
	// These are the leaves under no such branch: those of the first sixteen indexes, and those left over at the end.
	firstLeaves, lastLeaves [radix]common.Hash
}

// hashLowest takes in the leaves from an index on, which is a multiple of sixteen.
func (t *trieHasher) hashLowest(batch *hashing.Batch, first int, leaves []common.Hash) {
	if first == 0 {
		copy(t.firstLeaves[:], leaves)
	}
	for ; len(leaves) >= radix; leaves = leaves[radix:] {
		appendBranch(batch.Reserve(headed(branchFieldBytes(radix)))[:0], (*[radix]common.Hash)(leaves), radix)
	}
	batch.Sum(t.lowest[first/radix:])
	copy(t.lastLeaves[:], leaves)
}

func (t *trieHasher) leaf(index int) common.Hash {
	if index < radix {
		return t.firstLeaves[index]
	}
	return t.lastLeaves[index%radix]
}

// hashLeaves hashes the leaves from an index on.
func (t *trieHasher) hashLeaves(batch *hashing.Batch, first int, leaves []common.Hash, item trieItem) {
	var path []byte
	room := func(size int) []byte {
		fieldBytes := len(path) + headed(size)
		leaf := appendHeader(batch.Reserve(headed(fieldBytes))[:0], rlpList, fieldBytes)
		leaf = appendHeader(append(leaf, path...), rlpString, size)
		return leaf[len(leaf):]
	}
	for i := range leaves {
		path = t.appendLeafPath(path[:0], first+i)
		item(first+i, room)
	}
	batch.Sum(leaves)
}

// zeroAt is the place of index 0. A key is the RLP of an index, which puts 0 after 127.
func (t *trieHasher) zeroAt() int { return min(t.count-1, 0x7f) }

// index returns the item at a place.
func (t *trieHasher) index(place int) int {
	switch {
	case place < t.zeroAt():
		return place + 1
	case place == t.zeroAt():
		return 0
	}
	return place
}

func (t *trieHasher) place(index int) int {
	switch {
	case index == 0:
		return t.zeroAt()
	case index <= t.zeroAt():
		return index - 1
	}
	return index
}

// key returns the nibbles of the key at a place, and their number.
func (t *trieHasher) key(place int) (nibbles [18]byte, length int) {
	var room [9]byte
	for _, b := range rlp.AppendUint64(room[:0], uint64(t.index(place))) {
		nibbles[length], nibbles[length+1], length = b>>4, b&15, length+2
	}
	return nibbles, length
}

// shared counts the first nibbles that the keys at two different places have in common.
func (t *trieHasher) shared(a, b int) (nibbles int) {
	keyA, _ := t.key(a)
	keyB, _ := t.key(b)
	for keyA[nibbles] == keyB[nibbles] {
		nibbles++
	}
	return nibbles
}

// appendLeafPath appends what is left of an index's key below its branch. Only the first and the last can have any
// left: every other key differs from a neighbour's in its last nibble alone.
func (t *trieHasher) appendLeafPath(out []byte, index int) []byte {
	if index > 0 && index < t.count-1 {
		return appendPath(out, nil, true)
	}
	place, depth := t.place(index), 0
	for _, neighbour := range []int{place - 1, place + 1} {
		if neighbour >= 0 && neighbour < t.count {
			depth = max(depth, t.shared(place, neighbour)+1)
		}
	}
	key, length := t.key(place)
	return appendPath(out, key[depth:length], true)
}

// appendPath encodes the path of a leaf or of an extension.
func appendPath(out, nibbles []byte, leaf bool) []byte {
	var flags byte
	if leaf {
		flags = 0x20
	}
	if len(nibbles)%2 == 1 {
		flags, nibbles = flags|0x10|nibbles[0], nibbles[1:]
	}
	if len(nibbles) > 0 {
		out = appendHeader(out, rlpString, 1+len(nibbles)/2)
	}
	out = append(out, flags)
	for i := 0; i < len(nibbles); i += 2 {
		out = append(out, nibbles[i]<<4|nibbles[i+1])
	}
	return out
}

// hash returns the hash of the node above the places from first up to end, whose keys share depth nibbles.
func (t *trieHasher) hash(first, end, depth int) common.Hash {
	if end-first == 1 {
		return t.leaf(t.index(first))
	}
	shared := t.shared(first, end-1)
	branch := t.branch(first, end, shared)
	if shared == depth {
		return branch
	}
	key, _ := t.key(first)
	fields := append(appendHeader(appendPath(nil, key[depth:shared], false), rlpString, len(branch)), branch[:]...)
	return crypto.Keccak256Hash(appendHeader(nil, rlpList, len(fields)), fields)
}

func (t *trieHasher) branch(first, end, depth int) common.Hash {
	if index := t.index(first); end-first == radix && index > 0 && index%radix == 0 {
		return t.lowest[index/radix]
	}
	var children [radix]common.Hash
	count := 0
	for ; first < end; count++ {
		key, _ := t.key(first)
		size := sort.Search(end-first, func(i int) bool { other, _ := t.key(first + i); return other[depth] != key[depth] })
		children[key[depth]] = t.hash(first, first+size, depth+1)
		first += size
	}
	return crypto.Keccak256Hash(appendBranch(make([]byte, 0, headed(branchFieldBytes(count))), &children, count))
}

func branchFieldBytes(children int) int { return radix + 1 + children*common.HashLength }

// appendBranch encodes a branch that has count children. The others are zero.
func appendBranch(out []byte, children *[radix]common.Hash, count int) []byte {
	out = appendHeader(out, rlpList, branchFieldBytes(count))
	for i := range children {
		if children[i] == (common.Hash{}) {
			out = append(out, rlpString)
		} else {
			out = append(append(out, rlpString+common.HashLength), children[i][:]...)
		}
	}
	return append(out, rlpString) // It has no value of its own.
}
