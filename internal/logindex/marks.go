package logindex

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/ethereum/go-ethereum/common"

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
	highest map[message.ChainID]*record
}

func newMarkProofs() *markProofs {
	return &markProofs{name: rand.Uint64() | 1, below: map[markWriter]uint64{}, highest: map[message.ChainID]*record{}}
}

func (m *markProofs) has(mark *record) bool {
	if mark.Time == m.name {
		return true
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	return mark.Number < m.below[markWriter{mark.Chain, mark.Time}]
}

// prove notes that the marks of one mark's writer are right up to a number, and reports whether that is news.
func (m *markProofs) prove(mark *record, number uint64) bool {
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
func (m *markProofs) signed(id blockID) *packed {
	mark := finalMark(id)
	mark.Time = m.name
	m.mu.RLock()
	defer m.mu.RUnlock()
	if last := m.highest[id.chain]; last != nil {
		binary.BigEndian.PutUint64(mark.Parent[:], last.Time)
		binary.BigEndian.PutUint64(mark.Parent[8:], last.Number)
	}
	return mark
}

// mark returns the named mark at a height, whether or not it counts, or nil.
func (d *disk) mark(at height) *record { return d.existing(at.segment()).mark(at.number) }

// mark is [disk.mark] within a segment, which may be nil.
func (s *segment) mark(number uint64) *record {
	if s != nil {
		if mark := s.slot(number).final; mark != nil && mark.Time != 0 {
			return mark
		}
	}
	return nil
}

// earlierMark returns the mark that another names, or nil if it names none. Of one that has made room, only
// the writer and the number are left. That writer's lower marks may still be on the disk, and be right.
func (d *disk) earlierMark(mark *record) *record {
	name, number := binary.BigEndian.Uint64(mark.Parent[:]), binary.BigEndian.Uint64(mark.Parent[8:])
	if name == 0 {
		return nil
	}
	if earlier := d.mark(height{mark.Chain, number}); earlier != nil && earlier.Time == name {
		return earlier
	}
	return &record{Block: Block{Chain: mark.Chain, Number: number, Time: name}}
}

// confirm takes a block that is known to be final, and reports whether the disk has a mark for it. That then counts.
func (d *disk) confirm(id blockID) bool {
	mark := d.mark(id.height)
	if mark == nil || mark.Hash != id.hash {
		return false
	}
	for number := id.number; mark != nil; mark = d.earlierMark(mark) {
		number = min(number, mark.Number)
		if !d.proofs.prove(mark, number) {
			break
		}
	}
	return true
}

// link marks a block final, as parent links have led to it.
func (x *Index) link(id blockID) {
	if !x.disk.confirm(id) {
		x.keep(finalMark(id))
	}
}

// mayYetLink reports whether an ID asks for a final block that may be on the disk, with a mark that no walk
// has reached yet. To deny it would let a new disk become ready without it, or this voter leave with it.
func (f *Filler) mayYetLink(id blockID) bool {
	return id.wantsFinal() && f.mayYetWalk(id.height) && f.index.resolve(id).wantsFinal() && f.index.disk.mayHaveBlockAt(id.height)
}

// mayYetWalk reports whether a height is ahead of the backfill, or of the first copying of a dead chain.
func (f *Filler) mayYetWalk(at height) bool {
	c, unserved := f.chain(at.chain), f.index.isUnserved(at.chain)
	switch {
	case c == nil:
		return unserved
	case !unserved:
		return c.backfill.mayReach(at)
	}
	from := c.linkedFrom.Load()
	return c.markedBelow.Load() == 0 && (from == nil || at.number < *from)
}

// mayHaveBlockAt is also true if too many segments are open to look.
func (d *disk) mayHaveBlockAt(at height) bool {
	if s := d.existing(at.segment()); s != nil {
		return len(s.slot(at.number).blocks)+len(s.slot(at.number).damaged) > 0
	}
	return d.catalog.mayHold(at.segment())
}

// reach notes the block that a walk is about to copy. If it cannot tell which that is, it must ask its peers, and
// denies the same to them. So a walk waits only for one that is higher up, and no two wait for each other.
func (c *chainFiller) reach(id blockID) {
	from := id.number + 1
	if id.wantsFinal() {
		from = id.number
	}
	c.linkedFrom.Store(&from)
}

// resolveByDigest is [Index.resolve] for a segment's highest block, if the disk's blocks give the agreed digest.
// An object has no parent links, so nothing else leads past the segments above, once they are only in the archive.
func (x *Index) resolveByDigest(id blockID) blockID {
	in := id.segment()
	if !id.wantsFinal() || id.number != in.top() || !x.vouchedFor(in) {
		return id
	}
	if s := x.disk.existing(in); s != nil {
		for _, r := range s.slot(id.number).blocks {
			if digest, whole := x.digestDownFrom(r.id()); whole && digest == x.digests.Of(in.chain, in.first) {
				return r.id()
			}
		}
	}
	return id
}

// digestDownFrom returns the digest of the object that has a block as its highest, if all of its blocks are held.
func (x *Index) digestDownFrom(id blockID) (digest common.Hash, whole bool) {
	object := &objectWriter{to: nowhere{}}
	for range segmentHeights {
		p := x.whole(id)
		if p == nil || object.add(p) != nil {
			return digest, false
		}
		id = p.parentID()
	}
	digest, _, err := object.finish()
	return digest, err == nil
}

type nowhere struct{}

func (nowhere) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
