package logindex

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// Digests are what the agreed log says of the archive: the digest of each object, which goes by its
// chain and its first block. An object is believed only if it has that digest. Zero stands for none.
type Digests interface {
	Of(chain message.ChainID, first uint64) common.Hash
	// Objects lists those of a chain that have a digest.
	Objects(chain message.ChainID) (firsts []uint64)
	// Replace returns nil once the new digest is agreed. It is refused if the old one has changed meanwhile.
	Replace(ctx context.Context, chain message.ChainID, first uint64, old, with common.Hash) error
	// HasReceipt reports whether it is agreed that an object has been read back whole.
	HasReceipt(chain message.ChainID, first uint64) bool
	// SetReceipt gives or withdraws the receipt of the object with a digest.
	SetReceipt(ctx context.Context, chain message.ChainID, first uint64, digest common.Hash, given bool) error
}

// Archive is what the index needs of the archive. No method may block.
type Archive interface {
	// Has reports whether a segment's object has its receipt, and this validator knows nothing against it.
	Has(SegmentID) bool
	// TakeUnwritten is given each block that the disk has not taken, unless its whole segment is final.
	TakeUnwritten(*Packed)
	// PageCacheBytes is the memory for the pages that have been fetched.
	PageCacheBytes() int
}

// Archived is [Archive.Has], and false if there is no archive.
func (x *Index) Archived(id SegmentID) bool { return x.archive != nil && x.archive.Has(id) }

// IsInFinalSegment reports whether a height's whole segment is final, and so belongs in any archive.
func (x *Index) IsInFinalSegment(at Height) bool {
	final, known := x.FinalHead(at.Chain)
	return known && at.Number < ArchivedBelow(final)
}

// VouchedFor reports whether the agreed log has a digest for a segment's object.
func (x *Index) VouchedFor(id SegmentID) bool {
	return x.Digests != nil && x.Digests.Of(id.Chain, id.First) != common.Hash{}
}
