package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// In the archive a segment is one object, which has only the final blocks, the highest first:
//
//	FORMAT/CHAIN/FIRST   | table | one block's leaves | its parent's | ...
//
//	table   | logs 4 | ... for each of 256 blocks, the lowest first | its time 8 | the highest's 8 | root 32 |
//	leaf    | block's hash 32 | its time 8 | entry | ... 256, or fewer ... | path in the block | path among blocks |
//
// Nothing in the bucket is trusted, and no secret vouches for it, since every backup has the cluster's
// secret. The agreed log has the table's SHA-256, which is the object's digest. The table has the root of a Merkle
// tree over the 256 blocks, each of which is a tree over its leaves. Each leaf carries its path to that root.
//
// A leaf also repeats its block's hash and time, so that the table needs no records: at 1 kB a
// segment a week's tables fit in memory, and a lookup is one read. An empty block has one leaf.
// The same blocks, fingerprinted alike, always give the same object, so it does not matter who writes it, or how often.
const (
	TableBytes    = 4*logindex.SegmentHeights + 2*8 + common.HashLength
	LeafHeadBytes = common.HashLength + 8
	// With one page to a leaf, the paths would take as much room as the entries.
	leafPages   = 8
	LeafEntries = leafPages * logindex.PageEntries
	// saltedFlag is added to a block's number of logs in the table, unless an earlier version fingerprinted it.
	saltedFlag = 1 << 31
)

var outerPathBytes = merkleDepth(logindex.SegmentHeights) * common.HashLength

func folderOf(f logindex.Format, chain message.ChainID) string { return f.Name + "/" + chain.String() }

func ObjectName(f logindex.Format, id logindex.SegmentID) string {
	return fmt.Sprintf("%s/%012d", folderOf(f, id.Chain), id.First)
}

// table says where an object's leaves are, and what they hash to.
type table struct {
	logs                   [logindex.SegmentHeights]uint32
	salted                 blockSet
	oldestTime, newestTime uint64
	root                   common.Hash
	digest                 common.Hash // of the fields above
}

// blockSet has a bit for each of a segment's blocks.
type blockSet [logindex.SegmentHeights / 8]byte

func (s *blockSet) has(number uint64) bool {
	return s[number%logindex.SegmentHeights/8]>>(number%8)&1 == 1
}

func (s *blockSet) addIf(wanted bool, number uint64) {
	if wanted {
		s[number%logindex.SegmentHeights/8] |= 1 << (number % 8)
	}
}

func leavesOf(logs uint32) int64 { return max(1, (int64(logs)+LeafEntries-1)/LeafEntries) }

// pathBytes is the size of both paths of a leaf, in a block with that many logs.
func pathBytes(logs uint32) int64 {
	return int64(merkleDepth(leavesOf(logs))*common.HashLength + outerPathBytes)
}

func archivedBytes(logs uint32) int64 {
	return int64(logs)*logindex.EntryBytes + leavesOf(logs)*(LeafHeadBytes+pathBytes(logs))
}

// LocateLeaf returns where a leaf is among those of a block with that many logs.
func LocateLeaf(logs uint32, leaf int64) (offset, sizeBytes int64) {
	wholeBytes := LeafHeadBytes + LeafEntries*logindex.EntryBytes + pathBytes(logs)
	return leaf * wholeBytes, min(wholeBytes, archivedBytes(logs)-leaf*wholeBytes)
}

// locateBlock returns where a block's leaves begin, and how many logs it has.
func (t *table) locateBlock(number uint64) (offset int64, logs uint32) {
	offset = TableBytes
	for _, above := range t.logs[number%logindex.SegmentHeights+1:] {
		offset += archivedBytes(above)
	}
	return offset, t.logs[number%logindex.SegmentHeights]
}

// locate returns where the leaf with a page is in the object.
func (t *table) locate(id logindex.PageID) (offset, sizeBytes int64) {
	start, logs := t.locateBlock(id.Number)
	offset, sizeBytes = LocateLeaf(logs, leafOf(id, logs))
	return start + offset, sizeBytes
}

func (t *table) encode() []byte {
	data := make([]byte, 0, TableBytes)
	for i, logs := range t.logs {
		if t.salted.has(uint64(i)) {
			logs |= saltedFlag
		}
		data = binary.BigEndian.AppendUint32(data, logs)
	}
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, t.oldestTime), t.newestTime)
	return append(data, t.root[:]...)
}

func openTable(digest common.Hash, data []byte) (*table, error) {
	if sha256.Sum256(data) != digest {
		return nil, logindex.ErrDamaged
	}
	rest := data[4*logindex.SegmentHeights:]
	t := &table{root: common.Hash(rest[16:]), digest: digest}
	t.oldestTime, t.newestTime = binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:])
	for i := range t.logs {
		logs := binary.BigEndian.Uint32(data[4*i:])
		t.logs[i] = logs &^ saltedFlag
		t.salted.addIf(logs&saltedFlag != 0, uint64(i))
	}
	return t, nil
}

