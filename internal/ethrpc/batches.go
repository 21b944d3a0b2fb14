package ethrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/message"
)

var batchPosted = crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))

// Batch is a BatchPosted log: a run of one chain's blocks, posted on settlement.
type Batch struct {
	ChainID message.ChainID
	// First is the number of Hashes[0], and Parent the hash of the block before it.
	First  uint64
	Parent common.Hash
	Hashes []common.Hash
}

// Batches returns the batches that the inbox emitted in a settlement block, in
// order. A log that cannot be decoded is not a batch.
func (c *Chain) Batches(ctx context.Context, header Header, inbox common.Address) ([]Batch, error) {
	parts, err := fromReceipts(ctx, c, header, math.MaxInt64, func() *batchesPart { return &batchesPart{inbox: inbox} })
	var batches []Batch
	for _, part := range parts {
		batches = append(batches, part.batches...)
	}
	return batches, err
}

type batchesPart struct {
	inbox   common.Address
	batches []Batch
}

func (p *batchesPart) add(log *rawLog) {
	if log.address != p.inbox {
		return
	}
	if batch, ok := parseBatch(log.topics, log.data); ok {
		p.batches = append(p.batches, batch)
	}
}

func (p *batchesPart) finish() (bytes int64) {
	for _, batch := range p.batches {
		bytes += int64(unsafe.Sizeof(batch)) + int64(len(batch.Hashes))*common.HashLength
	}
	return bytes
}

// parseBatch decodes the event, whose data is these 32-byte words:
//
//	firstNumber | parentHash | 0x60 | count | count hashes
func parseBatch(topics []common.Hash, data []byte) (Batch, bool) {
	const word, fixedBytes = 32, 4 * 32
	if len(topics) != 2 || topics[0] != batchPosted || len(data) < fixedBytes || len(data)%word != 0 {
		return Batch{}, false
	}
	first, firstFits := wordAsUint64(data)
	offset, offsetFits := wordAsUint64(data[2*word:])
	count, countFits := wordAsUint64(data[3*word:])
	if !firstFits || !offsetFits || !countFits || offset != 3*word || count != uint64(len(data)-fixedBytes)/word {
		return Batch{}, false
	}
	batch := Batch{message.ChainID(topics[1]), first, common.Hash(data[word:]), make([]common.Hash, count)}
	for i := range batch.Hashes {
		batch.Hashes[i] = common.Hash(data[fixedBytes+i*word:])
	}
	return batch, true
}

func wordAsUint64(word []byte) (n uint64, fits bool) {
	var zeros [24]byte
	return binary.BigEndian.Uint64(word[24:]), bytes.HasPrefix(word, zeros[:])
}
