package logindex

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

const (
	pagesPerJob = 64
	logsPerJob  = pagesPerJob * PageEntries
	// So few logs take less time than waking a worker.
	logsWithNoJob = 4 * PageEntries
	// The checksums of logsAtOnce are made together.
	logsAtOnce = 4 * PageEntries
)

// FirstLog returns the position of a block's first log.
func (b *Block) FirstLog() message.Position {
	return message.Position{ChainID: b.Chain, BlockNumber: b.Number, Timestamp: b.Time}
}

func (f Format) Pack(b Block, logHashes []common.Hash) *Packed { return f.PackAs(true, b, logHashes) }

// PackLike packs a second reading so that it can be compared with the first, which may be nil.
func (f Format) PackLike(first *Packed, b Block, logHashes []common.Hash) *Packed {
	return f.PackAs(first == nil || first.Salted, b, logHashes)
}

func (f Format) PackAs(salted bool, b Block, logHashes []common.Hash) *Packed {
	return pack(Record{Block: b, Salted: salted}, logHashes, func(p *Packed, first int, hashes []common.Hash) {
		batch, at := hashing.NewBatch(), p.FirstLog()
		defer batch.Release()
		var checksums [logsAtOnce]common.Hash
		for some := range slices.Chunk(hashes, logsAtOnce) {
			at.LogIndex = uint32(first)
			batch.ChecksumsFrom(at, some, checksums[:])
			f.fillPages(p, first, checksums[:len(some)])
			first += len(some)
		}
	})
}

// PackChecksums is [Format.Pack] for logs whose checksums are at hand.
func (f Format) PackChecksums(b Block, checksums []common.Hash) *Packed {
	return pack(Record{Block: b, Salted: true}, checksums, f.fillPages)
}

// pack has fill write the pages of one run of logs after another, given the index of its first. It shares a large
// block among the cores, as the block cannot be checked until that is done.
func pack(r Record, logs []common.Hash, fill func(p *Packed, first int, run []common.Hash)) *Packed {
	r.Kind, r.Logs = KindBlock, uint32(len(logs))
	p := &Packed{Record: r, Pages: make([]byte, r.PagesBytes())}
	if len(logs) <= logsWithNoJob {
		fill(p, 0, logs)
		return p
	}
	var packing sync.WaitGroup
	for first := 0; first < len(logs); first += logsPerJob {
		bulk.Go(&packing, func() { fill(p, first, logs[first:min(first+logsPerJob, len(logs))]) })
	}
	packing.Wait()
	return p
}

// fillPages writes the pages of a run of logs, given the index of the first, which begins a page.
func (f *Format) fillPages(p *Packed, first int, checksums []common.Hash) {
	var inputs [PageEntries]hashing.Keyed
	number, seed := first/PageEntries, f.PageSeed(&p.Block)
	for some := range slices.Chunk(checksums, PageEntries) {
		for i := range some {
			f.fillInput(&inputs[i], &p.Record, &some[i])
		}
		hashing.SumKeyed(inputs[:len(some)])
		page, end := p.Pages[number*PageBytes:], len(some)*EntryBytes
		for i := range some {
			*(*entry)(page[i*EntryBytes:]) = entry(inputs[i][:])
		}
		binary.BigEndian.PutUint64(page[end:], Sum(seed+uint64(number), page[:end]))
		number++
	}
}
