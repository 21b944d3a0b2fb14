package ethrpc

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/hashing"
)

// leaves are the receipts' places in the receipt trie.
//
// go-ethereum's StackTrie hashes one receipt after another, and that is half of
// a digest's work. A leaf's hash depends on the rest of the trie only through
// the nibbles of its key that no branch has used. Keys are consecutive, so none
// are left but perhaps for the first and last receipts. Those two are kept
// whole too, and all the others are hashed in parallel as they arrive.
type leaves struct {
	hashes      []common.Hash
	first, last []byte
}

func (l leaves) bytes() int64 {
	return int64(cap(l.hashes)*common.HashLength + max(cap(l.first), cap(l.last)))
}

// maxBatchedBytes bounds a receipt that is hashed beside others. A longer one would leave the other lanes idle.
const maxBatchedBytes = 16 << 10

// leafHasher hashes a run of receipts, as they come. They must stay where they are until it has finished.
type leafHasher struct {
	batch       *hashing.Batch
	nodes       nodeHasher
	first, last []byte
}

// newLeafHasher returns one whose batch the caller must release.
func newLeafHasher() *leafHasher { return &leafHasher{batch: hashing.NewBatch()} }

func (h *leafHasher) add(receipt []byte) {
	if h.batch.Len() == 0 {
		h.first = receipt
	}
	if h.last = receipt; len(receipt) <= maxBatchedBytes {
		h.batch.Add(h.nodes.pairHead(leafFlag, nil, len(receipt)), receipt)
	} else {
		h.batch.AddSum(h.nodes.leaf(nil, receipt))
	}
}

// finish is told whether the run begins the block's receipts, and whether it ends them.
func (h *leafHasher) finish(first, last bool) leaves {
	l := leaves{hashes: leafLists.get(h.batch.Len())}
	h.batch.Sum(l.hashes)
	if first {
		l.first = keep(h.first)
	}
	if last {
		l.last = keep(h.last)
	}
	return l
}

// hashLeaves is a [leafHasher] for receipts that are all at hand.
func hashLeaves(receipts [][]byte, first, last bool) leaves {
	h := newLeafHasher()
	defer h.batch.Release()
	for _, receipt := range receipts {
		h.add(receipt)
	}
	return h.finish(first, last)
}

// keep returns a receipt that outlasts its slice. A long one's buffer is never reused, so it needs no copy.
func keep(receipt []byte) []byte {
	if len(receipt) > 2*maxPooledBytes {
		return receipt
	}
	return bytes.Clone(receipt)
}

// receiptRoot returns the root of the Merkle Patricia trie that maps rlp(i) to
// receipt i. A receipt is longer than a hash, so no node is embedded in another.
func receiptRoot(l leaves) common.Hash {
	if len(l.hashes) == 0 {
		return types.EmptyReceiptsHash
	}
	t := receiptTrie{leaves: l, twigs: hashTwigs(l.hashes)}
	return t.node(0, len(l.hashes), 0)
}

// hashTwigs hashes the branch that holds each run of 16 leaves, as far as the one with the last
// leaf. Those are fifteen in sixteen of the trie's branches, and can be hashed side by side.
func hashTwigs(leaves []common.Hash) []common.Hash {
	const childBytes = 1 + common.HashLength
	twigs, batch := make([]common.Hash, (len(leaves)-1)/fanOut), hashing.NewBatch()
	defer batch.Release()
	head := appendRLPHead(nil, rlpList, fanOut*childBytes+1)
	for k := range twigs {
		fields := batch.Reserve(len(head) + fanOut*childBytes + 1)
		fields = fields[copy(fields, head):]
		for i := range fanOut {
			fields[i*childBytes] = hashString
			hashing.CopyHash(fields[i*childBytes+1:], leaves[fanOut*k+i][:])
		}
		fields[fanOut*childBytes] = emptyString
	}
	batch.Sum(twigs)
	return twigs
}

// receiptTrie addresses leaves by rank, which is their place in key order.
type receiptTrie struct {
	leaves
	twigs  []common.Hash
	hasher nodeHasher
}

// index returns the index of a rank. The key of 0 is 0x80, so it sorts after 127.
func (t *receiptTrie) index(rank int) int {
	switch zero := min(len(t.hashes)-1, 0x7f); {
	case rank < zero:
		return rank + 1
	case rank == zero:
		return 0
	}
	return rank
}

type key struct {
	nibbles [18]byte
	length  int
}

