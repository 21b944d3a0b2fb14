package fill

import (
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
)

// mayYetLink reports whether an ID asks for a final block that may be on the disk, with a mark that no walk
// has reached yet. To deny it would let a new disk become ready without it, or this voter leave with it.
func (f *Filler) mayYetLink(id logindex.BlockID) bool {
	return id.WantsFinal() && f.mayYetWalk(id.Height) && f.index.Resolve(id).WantsFinal() && f.index.Disk.MayHaveBlockAt(id.Height)
}

// mayYetWalk reports whether a height is ahead of the backfill, or of the first copying of a dead chain.
func (f *Filler) mayYetWalk(at logindex.Height) bool {
	c, unserved := f.chain(at.Chain), f.index.IsUnserved(at.Chain)
	switch {
	case c == nil:
		return unserved
	case !unserved:
		return c.backfill.mayReach(at)
	}
	from := c.linkedFrom.Load()
	return c.markedBelow.Load() == 0 && (from == nil || at.Number < *from)
}

// reach notes the block that a walk is about to copy. If it cannot tell which that is, it must ask its peers, and
// denies the same to them. So a walk waits only for one that is higher up, and no two wait for each other.
func (c *chainFiller) reach(id logindex.BlockID) {
	from := id.Number + 1
	if id.WantsFinal() {
		from = id.Number
	}
	c.linkedFrom.Store(&from)
}

// resolveByDigest is [logindex.Index.Resolve] for a segment's highest block, if the disk's blocks give the agreed digest.
// An object has no parent links, so nothing else leads past the segments above, once they are only in the archive.
func (f *Filler) resolveByDigest(id logindex.BlockID) logindex.BlockID {
	x, in := f.index, id.Segment()
	if !id.WantsFinal() || id.Number != in.Top() || !x.VouchedFor(in) {
		return id
	}
	for _, top := range x.Disk.BlocksAt(id.Height) {
		if digest, whole := archive.DigestDownFrom(x, top); whole && digest == x.Digests.Of(in.Chain, in.First) {
			return top
		}
	}
	return id
}
