package fill

import (
	"cmp"
	"context"
	"errors"

	"github.com/meridian-network/belay/internal/logindex"
)

// A damaged page costs only itself. The block's other pages are still read. If no peer or node has the block
// whole, it is put together from the sound pages of every disk, and of the archive.

// gather takes each page of a block from wherever it is sound. The block is nil if no disk has any of it.
// The error is that of a peer which has not said what it has.
func (f *Filler) gather(ctx context.Context, id logindex.BlockID, peers []string) (p *logindex.Patchwork, failure error) {
	p = f.index.Disk.ReadAsItIs(id)
	for _, addr := range peers {
		theirs, err := f.pullFromDisk(ctx, addr, id)
		switch {
		case errors.Is(err, logindex.ErrNotHeld):
		case err != nil:
			failure = err
		case p == nil:
			p = theirs
		case theirs.Record == p.Record:
			for _, number := range f.index.Format.Holes(p) {
				copy(p.Page(number), theirs.Page(number))
			}
		}
	}
	if p != nil && f.inArchive(id.Height) {
		f.fillFromArchive(ctx, p)
	}
	return p, failure
}

func (f *Filler) fillFromArchive(ctx context.Context, p *logindex.Patchwork) {
	format := f.index.Format
	f.witness(p.Chain).FromArchive(p.Chain, p.Number, p.Number)
	for _, number := range format.Holes(p) {
		theirs, _, err := f.archive.ReadPage(ctx, logindex.PageID{BlockID: p.ID(), Page: uint32(number)})
		if errors.Is(err, logindex.ErrDamaged) {
			continue
		} else if err != nil || !format.FillHole(p, number, theirs) {
			return
		}
	}
}

// fetchOrMend is fetch for a block that may be damaged on this disk.
func (f *Filler) fetchOrMend(
	ctx context.Context, c *chainFiller, purpose string, id logindex.BlockID, peers []string,
) (fetched, error) {
	got, err := f.fetch(ctx, c, purpose, id, peers)
	if err == nil || !f.index.Disk.HasAny(id) {
		return got, err
	}
	_, _ = f.mend(ctx, id, peers) // The next lookup tells what has come of it.
	if got.Packed = f.index.Whole(id); got.Packed == nil {
		return got, err
	}
	return got, nil
}

// mend puts on the disk all the sound pages that there are of a block. Its error is errNotHeld if no disk has the
// block, and errUnwritten if this one does not take it.
func (f *Filler) mend(ctx context.Context, id logindex.BlockID, peers []string) (logindex.Block, error) {
	x := f.index
	p, failure := f.gather(ctx, id, peers)
	if p == nil {
		return logindex.Block{}, cmp.Or(failure, logindex.ErrNotHeld)
	}
	err := x.InWriter(ctx, func() error { return x.Patch(p) })
	if len(x.Format.Holes(p)) == 0 {
		x.Keep(&logindex.Packed{Record: p.Record, Pages: p.Pages})
		return p.Block, err
	}
	return p.Block, cmp.Or(failure, err)
}
