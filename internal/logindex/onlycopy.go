package logindex

import "github.com/meridian-network/belay/message"

// Once a chain's nodes are gone, the validators' disks have the only copies of what is not in the archive. A message
// may name those logs until they expire. So they make room for nothing, and a new disk copies all that the peers have.

// onlyCopy reports whether a segment could be had from nowhere but the validators' disks.
func (x *Index) onlyCopy(id segmentID) bool {
	if x.unserved == nil || !x.unserved(id.chain) {
		return false
	}
	s, archiving := x.shelves.Load(id.chain)
	return !archiving || !s.(*shelf).holds(id.first) || !x.archive.vouchedFor(id)
}

// holds reports whether the bucket had a segment when it was last listed, and that has not been found damaged.
func (s *shelf) holds(first uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[first] && !s.damaged[first]
}

// Copying reports whether a peer may have the only copy of some final block of a chain, which this index lacks.
func (f *Filler) Copying(chain message.ChainID) bool {
	c := f.chain(chain)
	if c == nil || c.backfill.report().Done || c.backfill.peersLack.Load() || len(f.peers()) == 0 {
		return false
	}
	g, next := c.backfill.newestGap()
	return g != nil && f.index.onlyCopy(height{chain, next.Number}.segment())
}
