package logindex

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A week is too many segments to keep open, and opening one takes far longer than a lookup. So once a segment has all
// of its 256 final blocks, it is sealed: it gets a third file, in which a block's number gives the place of its row.
//
//	FORMAT/CHAIN/FIRST.seal   | the lowest block's row | its child's | ...
//
//	row   | record | the writer of the highest block's mark 8 | sum 8 |
//
// A lookup then reads one row and one page, and keeps nothing open. No log is moved or written again.
//
// A seal only repeats what the records say, so it is never synced. If a row or its page cannot be read, the segment is
// opened as if it had no seal, and is sealed again later. The blocks are linked by their parents, so all are final if
// the highest one's mark counts. See marks.go.
const (
	sealSuffix = ".seal"
	rowBytes   = recordBytes + 8 + sumBytes
	sealBytes  = segmentHeights * rowBytes
)

// row is a block of a sealed segment.
type row struct {
	record
	markedBy uint64
	// erasures is [seals.erasures] from before the row was read.
	erasures uint64
}

// seals is what a disk keeps in memory for its seals, however many there are.
type seals struct {
	// rows has those that were read last. A lookup needs its row two or three times.
	rows [1 << 12]atomic.Pointer[row]
	// erasures counts the wrong readings that have been erased. A row from before the last one is not believed.
	erasures atomic.Uint64
	// changing keeps a seal from being written with a block that is being erased.
	changing sync.Mutex
}

func (id segmentID) top() uint64 { return id.first + segmentHeights - 1 }

func (f format) appendRow(data []byte, r *record, markedBy uint64) []byte {
	data = binary.BigEndian.AppendUint64(append(data, f.encodeRecord(*r)...), markedBy)
	return binary.BigEndian.AppendUint64(data, sum(f.salt, data[len(data)-(rowBytes-sumBytes):]))
}

// decodeRow returns nil unless the bytes are a sound row for that height.
func (f format) decodeRow(at height, data []byte) *row {
	r, ok := f.decodeRecord(at.chain, data[:recordBytes])
	if !ok || r.Number != at.number || !intact(f.salt, data) {
		return nil
	}
	return &row{record: r, markedBy: binary.BigEndian.Uint64(data[recordBytes:])}
}

// isFinal reports whether a row's block is final in this cluster's history. The files may be a drill's.
func (d *disk) isFinal(r *row) bool {
	return d.proofs.has(&record{Block: Block{Chain: r.Chain, Number: r.id().segment().top(), Time: r.markedBy}})
}

// sealedRow returns nil if the segment has no sound seal, or is open. Its records are then at hand, and may be newer.
func (d *disk) sealedRow(at height) *row {
	id := at.segment()
	if _, open := d.open.Load(id); open || !d.catalog.mayBeSealed(id) {
		return nil
	}
	place := &d.seals.rows[(d.format.recordSeed(at.chain)+at.number)%uint64(len(d.seals.rows))]
	erasures := d.seals.erasures.Load()
	if r := place.Load(); r != nil && r.id().height == at && r.erasures == erasures {
		return r
	}
	var data [rowBytes]byte
	if !d.readOnce(d.path(id)+sealSuffix, data[:], int64(at.number-id.first)*rowBytes) {
		return nil
	}
	r := d.format.decodeRow(at, data[:])
	if r != nil {
		r.erasures = erasures
		place.Store(r)
	}
	return r
}

// readSealedPage is [disk.readPage] for a segment that is sealed, and not open.
func (d *disk) readSealedPage(id pageID, into *page) bool {
	r := d.sealedRow(id.height)
	if r == nil || r.Hash != id.hash {
		return false
	}
	data, offset := into.prepare(&r.record, id.page)
	if len(data) == 0 {
		return true
	}
	return d.readOnce(d.path(id.segment())+pagesSuffix, data, offset) && d.format.isSound(&r.Block, id.page, data)
}

// readOnce fills data from a file that is not open. Package os would double the system calls.
func (d *disk) readOnce(path string, data []byte, offset int64) bool {
	began, admitted := d.beginRead()
	defer d.endRead(began)
	if !admitted {
		return false
	}
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(file)
	read, _ := unix.Pread(file, data, offset) // An error is a short read.
	return read == len(data)
}

