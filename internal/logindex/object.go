package logindex

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// In the archive a segment is one object, which has only the final blocks, the highest first:
//
//	FORMAT/CHAIN/FIRST   | table | one block's pages | its parent's | ...
//
//	table   | logs 4 | ... for each of 256 blocks, the lowest first | its time 8 | the highest's 8 | tag 16 |
//	page    | block's hash 32 | its time 8 | entry | ... the same 32 as on disk, or fewer ...      | tag 16 |
//
// A page repeats its block's hash and time, so that the table needs no records: at 1 kB a
// segment a week's tables fit in memory, and a lookup is one read. An empty block has one page.
//
// Whoever can write to the bucket is not trusted. So where the disk has a sum, an object has a
// tag: an HMAC, under the cluster's secret, of the bytes and of the place where they belong.
// The same blocks always give the same object, so it does not matter who writes it, or how often.
const (
	tagBytes        = 16
	tableBytes      = 4*segmentHeights + 2*8 + tagBytes
	pageHeadBytes   = common.HashLength + 8
	sealedPageBytes = pageHeadBytes + pageEntries*entryBytes + tagBytes
)

func (f format) folder(chain message.ChainID) string { return f.name + "/" + chain.String() }

func (f format) objectName(id segmentID) string {
	return fmt.Sprintf("%s/%012d", f.folder(id.chain), id.first)
}

// table says where an object's pages are.
type table struct {
	logs                   [segmentHeights]uint32
	oldestTime, newestTime uint64
}

func sealedPages(logs uint32) int64 { return max(1, (int64(logs)+pageEntries-1)/pageEntries) }

func sealedBytes(logs uint32) int64 {
	return int64(logs)*entryBytes + sealedPages(logs)*(pageHeadBytes+tagBytes)
}

// locate returns where a block's pages begin, and how many logs it has.
func (t *table) locate(number uint64) (offset int64, logs uint32) {
	offset = tableBytes
	for _, above := range t.logs[number%segmentHeights+1:] {
		offset += sealedBytes(above)
	}
	return offset, t.logs[number%segmentHeights]
}

// pageID names a page of the final block at a height.
type pageID struct {
	height
	page uint32
}

func pageOf(at message.Position) pageID {
	return pageID{height{at.ChainID, at.BlockNumber}, at.LogIndex / pageEntries}
}

// page is a page from the archive, verified.
type page struct {
	record  // has only the block's hash, time and number of logs
	entries [pageEntries * entryBytes]byte
}

// sealer makes and checks tags. It is not safe for concurrent use.
type sealer struct{ mac hash.Hash }

func (f format) sealer() sealer { return sealer{hmac.New(sha256.New, f.sealKey[:])} }

// tag binds data to its place. A table's place is its first block, and no page has its length.
func (s sealer) tag(at pageID, logs uint32, data []byte) []byte {
	place := binary.BigEndian.AppendUint64(at.chain[:], at.number)
	place = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(place, at.page), logs)
	s.mac.Reset()
	s.mac.Write(place)
	s.mac.Write(data)
	return s.mac.Sum(nil)[:tagBytes]
}

func (s sealer) authentic(at pageID, logs uint32, sealed []byte) bool {
	end := len(sealed) - tagBytes
	return hmac.Equal(sealed[end:], s.tag(at, logs, sealed[:end]))
}

func (id segmentID) tablePlace() pageID { return pageID{height: height{id.chain, id.first}} }

func (s sealer) sealTable(id segmentID, t *table) []byte {
	data := make([]byte, 0, tableBytes)
	for _, logs := range t.logs {
		data = binary.BigEndian.AppendUint32(data, logs)
	}
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, t.oldestTime), t.newestTime)
	return append(data, s.tag(id.tablePlace(), 0, data)...)
}

func (s sealer) openTable(id segmentID, sealed []byte) (*table, error) {
	if !s.authentic(id.tablePlace(), 0, sealed) {
		return nil, errDamaged
	}
	times := sealed[4*segmentHeights:]
	t := &table{oldestTime: binary.BigEndian.Uint64(times), newestTime: binary.BigEndian.Uint64(times[8:])}
	for i := range t.logs {
		t.logs[i] = binary.BigEndian.Uint32(sealed[4*i:])
	}
	return t, nil
}

// sealBlock returns all of a block's pages.
func (s sealer) sealBlock(p *packed) []byte {
	data, at := make([]byte, 0, sealedBytes(p.logs)), pageID{height: p.id().height}
	add := func(entries []byte) {
		start := len(data)
		data = append(binary.BigEndian.AppendUint64(append(data, p.Hash[:]...), p.Time), entries...)
		data = append(data, s.tag(at, p.logs, data[start:])...)
		at.page++
	}
	for stored := range slices.Chunk(p.pages, pageBytes) {
		add(stored[:len(stored)-sumBytes])
	}
	if p.logs == 0 {
		add(nil)
	}
	return data
}

func (s sealer) openPage(at pageID, logs uint32, sealed []byte) (*page, error) {
	if !s.authentic(at, logs, sealed) {
		return nil, errDamaged
	}
	p := new(page)
	p.Hash, p.Time, p.logs = common.Hash(sealed), binary.BigEndian.Uint64(sealed[common.HashLength:]), logs
	copy(p.entries[:], sealed[pageHeadBytes:len(sealed)-tagBytes])
	return p, nil
}
