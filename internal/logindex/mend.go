package logindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
)

// A damaged page costs only itself. The block's other pages are still read. If no peer or node has the block
// whole, it is put together from the sound pages of every disk, and of the archive.

// patchwork is a block whose pages have yet to be verified. It must never be in the index's memory, which believes them.
type patchwork struct {
	record
	pages []byte
}

func (p *patchwork) page(number int) []byte {
	return p.pages[number*pageBytes : min((number+1)*pageBytes, len(p.pages))]
}

// holes returns the numbers of the damaged pages.
func (f format) holes(p *patchwork) (numbers []int) {
	seed := f.pageSeed(&p.Block)
	for number := 0; number*pageBytes < len(p.pages); number++ {
		if !intact(seed+uint64(number), p.page(number)) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// readAsItIs returns a block that may be damaged, or nil if the disk lacks it.
func (d *disk) readAsItIs(id blockID) *patchwork {
	s, r := d.findAny(id)
	if r == nil {
		return nil
	}
	p := &patchwork{record: *r, pages: make([]byte, r.pagesBytes())}
	for at := 0; at < len(p.pages); at += pageBytes { // It skips a page after each failure. The sums tell what was read.
		read, _ := s.pages.ReadAt(p.pages[at:], r.offset+int64(at))
		at += read - read%pageBytes
	}
	p.offset = 0
	return p
}

// gather takes each page of a block from wherever it is sound. The block is nil if no disk has any of it.
// The error is that of a peer which has not said what it has.
func (f *Filler) gather(ctx context.Context, id blockID, peers []string) (p *patchwork, failure error) {
	p = f.index.disk.readAsItIs(id)
	for _, addr := range peers {
		theirs, err := f.pullFromDisk(ctx, addr, id)
		switch {
		case errors.Is(err, errNotHeld):
		case err != nil:
			failure = err
		case p == nil:
			p = theirs
		case theirs.record == p.record:
			for _, number := range f.index.format.holes(p) {
				copy(p.page(number), theirs.page(number))
			}
		}
	}
	if p != nil && f.inArchive(id.height) {
		f.fillFromArchive(ctx, p)
	}
	return p, failure
}

func (f *Filler) fillFromArchive(ctx context.Context, p *patchwork) {
	format := f.index.format
	for _, number := range format.holes(p) {
		theirs, _, err := f.index.archive.readPage(ctx, pageID{p.id(), uint32(number)})
		if errors.Is(err, errDamaged) {
			continue
		} else if err != nil || theirs.Hash != p.Hash || theirs.logs != p.logs || theirs.salted != p.salted {
			return
		}
		entries := p.page(number)[:len(p.page(number))-sumBytes]
		copy(entries, theirs.entries[:])
		binary.BigEndian.PutUint64(p.page(number)[len(entries):], sum(format.pageSeed(&p.Block)+uint64(number), entries))
	}
}

// fetchOrMend is fetch for a block that may be damaged on this disk.
func (f *Filler) fetchOrMend(
	ctx context.Context, c *chainFiller, purpose string, id blockID, peers []string,
) (fetched, error) {
	got, err := f.fetch(ctx, c, purpose, id, peers)
	if _, r := f.index.disk.findAny(id); err == nil || r == nil {
		return got, err
	}
	_, _ = f.mend(ctx, id, peers) // The next lookup tells what has come of it.
	if got.packed = f.index.whole(id); got.packed == nil {
		return got, err
	}
	return got, nil
}

// mend puts on the disk all the sound pages that there are of a block. Its error is errNotHeld if no disk has the
// block, and errUnwritten if this one does not take it.
func (f *Filler) mend(ctx context.Context, id blockID, peers []string) (Block, error) {
	x := f.index
	p, failure := f.gather(ctx, id, peers)
	if p == nil {
		return Block{}, cmp.Or(failure, errNotHeld)
	}
	err := x.inWriter(ctx, func() error { return x.patch(p) })
	if len(x.format.holes(p)) == 0 {
		x.keep(&packed{record: p.record, pages: p.pages})
		return p.Block, err
	}
	return p.Block, cmp.Or(failure, err)
}

// patch writes a block again if it has a sound page that the disk lacks.
func (x *Index) patch(p *patchwork) error {
	id, holes := p.id(), x.format.holes(p)
	if own := x.disk.readAsItIs(id); own != nil && len(x.format.holes(own)) <= len(holes) {
		return nil
	}
	if x.write(&packed{record: p.record, pages: p.pages}) != nil {
		return errUnwritten
	}
	x.disk.readBlock(id) // That marks it, if it still has holes.
	return nil
}