func (t *receiptTrie) key(rank int) (k key) {
	var buffer [9]byte
	for _, b := range rlp.AppendUint64(buffer[:0], uint64(t.index(rank))) {
		k.nibbles[k.length], k.nibbles[k.length+1] = b>>4, b&0x0f
		k.length += 2
	}
	return k
}

// node hashes the ranks [from, to), whose keys share their first depth nibbles.
func (t *receiptTrie) node(from, to, depth int) common.Hash {
	first := t.key(from)
	if to-from == 1 {
		switch i := t.index(from); i {
		case 0:
			return t.hasher.leaf(first.nibbles[depth:first.length], t.first)
		case len(t.hashes) - 1:
			return t.hasher.leaf(first.nibbles[depth:first.length], t.last)
		default:
			return t.hashes[i]
		}
	}
	last, fork := t.key(to-1), depth
	for first.nibbles[fork] == last.nibbles[fork] {
		fork++
	}
	branch := t.branch(from, to, fork)
	if fork == depth {
		return branch
	}
	return t.hasher.pair(0, first.nibbles[depth:fork], branch[:])
}

func (t *receiptTrie) branch(from, to, depth int) common.Hash {
	if i := t.index(from); to-from == fanOut && i >= fanOut && i%fanOut == 0 && i/fanOut < len(t.twigs) {
		return t.twigs[i/fanOut]
	}
	fields := make([]byte, 0, fanOut*(1+common.HashLength)+1)
	for nibble := range byte(fanOut) {
		n := sort.Search(to-from, func(i int) bool { return t.key(from + i).nibbles[depth] > nibble })
		if n == 0 {
			fields = append(fields, emptyString)
			continue
		}
		child := t.node(from, from+n, depth+1)
		fields = append(append(fields, hashString), child[:]...)
		from += n
	}
	fields = append(fields, emptyString)
	t.hasher.buffer = append(appendRLPHead(t.hasher.buffer[:0], rlpList, len(fields)), fields...)
	return t.hasher.sum(nil)
}

// nodeHasher hashes trie nodes without copying their values.
type nodeHasher struct {
	state  crypto.KeccakState
	buffer []byte
}

func (h *nodeHasher) leaf(path, receipt []byte) common.Hash {
	return h.pair(leafFlag, path, receipt)
}

// pair hashes rlp([path in hex-prefix encoding, value]): a leaf or an extension.
func (h *nodeHasher) pair(flag byte, path, value []byte) common.Hash {
	h.pairHead(flag, path, len(value))
	return h.sum(value)
}

// pairHead puts all of a pair that comes before its value in the buffer, and returns that.
func (h *nodeHasher) pairHead(flag byte, path []byte, valueBytes int) []byte {
	const oddFlag = 0x10
	if len(path)%2 == 1 {
		flag, path = flag|oddFlag|path[0], path[1:]
	}
	fields := make([]byte, 0, 32)
	if len(path) > 0 {
		fields = appendRLPHead(fields, rlpString, 1+len(path)/2)
	}
	fields = append(fields, flag)
	for ; len(path) > 0; path = path[2:] {
		fields = append(fields, path[0]<<4|path[1])
	}
	fields = appendRLPHead(fields, rlpString, valueBytes)
	h.buffer = append(appendRLPHead(h.buffer[:0], rlpList, len(fields)+valueBytes), fields...)
	return h.buffer
}

// sum returns H(buffer ++ rest).
func (h *nodeHasher) sum(rest []byte) common.Hash {
	if h.state == nil {
		h.state = crypto.NewKeccakState()
	}
	h.state.Reset()
	_, _ = h.state.Write(h.buffer)
	_, _ = h.state.Write(rest)
	h.buffer = append(h.buffer[:0], make([]byte, common.HashLength)...)
	_, _ = h.state.Read(h.buffer)
	return common.Hash(h.buffer)
}

const (
	rlpString, rlpList      = 0x80, 0xc0
	emptyString, hashString = rlpString, rlpString + common.HashLength
	leafFlag                = 0x20
	maxShortRLP             = 55
	fanOut                  = 16
)

func appendRLPHead(to []byte, kind byte, size int) []byte {
	if size <= maxShortRLP {
		return append(to, kind+byte(size))
	} else if size > math.MaxUint8 && size <= math.MaxUint16 { // as nearly every receipt is
		return append(to, kind+maxShortRLP+2, byte(size>>8), byte(size))
	}
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], uint64(size))
	n := (bits.Len(uint(size)) + 7) / 8
	return append(append(to, kind+maxShortRLP+byte(n)), digits[8-n:]...)
}
