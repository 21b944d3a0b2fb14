package logindex

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/internal/base/absent"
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
	SealSuffix = ".seal"
	rowBytes   = RecordBytes + 8 + SumBytes
	SealBytes  = SegmentHeights * rowBytes
)

// row is a block of a sealed segment.
type row struct {
	Record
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

func (f Format) appendRow(data []byte, r *Record, markedBy uint64) []byte {
	data = binary.BigEndian.AppendUint64(append(data, f.EncodeRecord(*r)...), markedBy)
	return binary.BigEndian.AppendUint64(data, Sum(f.salt, data[len(data)-(rowBytes-SumBytes):]))
}

// decodeRow returns nil unless the bytes are a sound row for that height.
func (f Format) decodeRow(at Height, data []byte) *row {
	r, ok := f.decodeRecord(at.Chain, data[:RecordBytes])
	if !ok || r.Number != at.Number || !intact(f.salt, data) {
		return nil
	}
	return &row{Record: r, markedBy: binary.BigEndian.Uint64(data[RecordBytes:])}
}

// isFinal reports whether a row's block is final in this cluster's history. The files may be a drill's.
func (d *Disk) isFinal(r *row) bool {
	return d.proofs.has(&Record{Block: Block{Chain: r.Chain, Number: r.ID().Segment().Top(), Time: r.markedBy}})
}

// sealedRow returns nil if the segment has no sound seal, or is open. Its records are then at hand, and may be newer.
func (d *Disk) sealedRow(at Height) *row {
	id := at.Segment()
	if _, open := d.open.Load(id); open || !d.Catalog.MayBeSealed(id) {
		return nil
	}
	place := &d.seals.rows[(d.format.RecordSeed(at.Chain)+at.Number)%uint64(len(d.seals.rows))]
	erasures := d.seals.erasures.Load()
	if r := place.Load(); r != nil && r.ID().Height == at && r.erasures == erasures {
		return r
	}
	var data [rowBytes]byte
	if !d.readOnce(d.Path(id)+SealSuffix, data[:], int64(at.Number-id.First)*rowBytes) {
		return nil
	}
	r := d.format.decodeRow(at, data[:])
	if r != nil {
		r.erasures = erasures
		place.Store(r)
	}
	return r
}

// readSealedPage is [Disk.readPage] for a segment that is sealed, and not open.
func (d *Disk) readSealedPage(id PageID, into *Page) bool {
	r := d.sealedRow(id.Height)
	if r == nil || r.Hash != id.Hash {
		return false
	}
	data, offset := into.prepare(&r.Record, id.Page)
	if len(data) == 0 {
		return true
	}
	return d.readOnce(d.Path(id.Segment())+PagesSuffix, data, offset) && d.format.isSound(&r.Block, id.Page, data)
}

// readOnce fills data from a file that is not open. Package os would double the system calls.
func (d *Disk) readOnce(path string, data []byte, offset int64) bool {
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

// SealedBelow returns the lowest block of a sealed segment, given its highest. It
// reports false unless all of them count as final, and the files still have them.
func (d *Disk) SealedBelow(top BlockID) (lowest Block, whole bool) {
	id := top.Segment()
	if top.Number != id.Top() || d.sealedRow(top.Height) == nil {
		return lowest, false
	}
	data, _ := os.ReadFile(d.Path(id) + SealSuffix) // An error is a short read.
	pages, err := os.Stat(d.Path(id) + PagesSuffix)
	if err != nil || len(data) != SealBytes {
		return lowest, false
	}
	for i, hash := SegmentHeights-1, top.Hash; i >= 0; i-- {
		r := d.format.decodeRow(Height{id.Chain, id.First + uint64(i)}, data[i*rowBytes:][:rowBytes])
		if r == nil || r.Hash != hash || !d.isFinal(r) || r.Offset+r.PagesBytes() > pages.Size() {
			return lowest, false
		}
		lowest, hash = r.Block, r.Parent
	}
	return lowest, true
}

// completeFromSeal gives a segment that is being loaded the blocks and marks whose records are lost. The backfill
// passes it for its seal, so they would never be fetched again.
func (s *segment) completeFromSeal(pagesEnd int64) (err error) {
	var data []byte
	for i := range uint64(SegmentHeights) {
		mark := s.mark(i)
		if mark != nil && s.block(i, mark.Hash) != nil {
			continue
		}
		if data == nil {
			data, err = os.ReadFile(s.path + SealSuffix)
		}
		if len(data) != SealBytes || s.pages == nil {
			return absent.Ignore(err)
		}
		r := s.format.decodeRow(Height{s.id.Chain, s.id.First + i}, data[i*rowBytes:][:rowBytes])
		if r == nil {
			continue
		}
		if s.block(i, r.Hash) == nil && r.PagesBytes() <= pagesEnd-r.Offset {
			s.publish(&r.Record)
		}
		if mark == nil { // The block is an ancestor of the one that this writer marked, and so is on its branch.
			mark = &FinalMark(r.ID()).Record
			mark.Time = r.markedBy
			s.publish(mark)
		}
	}
	return nil
}

// encodeSeal returns nil unless a segment has all of its final blocks, whole.
func (d *Disk) encodeSeal(s *segment) []byte {
	mark := s.mark(s.id.Top())
	if _, counts := d.finalBy(mark); !counts {
		return nil
	}
	var blocks [SegmentHeights]*Record
	for i, hash := SegmentHeights-1, mark.Hash; i >= 0; i-- {
		if blocks[i] = s.block(uint64(i), hash); blocks[i] == nil {
			return nil
		}
		hash = blocks[i].Parent
	}
	data := make([]byte, 0, SealBytes)
	for _, r := range blocks {
		data = d.format.appendRow(data, r, mark.Time)
	}
	return data
}

// seal brings an open segment's seal up to date, and reports whether it has one. Only the writer calls it.
func (d *Disk) seal(s *segment) bool {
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

func (d *Disk) writeSeal(s *segment, data []byte) error {
	if stored, _ := os.ReadFile(s.path + SealSuffix); bytes.Equal(stored, data) {
		return nil
	}
	if spare, _ := d.Space(); spare < SealBytes {
		return unix.ENOSPC
	}
	s.writeBack()
	d.Catalog.setSealed(s.id, true)
	return os.WriteFile(s.path+SealSuffix, data, 0o600)
}

// unseal removes a segment's seal for good, as it may have a wrong reading's row. The caller holds [seals.changing].
func (d *Disk) unseal(id SegmentID) {
	if path := d.Path(id) + SealSuffix; d.Catalog.MayBeSealed(id) && os.Remove(path) == nil {
		_ = d.syncPath(filepath.Dir(path)) // a failing disk can do no better
	}
	d.Catalog.setSealed(id, false)
	d.seals.erasures.Add(1)
}

// SealOpen seals the open segments that are whole, and closes those of them that have not been used since the last call.
// A dead chain's stay open, as they remember which blocks have been verified.
func (x *Index) SealOpen() {
	for _, held := range x.Disk.open.Range {
		s := held.(*segment)
		if x.Disk.seal(s) && !x.IsUnserved(s.id.Chain) && !s.used.Swap(false) {
			x.Disk.release(s)
		}
	}
}
