package hashing

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

const (
	// rowCount is how many short inputs are written out before they are hashed.
	rowCount = 2 * maxWidth
	// checksumPrefix is the first byte of an access list's checksum entry.
	checksumPrefix = 0x03
	// These are offsets in a row of [rows.placed].
	blockNumberAt, timestampAt, logIndexAt = 44, 52, 60
)

// rows has the inputs of a message's three short hashes. Each kind has its own, so their padding is written only once.
type rows struct {
	// logs has an origin and a payload hash, placed a log hash and its position, and chained the sum of that and a chain.
	logs, placed, chained rowSet
	sums                  [rowCount]common.Hash
}

type rowSet struct {
	rows   [rowCount][blockBytes]byte
	inputs [rowCount]*byte
}

func (r *rows) prepare() {
	r.logs.prepare(common.AddressLength + common.HashLength)
	r.placed.prepare(2 * common.HashLength)
	r.chained.prepare(2 * common.HashLength)
}

func (s *rowSet) prepare(length int) {
	for i := range s.rows {
		s.rows[i][length], s.rows[i][blockBytes-1], s.inputs[i] = 0x01, 0x80, &s.rows[i][0]
	}
}

// sumRows hashes the first rows of a set. The sums are good until the next call.
func (b *Batch) sumRows(s *rowSet, count int) []common.Hash {
	b.sum(s.inputs[:], b.rows.sums[:], count, 1)
	return b.rows.sums[:count]
}

// LogHashes turns payload hashes into log hashes, in place.
func (b *Batch) LogHashes(origins []common.Address, hashes []common.Hash) {
	for first := 0; first < len(hashes); first += rowCount {
		some := hashes[first:min(first+rowCount, len(hashes))]
		for i := range some {
			row := &b.rows.logs.rows[i]
			CopyAddress(row[:], origins[first+i][:])
			CopyHash(row[common.AddressLength:], some[i][:])
		}
		copy(some, b.sumRows(&b.rows.logs, len(some)))
	}
}

// Checksums turns log hashes into checksums, in place. at gives each log's position.
func (b *Batch) Checksums(hashes []common.Hash, at func(i int) message.Position) {
	for first := 0; first < len(hashes); first += rowCount {
		some := hashes[first:min(first+rowCount, len(hashes))]
		for i := range some {
			position := at(first + i)
			b.rows.place(i, &position)
		}
		b.sumPlaced(some, some)
	}
}

// ChecksumsFrom writes the checksums of consecutive logs of one block, given their hashes and the first one's position.
func (b *Batch) ChecksumsFrom(at message.Position, hashes, checksums []common.Hash) {
	for i := range min(rowCount, len(hashes)) {
		b.rows.place(i, &at)
	}
	for first := 0; first < len(hashes); first += rowCount {
		some := hashes[first:min(first+rowCount, len(hashes))]
		for i := range some {
			binary.BigEndian.PutUint32(b.rows.placed.rows[i][logIndexAt:], at.LogIndex+uint32(first+i))
		}
		b.sumPlaced(some, checksums[first:])
	}
}

func (r *rows) place(row int, at *message.Position) {
	placed := &r.placed.rows[row]
	binary.BigEndian.PutUint64(placed[blockNumberAt:], at.BlockNumber)
	binary.BigEndian.PutUint64(placed[timestampAt:], at.Timestamp)
	binary.BigEndian.PutUint32(placed[logIndexAt:], at.LogIndex)
	CopyHash(r.chained.rows[row][common.HashLength:], at.ChainID[:])
}

// sumPlaced writes the checksums of the logs whose positions are in the first rows.
func (b *Batch) sumPlaced(hashes, checksums []common.Hash) {
	for i := range hashes {
		CopyHash(b.rows.placed.rows[i][:], hashes[i][:])
	}
	sums := b.sumRows(&b.rows.placed, len(hashes))
	for i := range sums {
		CopyHash(b.rows.chained.rows[i][:], sums[i][:])
	}
	copy(checksums, b.sumRows(&b.rows.chained, len(hashes)))
	for i := range hashes {
		checksums[i][0] = checksumPrefix
	}
}
