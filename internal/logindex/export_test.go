package logindex

import (
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// SealAgain writes a seal that is up to date.
func (d *Disk) SealAgain(s *segment) bool {
	s.sealed.Store(false)
	return d.seal(s)
}

const (
	FormatPrefix        = formatPrefix
	HeadBytes, RowBytes = headBytes, rowBytes
	OverheadBytes       = overheadBytes
	OpenSegmentsLimit   = openSegmentsLimit
	PagesPerJob         = pagesPerJob
)

type (
	Entry   = entry
	Traffic = traffic
)

var ReadIfCached = readIfCached

func (t *traffic) Note(p *Packed, now time.Time)        { t.note(p, now) }
func (t *traffic) BytesPerSecond(now time.Time) float64 { return t.bytesPerSecond(now) }

func (p *Packed) Entry(logIndex uint32) Entry    { return p.entry(logIndex) }
func (p *Packed) PlaceOf(logIndex uint32) *Entry { return p.placeOf(logIndex) }

func (f Format) Fingerprint(in *Record, checksum common.Hash) Entry {
	return f.fingerprint(in, checksum)
}

func (x *Index) Write(p *Packed) error { return x.write(p) }

func (d *Disk) Root() string     { return d.root }
func (d *Disk) OpenCount() int64 { return d.openCount.Load() }
func (d *Disk) Erase(id BlockID) { d.erase(id) }
func (d *Disk) Sweep()           { d.sweep() }

func (d *Disk) SweepOut(id SegmentID) { d.sweepOut(d.Segment(id)) }

// PagesFile returns where an open segment keeps its file of pages.
func (d *Disk) PagesFile(id SegmentID) **os.File { return &d.Segment(id).pages }