// sealedBelow returns the lowest block of a sealed segment, given its highest. It
// reports false unless all of them count as final, and the files still have them.
func (d *disk) sealedBelow(top blockID) (lowest Block, whole bool) {
	id := top.segment()
	if top.number != id.top() || d.sealedRow(top.height) == nil {
		return lowest, false
	}
	data, _ := os.ReadFile(d.path(id) + sealSuffix) // An error is a short read.
	pages, err := os.Stat(d.path(id) + pagesSuffix)
	if err != nil || len(data) != sealBytes {
		return lowest, false
	}
	for i, hash := segmentHeights-1, top.hash; i >= 0; i-- {
		r := d.format.decodeRow(height{id.chain, id.first + uint64(i)}, data[i*rowBytes:][:rowBytes])
		if r == nil || r.Hash != hash || !d.isFinal(r) || r.offset+r.pagesBytes() > pages.Size() {
			return lowest, false
		}
		lowest, hash = r.Block, r.Parent
	}
	return lowest, true
}

// completeFromSeal gives a segment that is being loaded the blocks and marks whose records are lost. The backfill
// passes it for its seal, so they would never be fetched again.
func (s *segment) completeFromSeal(pagesEnd int64) {
	var data []byte
	for i := range uint64(segmentHeights) {
		mark := s.mark(i)
		if mark != nil && s.block(i, mark.Hash) != nil {
			continue
		}
		if data == nil {
			data, _ = os.ReadFile(s.path + sealSuffix) // An error is a short read.
		}
		if len(data) != sealBytes || s.pages == nil {
			return
		}
		r := s.format.decodeRow(height{s.id.chain, s.id.first + i}, data[i*rowBytes:][:rowBytes])
		if r == nil {
			continue
		}
		if s.block(i, r.Hash) == nil && r.pagesBytes() <= pagesEnd-r.offset {
			s.publish(&r.record)
		}
		if mark == nil { // The block is an ancestor of the one that this writer marked, and so is on its branch.
			mark = &finalMark(r.id()).record
			mark.Time = r.markedBy
			s.publish(mark)
		}
	}
}

// encodeSeal returns nil unless a segment has all of its final blocks, whole.
func (d *disk) encodeSeal(s *segment) []byte {
	mark := s.mark(s.id.top())
	if _, counts := d.finalBy(mark); !counts {
		return nil
	}
	var blocks [segmentHeights]*record
	for i, hash := segmentHeights-1, mark.Hash; i >= 0; i-- {
		if blocks[i] = s.block(uint64(i), hash); blocks[i] == nil {
			return nil
		}
		hash = blocks[i].Parent
	}
	data := make([]byte, 0, sealBytes)
	for _, r := range blocks {
		data = d.format.appendRow(data, r, mark.Time)
	}
	return data
}

// seal brings an open segment's seal up to date, and reports whether it has one. Only the writer calls it.
func (d *disk) seal(s *segment) bool {
	s.loading.Do(s.load)
	d.seals.changing.Lock()
	defer d.seals.changing.Unlock()
	if s.sealed.Swap(true) {
		return true
	}
	data := d.encodeSeal(s)
	if data == nil || d.writeSeal(s, data) != nil {
		s.sealed.Store(false)
		return false
	}
	return true
}

func (d *disk) writeSeal(s *segment, data []byte) error {
	if stored, _ := os.ReadFile(s.path + sealSuffix); bytes.Equal(stored, data) {
		return nil
	}
	if spare, _ := d.space(); spare < sealBytes {
		return unix.ENOSPC
	}
	s.writeBack()
	d.catalog.setSealed(s.id, true)
	return os.WriteFile(s.path+sealSuffix, data, 0o600)
}

// unseal removes a segment's seal for good, as it may have a wrong reading's row. The caller holds [seals.changing].
func (d *disk) unseal(id segmentID) {
	if path := d.path(id) + sealSuffix; d.catalog.mayBeSealed(id) && os.Remove(path) == nil {
		_ = d.syncPath(filepath.Dir(path)) // a failing disk can do no better
	}
	d.catalog.setSealed(id, false)
	d.seals.erasures.Add(1)
}

// sealOpen seals the open segments that are whole, and closes those of them that have not been used since the last call.
// A dead chain's stay open, as they remember which blocks have been verified.
func (x *Index) sealOpen() {
	for _, held := range x.disk.open.Range {
		s := held.(*segment)
		if x.disk.seal(s) && !x.isUnserved(s.id.chain) && !s.used.Swap(false) {
			x.disk.release(s)
		}
	}
}
