package logindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// A block is a record and its pages, alike in memory, on disk and between peers.
// Integers are big-endian.
//
//	record  | kind 1 | number 8 | hash 32 | parent 32 | time 8 | logs 4 | offset 8 | sum 8 |
//	page    | entry | entry | ... 32 of them, or fewer in the last page ...        | sum 8 |
//
// A page has its own sum so that a lookup reads little however large the block.
// A sum is seeded with the key and with where its bytes belong, so sound bytes
// in the wrong place, as a crash can leave them, are damage too.
const (
	SumBytes    = 8
	RecordBytes = 93 + SumBytes
	PageEntries = 32
	PageBytes   = PageEntries*EntryBytes + SumBytes
)

const (
	KindBlock byte = 1
	kindFinal byte = 2 // says that the hash is final at the number, and has no pages
	// kindSalted is only ever encoded. It stands for kindBlock with salted set.
	kindSalted byte = 3
)

var ErrDamaged = errors.New("block is damaged, or was made under another key")

type Record struct {
	Block
	Kind   byte
	Logs   uint32
	Offset int64 // of the pages in the segment's file; zero elsewhere
	// Salted is false for a block that an earlier version fingerprinted. That may be the only copy, so it is still read.
	Salted bool
}

// covers reports whether the block has a log at the position.
func (r *Record) covers(at message.Position) bool {
	return at.Timestamp == r.Time && at.LogIndex < r.Logs
}

// PagesBytes returns the size of all the block's pages.
func (r *Record) PagesBytes() int64 {
	logs := int64(r.Logs)
	return logs*EntryBytes + (logs+PageEntries-1)/PageEntries*SumBytes
}

// Packed is a record with its pages. It is immutable.
type Packed struct {
	Record
	Pages []byte
	// Corrects is set if the block takes the place of a wrong reading of it.
	Corrects bool
	// summed is nil until its [Format.BlockSum] is asked for.
	summed atomic.Pointer[seededSum]
}

type seededSum struct{ seed, sum uint64 }

func (p *Packed) AsCorrection() *Packed {
	return &Packed{Record: p.Record, Pages: p.Pages, Corrects: true}
}

func (p *Packed) equal(other *Packed) bool {
	return p.Block == other.Block && p.Salted == other.Salted && bytes.Equal(p.Pages, other.Pages)
}

func FinalMark(id BlockID) *Packed {
	return &Packed{Record: Record{Kind: kindFinal, Block: Block{Chain: id.Chain, Number: id.Number, Hash: id.Hash}}}
}

func (p *Packed) entry(logIndex uint32) entry { return *p.placeOf(logIndex) }

// placeOf returns where a log's entry is, without touching it.
func (p *Packed) placeOf(logIndex uint32) *entry { return (*entry)(p.Pages[entryOffset(logIndex):]) }

// entryOffset returns where a log's entry is among its block's pages.
func entryOffset(logIndex uint32) int64 {
	return int64(logIndex/PageEntries)*PageBytes + int64(logIndex%PageEntries)*EntryBytes
}

func entryIn(page []byte, logIndex uint32) entry {
	return entry(page[logIndex%PageEntries*EntryBytes:])
}

// Format encodes and decodes under one key.
type Format struct {
	// Name tells apart the files of different keys and versions.
	Name string
	// salt seeds the sums. They guard against accidents and may give it away.
	salt   uint64
	secret [16]byte // keys the fingerprints
}

func NewFormat(key [32]byte) Format {
	derived := sha256.Sum256(append(key[:], formatName...))
	return Format{
		Name:   hex.EncodeToString(derived[:8]),
		salt:   binary.BigEndian.Uint64(derived[8:]),
		secret: [16]byte(derived[16:]),
	}
}

func Sum(seed uint64, data []byte) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(seed)
	_, _ = d.Write(data)
	return d.Sum64()
}

// intact reports whether data ends with the sum of the rest.
func intact(seed uint64, data []byte) bool {
	end := len(data) - SumBytes
	return binary.BigEndian.Uint64(data[end:]) == Sum(seed, data[:end])
}

func (f Format) RecordSeed(chain message.ChainID) uint64 { return Sum(f.salt, chain[:]) }

// PageSeed is the seed of a block's first page. Each next page adds one.
func (f Format) PageSeed(b *Block) uint64 { return Sum(f.RecordSeed(b.Chain)^b.Number, b.Hash[:]) }

func (f Format) EncodeRecord(r Record) []byte {
	if r.Salted {
		r.Kind = kindSalted
	}
	data := append(make([]byte, 0, RecordBytes), r.Kind)
	data = binary.BigEndian.AppendUint64(data, r.Number)
	data = append(data, r.Hash[:]...)
	data = append(data, r.Parent[:]...)
	data = binary.BigEndian.AppendUint64(data, r.Time)
	data = binary.BigEndian.AppendUint32(data, r.Logs)
	data = binary.BigEndian.AppendUint64(data, uint64(r.Offset))
	return binary.BigEndian.AppendUint64(data, Sum(f.RecordSeed(r.Chain), data))
}

func (f Format) decodeRecord(chain message.ChainID, data []byte) (Record, bool) {
	if len(data) != RecordBytes || !intact(f.RecordSeed(chain), data) {
		return Record{}, false
	}
	r := Record{
		Kind: data[0],
		Block: Block{
			Chain:  chain,
			Number: binary.BigEndian.Uint64(data[1:]),
			Hash:   common.Hash(data[9:]),
			Parent: common.Hash(data[41:]),
			Time:   binary.BigEndian.Uint64(data[73:]),
		},
		Logs:   binary.BigEndian.Uint32(data[81:]),
		Offset: int64(binary.BigEndian.Uint64(data[85:])),
	}
	if r.Kind == kindSalted {
		r.Kind, r.Salted = KindBlock, true
	}
	return r, (r.Kind == KindBlock || r.Kind == kindFinal) && r.Offset >= 0
}

// ReadPages reads all the pages of a record, and verifies none.
func ReadPages(r Record, from io.Reader) ([]byte, error) {
	pages := make([]byte, min(r.PagesBytes(), pagesStepBytes))
	for read := 0; ; {
		if _, err := io.ReadFull(from, pages[read:]); err != nil {
			return nil, err
		}
		if read = len(pages); int64(read) == r.PagesBytes() {
			return pages, nil
		}
		pages = append(pages, make([]byte, min(r.PagesBytes()-int64(read), pagesStepBytes))...)
	}
}

// readPages reads and verifies all the pages of a record.
func (f Format) readPages(r Record, from io.Reader) (*Packed, error) {
	r.Offset = 0
	pages, err := ReadPages(r, from)
	if err != nil {
		return nil, err
	}
	p := &Packed{Record: r, Pages: pages}
	seed := f.PageSeed(&r.Block)
	for page := range slices.Chunk(p.Pages, PageBytes) {
		if !intact(seed, page) {
			return nil, ErrDamaged
		}
		seed++
	}
	return p, nil
}

// BlockSum is never zero. It reads the pages only once, as each forged check may ask for it. A bit that flips in them
// later is found by its page's sum, and one in the record changes the seed.
func (f Format) BlockSum(p *Packed) uint64 {
	seed, summed := Sum(f.PageSeed(&p.Block), binary.BigEndian.AppendUint64(nil, p.Time)), p.summed.Load()
	if summed == nil || summed.seed != seed {
		summed = &seededSum{seed, max(1, Sum(seed, p.Pages))}
		p.summed.Store(summed)
	}
	return summed.sum
}
