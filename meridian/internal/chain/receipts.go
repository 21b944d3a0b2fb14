package chain

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/bitutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/meridian/internal/bulk"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

// logsPerPiece is about two milliseconds of work.
const logsPerPiece = 4096

// receipts is all that is slow to work out of a block's receipts: 38 bytes for each message that it consumes.
// encode.go writes them out from this, with no hashing.
type receipts struct {
	plan     *traffic.Plan
	contents *Contents
	// These two are the process's. plainReceipts is nil unless each log has a receipt of its own.
	plainBits     *traffic.Table[plainBits]
	plainReceipts *traffic.Table[plainReceipt]
	// These two go with the contents' Consumed.
	payloadHashes []common.Hash
	payloadBits   []bloomBits
	// bloom is the whole block's.
	bloom types.Bloom
}

// bloomBits are the three bits that an address or a topic sets in a bloom.
type bloomBits [3]uint16

func bitsOfHash(hash *common.Hash) bloomBits {
	return bloomBits{binary.BigEndian.Uint16(hash[:]), binary.BigEndian.Uint16(hash[2:]), binary.BigEndian.Uint16(hash[4:])}
}

func bitsOf(item []byte) bloomBits { return bitsOfHash(new(crypto.Keccak256Hash(item))) }

func (bits *bloomBits) addTo(bloom *types.Bloom) {
	for _, bit := range bits {
		bloom[^uint8(bit/8)] |= 1 << (bit % 8)
	}
}

var inboxBits = [2]bloomBits{bitsOf(message.Inbox[:]), bitsOf(message.ExecutingTopic[:])}

// addToBloom adds a log's address and topics to a bloom.
func (r *receipts) addToBloom(bloom *types.Bloom, index int) {
	switch kind, k := r.contents.logAt(index); kind {
	case plainKind:
		bits := r.plainBits.At(k)
		for i := range bits {
			bits[i].addTo(bloom)
		}
	case consumingKind:
		inboxBits[0].addTo(bloom)
		inboxBits[1].addTo(bloom)
		r.payloadBits[k].addTo(bloom)
	case batchKind:
		bloom.Add(traffic.BatchInbox[:])
		bloom.Add(batchPosted[:])
		bloom.Add(r.plan.Chains[r.contents.Batches[k].Chain].ID[:])
	}
}

// newReceipts returns receipts of which only the plain ones can be written out, until they are expanded.
func newReceipts(plan *traffic.Plan, c *Contents) *receipts {
	r := &receipts{plan: plan, contents: c, plainBits: plainBitsOf(plan), payloadBits: make([]bloomBits, len(c.Consumed))}
	if c.LogsPerTransaction == 1 {
		r.plainReceipts = plainReceiptsOf(plan)
	}
	if r.payloadHashes = c.PayloadHashes; r.payloadHashes == nil {
		r.payloadHashes = make([]common.Hash, len(c.Consumed))
	}
	return r
}

// expand works out a block's receipts.
func expand(ctx context.Context, plan *traffic.Plan, c *Contents) (*receipts, error) {
	r := newReceipts(plan, c)
	return r, r.expand(ctx, nil)
}

// expand takes the plain logs' bloom from ahead, unless that is nil.
func (r *receipts) expand(ctx context.Context, ahead *hashedAhead) error {
	c, done := r.contents, 0
	if ahead != nil {
		r.bloom, done = ahead.bloom, c.Logs
	}
	var mu sync.Mutex // guards r.bloom
	return bulk.Each(ctx, c.logCount()-done, logsPerPiece, func(first, end int) {
		first, end = done+first, done+end
		r.hashConsumed(c.consumedBefore(first), c.consumedBefore(end))
		var bloom types.Bloom
		for index := first; index < end; index++ {
			r.addToBloom(&bloom, index)
		}
		mu.Lock()
		defer mu.Unlock()
		bitutil.ORBytes(r.bloom[:], r.bloom[:], bloom[:])
	})
}

// hashConsumed finds the bloom's bits for some consumed messages, and their payload hashes if the contents lack those.
func (r *receipts) hashConsumed(first, end int) {
	if r.contents.PayloadHashes == nil {
		for i, m := range r.plan.AppendMessages(nil, r.contents.Consumed[first:end]) {
			r.payloadHashes[first+i] = m.PayloadHash
		}
	}
	batch := hashing.NewBatch()
	defer batch.Release()
	var sums [traffic.Lot]common.Hash
	for lot := range slices.Chunk(r.payloadHashes[first:end], len(sums)) {
		for i := range lot {
			*(*common.Hash)(batch.Reserve(common.HashLength)) = lot[i]
		}
		batch.Sum(sums[:])
		for i := range lot {
			r.payloadBits[first+i] = bitsOfHash(&sums[i])
		}
		first += len(lot)
	}
}

// record writes the block's logs as the judge sees them.
func (r *receipts) record(to *history.Block) {
	c := r.contents
	to.Logs, to.Consumed = make([]history.Tag, c.logCount()), make([]history.Consumed, len(c.Consumed))
	for index := range c.logCount() - len(c.Batches) {
		if kind, k := c.logAt(index); kind == plainKind {
			to.Logs[index] = c.Log(k).Tag()
		} else {
			to.Consumed[k] = history.Consumed{At: uint32(index), Message: r.plan.Recorded(c.Consumed[k])}
		}
	}
}
