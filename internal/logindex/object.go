package logindex

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"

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
	tableBytes    = 4*segmentHeights + 2*8 + common.HashLength
	leafHeadBytes = common.HashLength + 8
	// With one page to a leaf, the paths would take as much room as the entries.
	leafPages   = 8
	leafEntries = leafPages * pageEntries
	// saltedFlag is added to a block's number of logs in the table, unless an earlier version fingerprinted it.
	saltedFlag = 1 << 31
)

var outerPathBytes = merkleDepth(segmentHeights) * common.HashLength

func (f format) folder(chain message.ChainID) string { return f.name + "/" + chain.String() }

func (f format) objectName(id segmentID) string {
	return fmt.Sprintf("%s/%012d", f.folder(id.chain), id.first)
}

// table says where an object's leaves are, and what they hash to.
type table struct {
	logs                   [segmentHeights]uint32
	salted                 blockSet
	oldestTime, newestTime uint64
	root                   common.Hash
	digest                 common.Hash // of the fields above
}

// blockSet has a bit for each of a segment's blocks.
type blockSet [segmentHeights / 8]byte

func (s *blockSet) has(number uint64) bool { return s[number%segmentHeights/8]>>(number%8)&1 == 1 }

func (s *blockSet) addIf(wanted bool, number uint64) {
	if wanted {
		s[number%segmentHeights/8] |= 1 << (number % 8)
	}
}

func leavesOf(logs uint32) int64 { return max(1, (int64(logs)+leafEntries-1)/leafEntries) }

// pathBytes is the size of both paths of a leaf, in a block with that many logs.
func pathBytes(logs uint32) int64 {
	return int64(merkleDepth(leavesOf(logs))*common.HashLength + outerPathBytes)
}

func archivedBytes(logs uint32) int64 {
	return int64(logs)*entryBytes + leavesOf(logs)*(leafHeadBytes+pathBytes(logs))
}

// locateLeaf returns where a leaf is among those of a block with that many logs.
func locateLeaf(logs uint32, leaf int64) (offset, sizeBytes int64) {
	wholeBytes := leafHeadBytes + leafEntries*entryBytes + pathBytes(logs)
	return leaf * wholeBytes, min(wholeBytes, archivedBytes(logs)-leaf*wholeBytes)
}

// locateBlock returns where a block's leaves begin, and how many logs it has.
func (t *table) locateBlock(number uint64) (offset int64, logs uint32) {
	offset = tableBytes
	for _, above := range t.logs[number%segmentHeights+1:] {
		offset += archivedBytes(above)
	}
	return offset, t.logs[number%segmentHeights]
}

// locate returns where the leaf with a page is in the object.
func (t *table) locate(id pageID) (offset, sizeBytes int64) {
	start, logs := t.locateBlock(id.number)
	offset, sizeBytes = locateLeaf(logs, id.leaf(logs))
	return start + offset, sizeBytes
}

func (t *table) encode() []byte {
	data := make([]byte, 0, tableBytes)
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
		return nil, errDamaged
	}
	rest := data[4*segmentHeights:]
	t := &table{oldestTime: binary.BigEndian.Uint64(rest), newestTime: binary.BigEndian.Uint64(rest[8:]), root: common.Hash(rest[16:]), digest: digest}
	for i := range t.logs {
		logs := binary.BigEndian.Uint32(data[4*i:])
		t.logs[i] = logs &^ saltedFlag
		t.salted.addIf(logs&saltedFlag != 0, uint64(i))
	}
	return t, nil
}

// leaf returns the leaf with the page. For a page beyond the block's logs any leaf will do, as it is the table that says where they end.
func (id pageID) leaf(logs uint32) int64 { return min(int64(id.page/leafPages), leavesOf(logs)-1) }

// openPage verifies the leaf that [table.locate] gave, and takes the page from it.
func (t *table) openPage(id pageID, leaf []byte) (*page, error) {
	logs := t.logs[id.number%segmentHeights]
	pathStart := int64(len(leaf)) - pathBytes(logs)
	place := id.number%segmentHeights<<merkleDepth(leavesOf(logs)) | uint64(id.leaf(logs))
	if merkleRoot(sha256.Sum256(leaf[:pathStart]), place, leaf[pathStart:]) != t.root {
		return nil, errDamaged
	}
	p := &page{record: record{salted: t.salted.has(id.number)}, digest: t.digest}
	p.Hash, p.Time, p.logs = common.Hash(leaf), binary.BigEndian.Uint64(leaf[common.HashLength:]), logs
	entries := leaf[leafHeadBytes:pathStart]
	const entriesBytes = pageEntries * entryBytes
	copy(p.entries[:entriesBytes], entries[min(len(entries), int(id.page%leafPages)*entriesBytes):])
	return p, nil
}

// encodeLeaves returns a block's leaves, with zeros for their path among blocks, and the root of the block's own tree.
func encodeLeaves(p *packed) (data []byte, root common.Hash) {
	data, hashes := make([]byte, archivedBytes(p.logs)), make([]common.Hash, leavesOf(p.logs))
	pathStarts := make([]int64, len(hashes))
	for i := range hashes {
		offset, _ := locateLeaf(p.logs, int64(i))
		leaf := binary.BigEndian.AppendUint64(append(data[offset:offset], p.Hash[:]...), p.Time)
		for stored := range slices.Chunk(p.pages[i*leafPages*pageBytes:min((i+1)*leafPages*pageBytes, len(p.pages))], pageBytes) {
			leaf = append(leaf, stored[:len(stored)-sumBytes]...)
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
	roots [segmentHeights]common.Hash
}

func (w *objectWriter) add(p *packed) error {
	i := p.Number % segmentHeights
	w.logs[i], w.oldestTime, w.newestTime = p.logs, p.Time, max(w.newestTime, p.Time)
	data, root := encodeLeaves(p)
	w.roots[i] = root
	w.salted.addIf(p.salted, i)
	offset, _ := w.locateBlock(p.Number)
	_, err := w.to.WriteAt(data, offset)
	return err
}

// finish writes what depends on all the blocks: each leaf's path among them, and the table.
func (w *objectWriter) finish() (digest common.Hash, sizeBytes int64, err error) {
	tree := newMerkleTree(w.roots[:])
	for i := range segmentHeights {
		path := tree.appendPath(nil, i)
		start, logs := w.locateBlock(uint64(i))
		for leaf := range leavesOf(logs) {
			offset, leafBytes := locateLeaf(logs, leaf)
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
