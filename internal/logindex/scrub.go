package logindex

import (
	"context"
	"io"
	"os"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// Damage that nobody reads would spread until every copy had it. So only copies are read through when their chain's
// nodes go, after each start, and then regularly. readback.go does the same for the archive.

const (
	scrubInterval = 24 * time.Hour
	// scrubCores lets the regular readings, of the disk and the archive together, take 20 MB a second.
	scrubCores = 0.02
)

func verifyCost(sizeBytes int64) cost { return lookupCost + cost(sizeBytes/1000) }

func (f *Filler) keepScrubbing(c *chainFiller) {
	for sleep.For(f.ctx, f.scrubInterval) {
		for _, first := range f.index.onlyCopies(c.id) {
			f.scrub(segmentID{c.id, first})
		}
		// New walks fetch, or mend, whatever is no longer whole.
		if f.index.fallen != nil {
			f.copyFallen(c, new(fallenWalk))
		}
		var walk copyWalk
		for f.beginWalk(c, &walk); walk.underWay && f.index.isUnserved(c.id); {
			if !f.copyNext(c, &walk) && !sleep.For(f.ctx, copyPause) {
				return
			}
		}
	}
}

// verified returns the record of a block that is whole on the disk, or nil. It reads the pages the first time,
// as a loss of power may have left a record without them, and that must not pass for a copy.
func (f *Filler) verified(id blockID, pace *pace) *record {
	s, r := f.index.disk.find(id)
	if r == nil {
		return nil
	}
	if _, done := s.verified.Load(r); !done {
		defer pace.pay(f.ctx, verifyCost(r.pagesBytes()))
		if f.index.disk.readBlock(id) == nil {
			return nil
		}
		s.verified.Store(r, true)
	}
	return r
}

// distrust has a segment's blocks verified again, from the disk itself and not from the kernel's cache.
func (d *disk) distrust(id segmentID) {
	if s := d.existing(id); s != nil {
		s.verified.Clear()
		s.uncachePages()
	}
}

func (s *segment) uncachePages() {
	if pages, err := os.Open(s.path + pagesSuffix); err == nil {
		defer pages.Close()
		uncache(pages)
	}
}

// scrub reads a segment through. It marks the damaged blocks, and writes damaged records again.
func (f *Filler) scrub(id segmentID) {
	s := f.index.disk.existing(id)
	if s == nil || f.ctx.Err() != nil {
		return
	}
	f.index.disk.distrust(id)
	defer s.uncachePages()
	for number := range uint64(segmentHeights) {
		for _, r := range s.slot(number).blocks {
			f.verified(r.id(), f.scrubPace)
		}
	}
	f.index.rewriteRecords(f.ctx, id)
}

// rewriteRecords appends the records that an open segment has in memory, and that its file has lost.
func (x *Index) rewriteRecords(ctx context.Context, id segmentID) {
	_ = x.inWriter(ctx, func() error { // What fails is tried again by the next scrub.
		s := x.disk.existing(id)
		if s == nil {
			return nil
		}
		stored := s.storedRecords()
		for number := range uint64(segmentHeights) {
			at := s.slot(number)
			for _, r := range slices.Concat(at.blocks, at.damaged, []*record{at.final}) {
				if r == nil || stored[string(x.format.encodeRecord(*r))] {
					continue
				}
				damagedTotal.Inc()
				if _, err := s.appendRecord(*r); err != nil {
					return err
				}
				x.disk.catalog.synced.Delete(id)
			}
		}
		return nil
	})
}

// storedRecords returns the set of encoded records that the disk gives.
func (s *segment) storedRecords() map[string]bool {
	file, err := os.Open(s.path + recordsSuffix)
	if err != nil {
		return nil
	}
	defer file.Close()
	uncache(file)
	stored := map[string]bool{}
	records, _ := io.ReadAll(io.LimitReader(file, maxRecordsBytes))
	for data := range slices.Chunk(records, recordBytes) {
		stored[string(data)] = true
	}
	return stored
}
