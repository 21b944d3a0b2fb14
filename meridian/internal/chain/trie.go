package chain

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/errgroup"
)

// sharedOutAbove is the number of items above which a branch's children are hashed side by side.
const sharedOutAbove = 4096

// trieRoot returns the root of a block's transactions or receipts, as [types.DeriveSha] does. That
// uses one core, and for a block of 200,000 receipts takes most of a block time.
//
// item returns the encoding of item i, for which it may use the buffer. Every item must be
// 32 bytes or longer, so that no node of the trie is embedded in its parent.
func trieRoot(count int, item func(i int, buffer []byte) []byte) common.Hash {
	if count == 0 {
		return types.EmptyRootHash
	}
	return newTrieHasher(count, item).hash(0, count, 0)
}

// trieHasher hashes subtrees on one goroutine. It names items by their place in the order of their keys.
type trieHasher struct {
	count int
	item  func(int, []byte) []byte

	keccak         crypto.KeccakState
	out            rlp.EncoderBuffer
	value, encoded []byte
	sum            common.Hash
}

func newTrieHasher(count int, item func(int, []byte) []byte) *trieHasher {
	return &trieHasher{count: count, item: item, keccak: crypto.NewKeccakState(), out: rlp.NewEncoderBuffer(nil), value: make([]byte, 0, 256)}
}

// index returns the item at a place. A key is the RLP of an index, which puts 0 after 127.
func (t *trieHasher) index(place int) int {
	switch zeroAt := min(t.count-1, 0x7f); {
	case place < zeroAt:
		return place + 1
	case place == zeroAt:
		return 0
	}
	return place
}

// key returns the nibbles of the key at a place, and their number.
func (t *trieHasher) key(place int) (nibbles [18]byte, length int) {
	var room [9]byte
	for _, b := range rlp.AppendUint64(room[:0], uint64(t.index(place))) {
		nibbles[length], nibbles[length+1], length = b>>4, b&15, length+2
	}
	return nibbles, length
}

// hash returns the hash of the node above the places from first up to end, whose keys share depth nibbles.
func (t *trieHasher) hash(first, end, depth int) common.Hash {
	low, length := t.key(first)
	if end-first == 1 {
		return t.pair(low[depth:length], true, t.item(t.index(first), t.value))
	}
	high, _ := t.key(end - 1)
	shared := depth
	for low[shared] == high[shared] {
		shared++
	}
	branch := t.branch(first, end, shared)
	if shared == depth {
		return branch
	}
	return t.pair(low[depth:shared], false, branch[:])
}

func (t *trieHasher) branch(first, end, depth int) common.Hash {
	var children [17]common.Hash // The last is the branch's own value, which it never has.
	var group errgroup.Group
	sharedOut := end-first > sharedOutAbove
	if sharedOut {
		group.SetLimit(builders)
	}
	for first < end {
		key, _ := t.key(first)
		from, child := first, &children[key[depth]]
		to := from + sort.Search(end-from, func(i int) bool { other, _ := t.key(from + i); return other[depth] != key[depth] })
		if first = to; sharedOut {
			group.Go(func() error { *child = newTrieHasher(t.count, t.item).hash(from, to, depth+1); return nil })
		} else {
			*child = t.hash(from, to, depth+1)
		}
	}
	_ = group.Wait() // None can fail.
	list := t.out.List()
	for i := range children {
		if children[i] == (common.Hash{}) {
			t.out.WriteBytes(nil)
		} else {
			t.out.WriteBytes(children[i][:])
		}
	}
	return t.finish(list)
}

// pair hashes a leaf or an extension.
func (t *trieHasher) pair(nibbles []byte, leaf bool, value []byte) common.Hash {
	var room [10]byte
	path := room[:1]
	if leaf {
		path[0] = 0x20
	}
	if len(nibbles)%2 == 1 {
		path[0], nibbles = path[0]|0x10|nibbles[0], nibbles[1:]
	}
	for i := 0; i < len(nibbles); i += 2 {
		path = append(path, nibbles[i]<<4|nibbles[i+1])
	}
	list := t.out.List()
	t.out.WriteBytes(path)
	t.out.WriteBytes(value)
	return t.finish(list)
}

func (t *trieHasher) finish(list int) common.Hash {
	t.out.ListEnd(list)
	t.encoded = t.out.AppendToBytes(t.encoded[:0])
	t.out.Reset(nil)
	t.keccak.Reset()
	_, _ = t.keccak.Write(t.encoded) // A hash cannot fail.
	_, _ = t.keccak.Read(t.sum[:])
	return t.sum
}
