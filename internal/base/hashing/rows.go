package hashing

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

const (
	// rowCount is how many short inputs are written out before they are hashed.
	rowCount = 32
	// checksumPrefix is the first byte of an access list's checksum entry.
	checksumPrefix = 0x03
)

// LogHashes turns payload hashes into log hashes, in place.
func (b *Batch) LogHashes(origins []common.Address, hashes []common.Hash) {
	for some := range slices.Chunk(hashes, rowCount) {
		for i := range some {
			row := b.rows[i][:]
			*(*[16]byte)(row), *(*[4]byte)(row[16:]) = [16]byte(origins[i][:]), [4]byte(origins[i][16:])
			putHash(row[common.AddressLength:], &some[i])
		}
		b.sumRows(common.AddressLength+common.HashLength, some)
		origins = origins[len(some):]
	}
}

// Checksums turns log hashes into checksums, in place. at gives each log's position.
func (b *Batch) Checksums(hashes []common.Hash, at func(i int) message.Position) {
	var chains [rowCount]common.Hash
	for first := 0; first < len(hashes); first += rowCount {
		some := hashes[first:min(first+rowCount, len(hashes))]
		for i := range some {
			row, p := b.rows[i][:], at(first+i)
			putHash(row, &some[i])
			packed := row[common.HashLength:]
			*(*[12]byte)(packed) = [12]byte{}
			binary.BigEndian.PutUint64(packed[12:], p.BlockNumber)
			binary.BigEndian.PutUint64(packed[20:], p.Timestamp)
			binary.BigEndian.PutUint32(packed[28:], p.LogIndex)
			chains[i] = common.Hash(p.ChainID)
		}
		b.sumRows(2*common.HashLength, some)
		for i := range some {
			putHash(b.rows[i][:], &some[i])
			putHash(b.rows[i][common.HashLength:], &chains[i])
		}
		b.sumRows(2*common.HashLength, some)
		for i := range some {
			some[i][0] = checksumPrefix
		}
	}
}

// sumRows hashes the start of one row for each sum. The length is from 52 to 64 bytes.
func (b *Batch) sumRows(length int, sums []common.Hash) {
	for i := range sums {
		*(*[16]byte)(b.rows[i][length:]), b.rows[i][blockBytes-1] = [16]byte{0x01}, 0x80
	}
	for first := 0; first < len(sums); first += b.lanes {
		for lane := range b.lanes {
			b.inputs[lane] = &b.rows[first+lane][0]
		}
		b.sum(&b.inputs, &b.sums, 1)
		copy(sums[first:], b.sums[:b.lanes])
	}
}
