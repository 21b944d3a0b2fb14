package chain

import (
	"context"
	"encoding/binary"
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

// receipts is all that is slow to work out of a block's receipts: 26 bytes for a log that takes 1,100 in JSON.
// encode.go writes them out from this, with no hashing.
type receipts struct {
	plan     *traffic.Plan
	contents *Contents
	// plain is by log index.
	plain []plainLog
	// These two go with the contents' Consumed.
	payloadHashes []common.Hash
	payloadBits   []bloomBits
	// bloom is the whole block's.
	bloom types.Bloom
}

type plainLog struct {
	users traffic.Users
	bits  [len(traffic.Users{})]bloomBits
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

// These are the bits of each address that emits logs, and of its event.
var (
	inboxBits    = [2]bloomBits{bitsOf(message.Inbox[:]), bitsOf(message.ExecutingTopic[:])}
	contractBits = func() (all [traffic.Contracts][2]bloomBits) {
		for i := range all {
			contract := traffic.ContractOf(uint64(i))
			all[i] = [2]bloomBits{bitsOf(contract.Address[:]), bitsOf(contract.Event[:])}
		}
		return all
	}()
)

// busyUserBits has the bits of the busiest users, who are in four topics of five.
var busyUserBits = sync.OnceValue(func() []bloomBits {
	const busyUsers = 1 << 16
	all, batch := make([]bloomBits, 0, busyUsers), hashing.NewBatch()
	defer batch.Release()
	var sums [traffic.Lot]common.Hash
	for len(all) < busyUsers {
		for i := range sums {
			traffic.PutUser((*common.Hash)(batch.Reserve(common.HashLength)), uint32(len(all)+i))
		}
		batch.Sum(sums[:])
		for i := range sums {
			all = append(all, bitsOfHash(&sums[i]))
		}
	}
	return all
})

// addToBloom adds a log's address and topics to a bloom.
func (r *receipts) addToBloom(bloom *types.Bloom, index int) {
	switch kind, k := r.contents.logAt(index); kind {
	case plainKind:
		emitter := &contractBits[r.contents.Log(k).Content%traffic.Contracts]
		emitter[0].addTo(bloom)
		emitter[1].addTo(bloom)
		r.plain[k].bits[0].addTo(bloom)
		r.plain[k].bits[1].addTo(bloom)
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

// expand works out a block's receipts.
func expand(ctx context.Context, plan *traffic.Plan, c *Contents) (*receipts, error) {
	return expandFrom(ctx, plan, new(Draft), c, nil)
}

// expandFrom takes the plain logs from begun, if that has any. It fills in the logs of record too, unless that is nil.
func expandFrom(
	ctx context.Context, plan *traffic.Plan, begun *Draft, c *Contents, record *history.Block,
) (*receipts, error) {
	r := &receipts{plan: plan, contents: c, payloadBits: make([]bloomBits, len(c.Consumed))}
	r.payloadHashes = c.PayloadHashes
	if r.payloadHashes == nil {
		r.payloadHashes = make([]common.Hash, len(c.Consumed))
	}
	if record != nil {
		record.Logs, record.Consumed = make([]history.Tag, c.logCount()), make([]history.Consumed, len(c.Consumed))
	}
	done := 0
	if begun.receipts != nil {
		r.plain, r.bloom, done = begun.receipts.plain, begun.receipts.bloom, copy(record.Logs, begun.Record.Logs)
	} else {
		r.plain = make([]plainLog, c.Logs)
	}
	var mu sync.Mutex // guards r.bloom
	return r, bulk.Each(ctx, c.logCount()-done, logsPerPiece, func(first, end int) {
		first, end = done+first, done+end
		e := &expander{receipts: r, record: record, batch: hashing.NewBatch()}
		defer e.batch.Release()
		for ; first < end; first += traffic.Lot {
			e.hashPayloads(first, min(first+traffic.Lot, end))
			e.hashTopics(first, min(first+traffic.Lot, end))
		}
		mu.Lock()
		defer mu.Unlock()
		bitutil.ORBytes(r.bloom[:], r.bloom[:], e.pieceBloom[:])
	})
}

// expander works out a piece of a block on one goroutine, a lot of logs at a time.
type expander struct {
	*receipts
	record     *history.Block
	pieceBloom types.Bloom
	batch      *hashing.Batch
	sums       [traffic.Lot * len(traffic.Users{})]common.Hash
}

// hashPayloads hashes each plain log, and each consumed one whose hash the contents lack.
func (e *expander) hashPayloads(first, end int) {
	c := e.contents
	end = min(end, c.logCount()-len(c.Batches))
	add := func() *traffic.Payload { return (*traffic.Payload)(e.batch.Reserve(len(traffic.Payload{}))) }
	for index := first; index < end; index++ {
		if kind, k := c.logAt(index); kind == plainKind {
			content := c.Log(k).Content
			e.plain[k].users = e.plan.UsersOf(content)
			add().Set(content, e.plain[k].users)
		} else if c.PayloadHashes == nil {
			e.plan.Expand(c.Consumed[k].Content, add())
		}
	}
	e.batch.Sum(e.sums[:])
	for index, sums := first, e.sums[:]; index < end; index++ {
		var payloadHash common.Hash
		kind, k := c.logAt(index)
		if kind == plainKind || c.PayloadHashes == nil {
			payloadHash, sums = sums[0], sums[1:]
		} else {
			payloadHash = c.PayloadHashes[k]
		}
		if kind == consumingKind {
			e.payloadHashes[k] = payloadHash
		}
		if e.record != nil {
			e.recordLog(index, payloadHash)
		}
	}
}

func (e *expander) recordLog(index int, payloadHash common.Hash) {
	kind, k := e.contents.logAt(index)
	if kind == plainKind {
		e.record.Logs[index] = history.TagOf(traffic.ContractOf(e.contents.Log(k).Content).Address, payloadHash)
		return
	}
	source := e.contents.Consumed[k]
	m := message.Message{Identifier: e.plan.Identifier(source), PayloadHash: payloadHash}
	e.record.Consumed[k] = history.Consumed{At: uint32(index), Message: history.MessageOf(source.Chain, m)}
}

// hashTopics finds the bloom's bits for the topics that differ from log to log.
func (e *expander) hashTopics(first, end int) {
	var bits [len(e.sums)]*bloomBits
	count, busy := 0, busyUserBits()
	add := func(to *bloomBits) *common.Hash {
		bits[count] = to
		count++
		return (*common.Hash)(e.batch.Reserve(common.HashLength))
	}
	for index := first; index < end; index++ {
		switch kind, k := e.contents.logAt(index); kind {
		case plainKind:
			for i, user := range e.plain[k].users {
				if int(user) < len(busy) {
					e.plain[k].bits[i] = busy[user]
				} else {
					traffic.PutUser(add(&e.plain[k].bits[i]), user)
				}
			}
		case consumingKind:
			*add(&e.payloadBits[k]) = e.payloadHashes[k]
		case batchKind: // They are few, so addToBloom hashes them.
		}
	}
	e.batch.Sum(e.sums[:])
	for i, to := range bits[:count] {
		*to = bitsOfHash(&e.sums[i])
	}
	for index := first; index < end; index++ {
		e.addToBloom(&e.pieceBloom, index)
	}
}
