package logindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/hashing"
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
	sumBytes    = 8
	recordBytes = 93 + sumBytes
	pageEntries = 32
	pageBytes   = pageEntries*entryBytes + sumBytes

	pagesPerJob = 64
)

const (
	kindBlock byte = 1
	kindFinal byte = 2 // says that the hash is final at the number, and has no pages
	// kindSalted is only ever encoded. It stands for kindBlock with salted set.
	kindSalted byte = 3
)

var errDamaged = errors.New("block is damaged, or was made under another key")

type record struct {
	Block
	kind   byte
	logs   uint32
	offset int64 // of the pages in the segment's file; zero elsewhere
	// salted is false for a block that an earlier version fingerprinted. That may be the only copy, so it is still read.
	salted bool
}

// covers reports whether the block has a log at the position.
func (r *record) covers(at message.Position) bool {
	return at.Timestamp == r.Time && at.LogIndex < r.logs
}

// pagesBytes returns the size of all the block's pages.
func (r *record) pagesBytes() int64 {
	logs := int64(r.logs)
	return logs*entryBytes + (logs+pageEntries-1)/pageEntries*sumBytes
}

// packed is a record with its pages. It is immutable.
type packed struct {
	record
	pages []byte
	// corrects is set if the block takes the place of a wrong reading of it.
	corrects bool
}

func (p *packed) asCorrection() *packed { return &packed{p.record, p.pages, true} }

func (p *packed) equal(other *packed) bool {
	return p.Block == other.Block && p.salted == other.salted && bytes.Equal(p.pages, other.pages)
}

func finalMark(id blockID) *packed {
	return &packed{record: record{kind: kindFinal, Block: Block{Chain: id.chain, Number: id.number, Hash: id.hash}}}
}

func (p *packed) entry(logIndex uint32) entry { return *p.placeOf(logIndex) }

// placeOf returns where a log's entry is, without touching it.
func (p *packed) placeOf(logIndex uint32) *entry {
	return (*entry)(p.pages[int(logIndex/pageEntries)*pageBytes+int(logIndex%pageEntries)*entryBytes:])
}

func entryIn(page []byte, logIndex uint32) entry {
	return entry(page[logIndex%pageEntries*entryBytes:])
}

// format encodes and decodes under one key.
type format struct {
	// name tells apart the files of different keys and versions.
	name string
	// salt seeds the sums. They guard against accidents and may give it away.
	salt   uint64
	secret [16]byte // keys the fingerprints
}

func newFormat(key [32]byte) format {
	derived := sha256.Sum256(append(key[:], formatName...))
	return format{
		name:   hex.EncodeToString(derived[:8]),
		salt:   binary.BigEndian.Uint64(derived[8:]),
		secret: [16]byte(derived[16:]),
	}
}

func sum(seed uint64, data []byte) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(seed)
	_, _ = d.Write(data)
	return d.Sum64()
}

// intact reports whether data ends with the sum of the rest.
func intact(seed uint64, data []byte) bool {
	end := len(data) - sumBytes
	return binary.BigEndian.Uint64(data[end:]) == sum(seed, data[:end])
}

func (f format) recordSeed(chain message.ChainID) uint64 { return sum(f.salt, chain[:]) }

// pageSeed is the seed of a block's first page. Each next page adds one.
func (f format) pageSeed(b *Block) uint64 { return sum(f.recordSeed(b.Chain)^b.Number, b.Hash[:]) }

func (f format) pack(b Block, logHashes []common.Hash) *packed { return f.packAs(true, b, logHashes) }

// packLike packs a second reading so that it can be compared with the first, which may be nil.
func (f format) packLike(first *packed, b Block, logHashes []common.Hash) *packed {
	return f.packAs(first == nil || first.salted, b, logHashes)
}

// packAs shares a large block among the cores: its fingerprints take tens of
// milliseconds, and the block cannot be checked until they are done.
func (f format) packAs(salted bool, b Block, logHashes []common.Hash) *packed {
	p := &packed{record: record{Block: b, kind: kindBlock, logs: uint32(len(logHashes)), salted: salted}}
	p.pages = make([]byte, p.pagesBytes())
	pages := (len(logHashes) + pageEntries - 1) / pageEntries
	var packing sync.WaitGroup
	for first := 0; first < pages; first += pagesPerJob {
		bulk.Go(&packing, func() {
			for page := first; page < min(first+pagesPerJob, pages); page++ {
				f.fillPage(p, page, logHashes)
			}
		})
	}
	packing.Wait()
	return p
}

func (f format) fillPage(p *packed, number int, logHashes []common.Hash) {
	page := p.pages[number*pageBytes:][:0]
	at := message.Position{ChainID: p.Chain, BlockNumber: p.Number, Timestamp: p.Time}
	var room [pageEntries]common.Hash
	checksums := room[:copy(room[:], logHashes[number*pageEntries:])]
	batch := hashing.NewBatch()
	defer batch.Release()
	batch.Checksums(checksums, func(i int) message.Position {
		at.LogIndex = uint32(number*pageEntries + i)
		return at
	})
	var inputs [pageEntries]hashing.Keyed
	for i := range checksums {
		f.fillInput(&inputs[i], &p.record, &checksums[i])
	}
	hashing.SumKeyed(inputs[:len(checksums)])
	for i := range checksums {
		page = append(page, inputs[i][:entryBytes]...)
	}
	binary.BigEndian.PutUint64(page[len(page):][:sumBytes], sum(f.pageSeed(&p.Block)+uint64(number), page))
}

func (f format) encodeRecord(r record) []byte {
	if r.salted {
		r.kind = kindSalted
	}
	data := append(make([]byte, 0, recordBytes), r.kind)
	data = binary.BigEndian.AppendUint64(data, r.Number)
	data = append(data, r.Hash[:]...)
	data = append(data, r.Parent[:]...)
	data = binary.BigEndian.AppendUint64(data, r.Time)
	data = binary.BigEndian.AppendUint32(data, r.logs)
	data = binary.BigEndian.AppendUint64(data, uint64(r.offset))
	return binary.BigEndian.AppendUint64(data, sum(f.recordSeed(r.Chain), data))
}

func (f format) decodeRecord(chain message.ChainID, data []byte) (record, bool) {
	if len(data) != recordBytes || !intact(f.recordSeed(chain), data) {
		return record{}, false
	}
	r := record{
		kind: data[0],
		Block: Block{
			Chain:  chain,
			Number: binary.BigEndian.Uint64(data[1:]),
			Hash:   common.Hash(data[9:]),
			Parent: common.Hash(data[41:]),
			Time:   binary.BigEndian.Uint64(data[73:]),
		},
		logs:   binary.BigEndian.Uint32(data[81:]),
		offset: int64(binary.BigEndian.Uint64(data[85:])),
	}
	if r.kind == kindSalted {
		r.kind, r.salted = kindBlock, true
	}
	return r, (r.kind == kindBlock || r.kind == kindFinal) && r.offset >= 0
}

// readPages reads and verifies all the pages of a record.
func (f format) readPages(r record, from io.Reader) (*packed, error) {
	r.offset = 0
	p := &packed{record: r, pages: make([]byte, r.pagesBytes())}
	if _, err := io.ReadFull(from, p.pages); err != nil {
		return nil, err
	}
	seed := f.pageSeed(&r.Block)
	for page := range slices.Chunk(p.pages, pageBytes) {
		if !intact(seed, page) {
			return nil, errDamaged
		}
		seed++
	}
	return p, nil
}