// leafOf returns the leaf with the page. For a page beyond the block's logs any leaf will do, as it is the table that says where they end.
func leafOf(id logindex.PageID, logs uint32) int64 {
	return min(int64(id.Page/leafPages), leavesOf(logs)-1)
}

// openPage verifies the leaf that [table.locate] gave, and takes the page from it.
func (t *table) openPage(id logindex.PageID, leaf []byte) (*logindex.Page, error) {
	logs := t.logs[id.Number%logindex.SegmentHeights]
	pathStart := int64(len(leaf)) - pathBytes(logs)
	place := id.Number%logindex.SegmentHeights<<merkleDepth(leavesOf(logs)) | uint64(leafOf(id, logs))
	if merkleRoot(sha256.Sum256(leaf[:pathStart]), place, leaf[pathStart:]) != t.root {
		return nil, logindex.ErrDamaged
	}
	p := &logindex.Page{Record: logindex.Record{Salted: t.salted.has(id.Number)}, Digest: t.digest}
	p.Hash, p.Time, p.Logs = common.Hash(leaf), binary.BigEndian.Uint64(leaf[common.HashLength:]), logs
	entries := leaf[LeafHeadBytes:pathStart]
	const entriesBytes = logindex.PageEntries * logindex.EntryBytes
	copy(p.Entries[:entriesBytes], entries[min(len(entries), int(id.Page%leafPages)*entriesBytes):])
	return p, nil
}

// encodeLeaves returns a block's leaves, with zeros for their path among blocks, and the root of the block's own tree.
func encodeLeaves(p *logindex.Packed) (data []byte, root common.Hash) {
	data, hashes := make([]byte, archivedBytes(p.Logs)), make([]common.Hash, leavesOf(p.Logs))
	pathStarts := make([]int64, len(hashes))
	for i := range hashes {
		offset, _ := LocateLeaf(p.Logs, int64(i))
		leaf := binary.BigEndian.AppendUint64(append(data[offset:offset], p.Hash[:]...), p.Time)
		pages := p.Pages[i*leafPages*logindex.PageBytes:]
		for stored := range slices.Chunk(pages[:min(leafPages*logindex.PageBytes, len(pages))], logindex.PageBytes) {
			leaf = append(leaf, stored[:len(stored)-logindex.SumBytes]...)
		}
		hashes[i], pathStarts[i] = sha256.Sum256(leaf), offset+int64(len(leaf))
	}
	tree := newMerkleTree(hashes)
	for i, start := range pathStarts {
		tree.appendPath(data[start:start], i)
	}
	return data, tree.root()
}

// objectWriter makes an object from a segment's blocks, which it is given highest first.
type objectWriter struct {
	to io.WriterAt
	table
	roots [logindex.SegmentHeights]common.Hash
}

func (w *objectWriter) add(p *logindex.Packed) error {
	i := p.Number % logindex.SegmentHeights
	w.logs[i], w.oldestTime, w.newestTime = p.Logs, p.Time, max(w.newestTime, p.Time)
	data, root := encodeLeaves(p)
	w.roots[i] = root
	w.salted.addIf(p.Salted, i)
	offset, _ := w.locateBlock(p.Number)
	_, err := w.to.WriteAt(data, offset)
	return err
}

// finish writes what depends on all the blocks: each leaf's path among them, and the table.
func (w *objectWriter) finish() (digest common.Hash, sizeBytes int64, err error) {
	tree := newMerkleTree(w.roots[:])
	for i := range logindex.SegmentHeights {
		path := tree.appendPath(nil, i)
		start, logs := w.locateBlock(uint64(i))
		for leaf := range leavesOf(logs) {
			offset, leafBytes := LocateLeaf(logs, leaf)
			end := start + offset + leafBytes
			if _, err := w.to.WriteAt(path, end-int64(len(path))); err != nil {
				return digest, 0, err
			}
			sizeBytes = max(sizeBytes, end)
		}
	}
	w.root = tree.root()
	data := w.encode()
	_, err = w.to.WriteAt(data, 0)
	return sha256.Sum256(data), sizeBytes, err
}

type nowhere struct{}

func (nowhere) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

// DigestDownFrom returns the digest of the object that has a block as its highest, if an index has all of its blocks.
func DigestDownFrom(x *logindex.Index, id logindex.BlockID) (digest common.Hash, whole bool) {
	object := &objectWriter{to: nowhere{}}
	for range logindex.SegmentHeights {
		p := x.Whole(id)
		if p == nil || object.add(p) != nil {
			return digest, false
		}
		id = p.ParentID()
	}
	digest, _, err := object.finish()
	return digest, err == nil
}
