package logindex

import (
	"context"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/meridian-network/belay/internal/base/absent"
)

// Verified returns the record of a block that is whole on the disk, or nil. It reads the pages the first time,
// as a loss of power may have left a record without them, and that must not pass for a copy.
func (x *Index) Verified(id BlockID, pay func(readBytes int64)) *Record {
	s, r := x.Disk.Find(id)
	if r == nil {
		return nil
	}
	if _, done := s.verified.Load(r); !done {
		defer pay(r.PagesBytes())
		if x.Disk.ReadBlock(id) == nil {
			return nil
		}
		s.verified.Store(r, true)
	}
	return r
}

// Distrust has a segment's blocks verified again, from the disk itself and not from the kernel's cache.
func (d *Disk) Distrust(id SegmentID) {
	if s := d.existing(id); s != nil {
		s.verified.Clear()
		s.uncachePages()
	}
}

func (s *segment) uncachePages() {
	if pages, err := os.Open(s.path + PagesSuffix); err == nil {
		defer pages.Close()
		uncache(pages)
	}
}

// Scrub reads a segment through. It marks the damaged blocks, and writes damaged records again.
func (x *Index) Scrub(ctx context.Context, id SegmentID, pay func(readBytes int64)) {
	s := x.Disk.existing(id)
	if s == nil || ctx.Err() != nil {
		return
	}
	x.Disk.Distrust(id)
	defer s.uncachePages()
	for number := range uint64(SegmentHeights) {
		for _, r := range s.slot(number).blocks {
			x.Verified(r.ID(), pay)
		}
	}
	_, _ = x.RewriteRecords(ctx, id) // What fails is tried again by the next scrub.
}

// RewriteRecords appends the records that an open segment has in memory, and that its file has lost.
// It reports whether there were any. It fails if the file cannot be read, as a restart would not get as far as those.
func (x *Index) RewriteRecords(ctx context.Context, id SegmentID) (bool, error) {
	var anyLost atomic.Bool // The writer may go on after ctx has ended.
	err := x.InWriter(ctx, func() error {
		s := x.Disk.existing(id)
		if s == nil {
			return nil
		}
		stored, err := s.storedRecords()
		if err != nil {
			return err
		}
		for number := range uint64(SegmentHeights) {
			at := s.slot(number)
			for _, r := range slices.Concat(at.blocks, at.damaged, []*Record{at.final}) {
				if r == nil || stored[string(x.Format.EncodeRecord(*r))] {
					continue
				}
				damagedTotal.Inc()
				anyLost.Store(true)
				if _, err := s.appendRecord(*r); err != nil {
					return err
				}
				x.Disk.Catalog.synced.Delete(id)
			}
		}
		return nil
	})
	return anyLost.Load(), err
}

// storedRecords returns the set of encoded records that the disk gives.
func (s *segment) storedRecords() (map[string]bool, error) {
	file, err := os.Open(s.path + RecordsSuffix)
	if err != nil {
		return nil, absent.Ignore(err)
	}
	defer file.Close()
	uncache(file)
	stored := map[string]bool{}
	records, err := io.ReadAll(io.LimitReader(file, maxRecordsBytes))
	for data := range slices.Chunk(records, RecordBytes) {
		stored[string(data)] = true
	}
	return stored, err
}
