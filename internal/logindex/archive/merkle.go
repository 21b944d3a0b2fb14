package archive

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// merkleTree has the hashes of each level, from the leaves up to the root. Leaves are not
// marked apart from inner nodes, so whoever checks a path must know how long it should be.
type merkleTree [][]common.Hash

// merkleDepth returns how many hashes a path has, in a tree with at least one leaf.
func merkleDepth(leaves int64) int { return bits.Len64(uint64(leaves - 1)) }

func hashPair(left, right []byte) common.Hash {
	var pair [2 * common.HashLength]byte
	copy(pair[copy(pair[:], left):], right)
	return sha256.Sum256(pair[:])
}

// newMerkleTree pads the leaves with zeros, to a power of two.
func newMerkleTree(leaves []common.Hash) merkleTree {
	level := make([]common.Hash, 1<<merkleDepth(int64(len(leaves))))
	copy(level, leaves)
	tree := merkleTree{level}
	for len(level) > 1 {
		above := make([]common.Hash, len(level)/2)
		for i := range above {
			above[i] = hashPair(level[2*i][:], level[2*i+1][:])
		}
		tree, level = append(tree, above), above
	}
	return tree
}

func (t merkleTree) root() common.Hash { return t[len(t)-1][0] }

// appendPath appends the sibling of a leaf, and then that of each node above it.
func (t merkleTree) appendPath(to []byte, leaf int) []byte {
	for up, level := range t[:len(t)-1] {
		to = append(to, level[leaf>>up^1][:]...)
	}
	return to
}

// merkleRoot returns the root to which a path leads from a leaf.
func merkleRoot(node common.Hash, leaf uint64, path []byte) common.Hash {
	for sibling := range slices.Chunk(path, common.HashLength) {
		if leaf%2 == 0 {
			node = hashPair(node[:], sibling)
		} else {
			node = hashPair(sibling, node[:])
		}
		leaf /= 2
	}
	return node
}
