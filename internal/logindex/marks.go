package logindex

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/meridian-network/belay/message"
)

// A block's record is true in every history, as its hash names it. A mark of finality is not: the files may be from a
// drill that finalized other blocks. So a mark on the disk counts only once it is linked to the agreed finalized head.
//
// All of one process's marks are on one branch, and each has that process's random name in place of a time. Once one
// of them proves right, by the agreed log or by parent links, so are all of that writer's below it. In place of a
// parent, a mark names the last mark of an earlier writer that had proved right, so a restart need walk no history.
//
// Marks without a name may be from any number of histories. Each is written again once parent links reach it.

// markWriter is one process, as the writer of one chain's marks.
type markWriter struct {
	chain message.ChainID
	name  uint64
}

// markProofs says which of the disk's marks count.
type markProofs struct {
	// name is this process's, and is never zero.
	name uint64

	mu sync.RWMutex
	// below has, for each earlier writer, the number under which its marks are right.
	below map[markWriter]uint64
	// highest has each chain's highest mark of an earlier writer that has proved right.
	highest map[message.ChainID]*Record
}

func newMarkProofs() *markProofs {
	return &markProofs{name: rand.Uint64() | 1, below: map[markWriter]uint64{}, highest: map[message.ChainID]*Record{}}
}

func (m *markProofs) has(mark *Record) bool {
	if mark.Time == m.name {
		return true
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	return mark.Number < m.below[markWriter{mark.Chain, mark.Time}]
}

// prove notes that the marks of one mark's writer are right up to a number, and reports whether that is news.
func (m *markProofs) prove(mark *Record, number uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	by := markWriter{mark.Chain, mark.Time}
	if by.name == m.name || number < m.below[by] {
		return false
	}
	m.below[by] = number + 1
	if last := m.highest[mark.Chain]; number == mark.Number && (last == nil || last.Number < number) {
		m.highest[mark.Chain] = mark
	}
	return true
}

// signed returns this process's mark for a block.
func (m *markProofs) signed(id BlockID) *Packed {
	mark := FinalMark(id)
	mark.Time = m.name
	m.mu.RLock()
	defer m.mu.RUnlock()
	if last := m.highest[id.Chain]; last != nil {
		binary.BigEndian.PutUint64(mark.Parent[:], last.Time)
		binary.BigEndian.PutUint64(mark.Parent[8:], last.Number)
	}
	return mark
}

// mark returns the named mark at a height, whether or not it counts, or nil.
func (d *Disk) mark(at Height) *Record { return d.existing(at.Segment()).mark(at.Number) }

// mark is [Disk.mark] within a segment, which may be nil.
func (s *segment) mark(number uint64) *Record {
	if s != nil {
		if mark := s.slot(number).final; mark != nil && mark.Time != 0 {
			return mark
		}
	}
	return nil
}

// noteMarkWriters is for a segment that is closed with no seal. Below a hole none of a long history's marks count, and
// any client could otherwise have a segment read for each claim, here and at each peer, only to find that out again.
func (d *Disk) noteMarkWriters(s *segment) {
	var names []uint64
	for i := range uint64(SegmentHeights) {
		if mark := s.mark(i); mark != nil && !slices.Contains(names, mark.Time) {
			names = append(names, mark.Time)
		}
	}
	if len(names) > 0 {
		d.markedBy.Store(s.id, names)
	}
}

// hasNoProvenMark reports whether a segment is known, without opening it, to have no mark that counts at a height.
func (d *Disk) hasNoProvenMark(at Height) bool {
	names, noted := d.markedBy.Load(at.Segment())
	return noted && !slices.ContainsFunc(names.([]uint64), func(name uint64) bool {
		return d.proofs.has(&Record{Block: Block{Chain: at.Chain, Number: at.Number, Time: name}})
	})
}

// earlierMark returns the mark that another names, or nil if it names none. Of one that has made room, only
// the writer and the number are left. That writer's lower marks may still be on the disk, and be right.
func (d *Disk) earlierMark(mark *Record) *Record {
	name, number := binary.BigEndian.Uint64(mark.Parent[:]), binary.BigEndian.Uint64(mark.Parent[8:])
	if name == 0 {
		return nil
	}
	if earlier := d.mark(Height{mark.Chain, number}); earlier != nil && earlier.Time == name {
		return earlier
	}
	return &Record{Block: Block{Chain: mark.Chain, Number: number, Time: name}}
}

// confirm takes a block that is known to be final, and reports whether the disk has a mark for it. That then counts.
func (d *Disk) confirm(id BlockID) bool {
	mark := d.mark(id.Height)
	if mark == nil || mark.Hash != id.Hash {
		return false
	}
	for number := id.Number; mark != nil; mark = d.earlierMark(mark) {
		number = min(number, mark.Number)
		if !d.proofs.prove(mark, number) {
			break
		}
	}
	return true
}

// Link marks a block final, as parent links have led to it.
func (x *Index) Link(id BlockID) {
	if !x.Disk.confirm(id) {
		x.keep(FinalMark(id), true) // Memory may outlast a segment that was evicted, or a write that was refused.
	}
}

// MayHaveBlockAt is also true if the segment is unread.
func (d *Disk) MayHaveBlockAt(at Height) bool {
	if s := d.existing(at.Segment()); s != nil && s.failure == nil {
		return len(s.slot(at.Number).blocks)+len(s.slot(at.Number).damaged) > 0
	}
	return d.Catalog.mayHold(at.Segment())
}
