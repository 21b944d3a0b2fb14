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
	// A group is so many indexes, from a multiple of that. Each whole group but the first is under a branch of its
	// own, whose hash does not depend on how many items the trie has.
	groupItems = radix * radix
)

// trieItem appends item i to the empty slice that it gets by calling room with the item's size.
// Every item must be 32 bytes or longer, so that no node of the trie is embedded in its parent.
type trieItem func(i int, room func(size int) []byte)

// quickLeaves hashes the first few of some leaves, which begin at an index, and returns how many. It is never given the
// trie's first leaf or its last.
type quickLeaves func(first int, leaves []common.Hash) (hashed int)

// trieItems are a block's transactions or receipts. quick may be nil.
type trieItems struct {
	count, perPiece int
	encode          trieItem
	quick           quickLeaves
}

// hashGroups returns the branch over each whole group of the items, with a zero for the first. Those are nearly all of
// the trie. It takes the first few from known, and hashes the rest side by side.
func hashGroups(ctx context.Context, known []common.Hash, items trieItems) ([]common.Hash, error) {
	groups := make([]common.Hash, items.count/groupItems)
	done := max(1, copy(groups, known))
	if done >= len(groups) {
		return groups, ctx.Err()
	}
	return groups, bulk.Each(ctx, len(groups)-done, max(1, items.perPiece/groupItems), func(first, end int) {
		batch := hashing.NewBatch()
		defer batch.Release()
		leaves, lowest := make([]common.Hash, groupItems), make([]common.Hash, (end-first)*radix)
		for i := range end - first {
			items.hashLeaves(batch, (done+first+i)*groupItems, leaves, func(int) []byte { return innerLeafPath })
			hashBranches(batch, leaves, lowest[i*radix:])
		}
		hashBranches(batch, lowest, groups[done+first:])
	})
}

// hashBranches hashes a full branch over each sixteen of the children.
func hashBranches(batch *hashing.Batch, children, branches []common.Hash) {
	for ; len(children) >= radix; children = children[radix:] {
		appendBranch(batch.Reserve(headed(branchFieldBytes(radix)))[:0], (*[radix]common.Hash)(children), radix)
	}
	batch.Sum(branches)
}

// hashTrie returns what [types.DeriveSha] would. known is as for [hashGroups].
func hashTrie(ctx context.Context, known []common.Hash, items trieItems) (common.Hash, error) {
	if items.count == 0 {
		return types.EmptyRootHash, nil
	}
	groups, err := hashGroups(ctx, known, items)
	if err != nil {
		return common.Hash{}, err
	}
	t := &trieHasher{count: items.count, groups: groups}
	var root common.Hash
	err = bulk.Each(ctx, 1, 1, func(_, _ int) {
		t.first = t.hashEdge(items, 0)
		t.last = t.hashEdge(items, max(1, len(groups))*groupItems)
		root = t.hash(0, t.count, 0)
	})
	return root, err
}

// trieHasher hashes one trie. Its methods name an item by its place in the order of the keys, unless they say index.
type trieHasher struct {
	count  int
	groups []common.Hash
	// These are under none of the groups: the first group's items, whose order is odd (see zeroAt), and those left over.
	first, last edge
}

// edge has the leaves of at most a group, and the branch over each sixteen.
type edge struct{ leaves, lowest []common.Hash }

// hashEdge hashes the items from an index on, up to the end of its group.
func (t *trieHasher) hashEdge(items trieItems, first int) edge {
	count := max(0, min(groupItems, t.count-first))
	e, batch := edge{make([]common.Hash, count), make([]common.Hash, count/radix)}, hashing.NewBatch()
	defer batch.Release()
	items.hashLeaves(batch, first, e.leaves, t.leafPath)
	hashBranches(batch, e.leaves, e.lowest)
	return e
}

func (t *trieHasher) edgeOf(index int) *edge {
	if index < groupItems {
		return &t.first
	}
	return &t.last
}

// hashLeaves hashes the leaves from an index on.
func (items trieItems) hashLeaves(batch *hashing.Batch, first int, leaves []common.Hash, path func(index int) []byte) {
	if first == 0 {
		items.encodeLeaves(batch, 0, leaves[:1], path)
		first, leaves = 1, leaves[1:]
	}
	if inner := min(len(leaves), items.count-1-first); items.quick != nil && inner > 0 {
		hashed := items.quick(first, leaves[:inner])
		first, leaves = first+hashed, leaves[hashed:]
	}
	items.encodeLeaves(batch, first, leaves, path)
}

func (items trieItems) encodeLeaves(batch *hashing.Batch, first int, leaves []common.Hash, pathOf func(int) []byte) {
	var path []byte
	room := func(size int) []byte {
		leaf := appendLeafHeaders(batch.Reserve(headed(len(path) + headed(size)))[:0], path, size)
		return leaf[len(leaf):]
	}
	for i := range leaves {
		path = pathOf(first + i)
		items.encode(first+i, room)
	}
	batch.Sum(leaves)
}

// appendLeafHeaders appends all of a leaf that comes before its item, which has some size.
func appendLeafHeaders(out, path []byte, size int) []byte {
	out = appendHeader(out, rlpList, len(path)+headed(size))
	return appendHeader(append(out, path...), rlpString, size)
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

var innerLeafPath = appendPath(nil, nil, true)

// leafPath returns what is left of an index's key below its branch. Only the first and the last can have any
// left: every other key differs from a neighbour's in its last nibble alone.
func (t *trieHasher) leafPath(index int) []byte {
	if index > 0 && index < t.count-1 {
		return innerLeafPath
	}
	place, depth := t.place(index), 0
	for _, neighbour := range []int{place - 1, place + 1} {
		if neighbour >= 0 && neighbour < t.count {
			depth = max(depth, t.shared(place, neighbour)+1)
		}
	}
	key, length := t.key(place)
	return appendPath(nil, key[depth:length], true)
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
		index := t.index(first)
		return t.edgeOf(index).leaves[index%groupItems]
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
	switch index := t.index(first); {
	case end-first == groupItems && index > 0 && index%groupItems == 0:
		return t.groups[index/groupItems]
	case end-first == radix && index > 0 && index%radix == 0:
		return t.edgeOf(index).lowest[index%groupItems/radix]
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
