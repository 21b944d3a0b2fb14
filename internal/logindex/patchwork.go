package logindex

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// Patchwork is a block whose pages have yet to be verified. It must never be in the index's memory, which believes them.
type Patchwork struct {
	Record
	Pages []byte
}

func (p *Patchwork) Page(number int) []byte {
	return p.Pages[number*PageBytes : min((number+1)*PageBytes, len(p.Pages))]
}

// Holes returns the numbers of the damaged pages.
func (f Format) Holes(p *Patchwork) (numbers []int) {
	seed := f.PageSeed(&p.Block)
	for number := 0; number*PageBytes < len(p.Pages); number++ {
		if !intact(seed+uint64(number), p.Page(number)) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// ReadAsItIs returns a block that may be damaged, or nil if the disk lacks it.
func (d *Disk) ReadAsItIs(id BlockID) *Patchwork {
	s, r := d.findAny(id)
	if r == nil {
		return nil
	}
	p := &Patchwork{Record: *r, Pages: make([]byte, r.PagesBytes())}
	for at := 0; at < len(p.Pages); at += PageBytes { // It skips a page after each failure. The sums tell what was read.
		read, _ := s.pages.ReadAt(p.Pages[at:], r.Offset+int64(at))
		at += read - read%PageBytes
	}
	p.Offset = 0
	return p
}

// Patch writes a block again if it has a sound page that the disk lacks, and lacks none that the disk may have.
func (x *Index) Patch(p *Patchwork) error {
	id, holes := p.ID(), x.Format.Holes(p)
	if own := x.Disk.ReadAsItIs(id); own != nil && len(x.Format.Holes(own)) <= len(holes) {
		return nil
	}
	if x.Disk.mayHaveAnyOf(id, holes) || x.write(&Packed{Record: p.Record, Pages: p.Pages}) != nil {
		return ErrUnwritten
	}
	x.Disk.ReadBlock(id) // That marks it, if it still has holes.
	return nil
}

// mayHaveAnyOf is false only if each of some pages of a block is proven absent or damaged. A later record would hide them.
func (d *Disk) mayHaveAnyOf(id BlockID, pages []int) bool {
	s, r := d.findAny(id)
	if r == nil {
		return len(pages) > 0 && d.IsUnread(id.Segment())
	}
	return slices.ContainsFunc(pages, func(number int) bool {
		data, offset := new(Page).prepare(r, uint32(number))
		if _, err := s.pages.ReadAt(data, offset); err != nil {
			return !errors.Is(err, io.EOF)
		}
		return d.format.isSound(&r.Block, uint32(number), data)
	})
}

// FillHole gives a block the entries of one of its pages, from the archive. It reports false if they are another block's.
func (f Format) FillHole(p *Patchwork, number int, from *Page) bool {
	if from.Hash != p.Hash || from.Logs != p.Logs || from.Salted != p.Salted {
		return false
	}
	entries := p.Page(number)[:len(p.Page(number))-SumBytes]
	copy(entries, from.Entries[:])
	binary.BigEndian.PutUint64(p.Page(number)[len(entries):], Sum(f.PageSeed(&p.Block)+uint64(number), entries))
	return true
}
