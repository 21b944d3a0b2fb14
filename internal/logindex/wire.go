package logindex

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/meridian-network/belay/message"
)

// Between peers, and in an object of its own in the archive, a block is | chain 32 | record | pages |.
const (
	headBytes = len(message.ChainID{}) + RecordBytes
	// pagesStepBytes is how much room is made at a time for a block's pages. Its head may claim any size.
	pagesStepBytes = 60 << 20
	// MaxAnswerBytes bounds an answer to a question for a page.
	MaxAnswerBytes = 1 + RecordBytes + PageBytes
)

func (f Format) EncodeBlock(p *Packed) (body io.Reader, sizeBytes int64) {
	head := slices.Concat(p.Chain[:], f.EncodeRecord(p.Record))
	return io.MultiReader(bytes.NewReader(head), bytes.NewReader(p.Pages)), int64(headBytes + len(p.Pages))
}

func (f Format) DecodeHead(from io.Reader) (Record, error) {
	var head [headBytes]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return Record{}, err
	}
	r, ok := f.decodeRecord(message.ChainID(head[:]), head[headBytes-RecordBytes:])
	if !ok || r.Kind != KindBlock {
		return Record{}, ErrDamaged
	}
	return r, nil
}

func (f Format) DecodeBlock(from io.Reader) (*Packed, error) {
	r, err := f.DecodeHead(from)
	if err != nil {
		return nil, err
	}
	return f.readPages(r, from)
}

func (f Format) DecodeAnswer(id PageID, reply []byte) (_ *Page, rest []byte) {
	if len(reply) == 0 {
		return nil, nil
	} else if reply[0] == 0 {
		return nil, reply[1:]
	}
	r, ok := f.decodeRecord(id.Chain, reply[1:min(len(reply), 1+RecordBytes)])
	if !ok || r.Kind != KindBlock || !r.Answers(id.BlockID) {
		return nil, nil
	}
	p, rest := new(Page), reply[1+RecordBytes:]
	data, _ := p.prepare(&r, id.Page)
	if copy(data, rest) < len(data) || (len(data) > 0 && !f.isSound(&r.Block, id.Page, data)) {
		return nil, nil
	}
	return p, rest[len(data):]
}

// AppendAnswer appends a page's record and bytes after a 1, or else a 0 if the index lacks it.
func (x *Index) AppendAnswer(reply []byte, id PageID) []byte {
	id.BlockID = x.Resolve(id.BlockID)
	var p Page
	if held := x.Memory.Block(id.BlockID); held != nil {
		held.copyPage(id.Page, &p)
	} else if id.WantsFinal() || !x.Disk.readPage(id, &p) {
		return append(reply, 0)
	}
	p.Offset = 0
	return append(append(append(reply, 1), x.Format.EncodeRecord(p.Record)...), p.stored(id.Page)...)
}

// ErrNotHeld says that an index, or the archive, lacks a block.
var ErrNotHeld = errors.New("it does not hold the block")
