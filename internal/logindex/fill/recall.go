package fill

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// These serve a validator that remembers digests which a restored cluster has forgotten, and must test them before it offers them.

// Ancestor follows parent links from a final block down to a number. It stops early at a block that is not held, and has that fetched.
// It does not go by the marks of finality, as a disk may have those from another history.
func (f *Filler) Ancestor(chain message.ChainID, from api.Block, number uint64) api.Block {
	for from.Number > number && f.ctx.Err() == nil {
		b, held := f.index.Header(logindex.BlockAt(chain, from.Number, from.Hash))
		if !held {
			f.Want(chain, from.Number, from.Hash)
			break
		}
		from = api.Block{Number: from.Number - 1, Hash: b.Parent}
	}
	return from
}

// Lists reports whether the bucket had an object when it was last listed. With no archive, another validator's may have.
func (f *Filler) Lists(chain message.ChainID, first uint64) bool {
	c := f.chain(chain)
	return f.archive == nil || c != nil && c.shelf.Holds(first)
}

// HasDigest reports whether the store serves an object that has a digest. With no archive, another validator's may.
// It fails if the store does not answer.
func (f *Filler) HasDigest(ctx context.Context, chain message.ChainID, first uint64, digest common.Hash) (bool, error) {
	if f.archive == nil {
		return true, nil
	}
	return f.archive.HasDigest(ctx, logindex.SegmentID{Chain: chain, First: first}, digest)
}

// Remedy tells an operator how to bring back a log that cannot be found.
func (f *Filler) Remedy(at message.Position) string {
	const usual = "Bring back a node of that chain, or a validator or an index folder that has them"
	switch id := logindex.PageOf(at); {
	case f.inArchive(id.Height):
		return usual + ", or see why the archive does not serve them"
	case f.archive == nil:
		return usual + ", or configure the archive if the cluster has one"
	case f.Lists(id.Chain, id.Segment().First):
		return usual + ", or a *.memory.archive folder: the archive has an object, but a restore has lost the digest"
	}
	return usual
}
