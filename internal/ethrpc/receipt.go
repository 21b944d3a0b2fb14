package ethrpc

import (
	"context"
	"fmt"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

const (
	// MaxReceiptLogs is the most logs that [Chain.Receipt] gives at once.
	MaxReceiptLogs = 100
	cachedReceipts = 256
)

// Receipt is some of one transaction's logs.
type Receipt struct {
	// Count is how many the transaction has.
	Count uint64
	Logs  []ReceiptLog
}

// ReceiptLog is a log, as the message that it sends or consumes.
type ReceiptLog struct {
	// Index is its place in the block.
	Index uint32
	// Message is zero if the log is Malformed.
	Message             message.Message
	Consumes, Malformed bool
}

type receiptKey struct {
	blockKey
	transaction int
	skip        uint64
}

// Receipt returns the logs of a block's transaction, less the first skip. It reads all the block's
// receipts, since only all of them can be verified against the header. The caller must not change the result.
func (c *Chain) Receipt(ctx context.Context, header Header, transaction int, skip uint64) (Receipt, error) {
	key := receiptKey{c.keyOf(header.Hash), transaction, skip}
	receipt, known := c.limits.receipts.Get(key)
	if known {
		return receipt, nil
	}
	parts, err := fromReceipts(ctx, c, header, c.limits.maxBlockLogs, func() *receiptPart { return &receiptPart{wanted: key} })
	if err != nil {
		return Receipt{}, err
	}
	position, before := message.Position{ChainID: key.chain, BlockNumber: header.Number, Timestamp: header.Time}, 0
	for _, part := range parts {
		for _, log := range part.Logs {
			if log.Index += uint32(before); !log.Consumes {
				position.LogIndex = log.Index
				log.Message.Identifier.Position = position
			}
			receipt.Logs = append(receipt.Logs, log)
		}
		receipt.Count += part.Count
		before += len(part.emitters)
	}
	c.limits.receipts.Add(key, receipt)
	return receipt, nil
}

// Emitter returns the hash of the transaction that emitted a block's log.
func (c *Chain) Emitter(ctx context.Context, header Header, log uint32) (common.Hash, error) {
	hashes, err := c.Transactions(ctx, header.Hash)
	if err != nil {
		return common.Hash{}, err
	}
	parts, err := fromReceipts(ctx, c, header, c.limits.maxBlockLogs, func() *receiptPart { return &receiptPart{wanted: receiptKey{transaction: -1}} })
	if err != nil {
		return common.Hash{}, err
	}
	var emitters []int32
	for _, part := range parts {
		emitters = append(emitters, part.emitters...)
	}
	if int(log) >= len(emitters) || int(emitters[log]) >= len(hashes) {
		return common.Hash{}, fmt.Errorf("%w: no transaction of %v has log %d", ErrNotFound, header.Block(), log)
	}
	return hashes[emitters[log]], nil
}

// receiptPart picks one transaction's logs from a run, and counts their places from the run's start.
type receiptPart struct {
	wanted receiptKey
	Receipt
	// emitters has the transaction of each log of the run.
	emitters []int32
}

func (p *receiptPart) add(log *rawLog) {
	p.emitters = append(p.emitters, int32(log.transaction))
	if log.transaction != p.wanted.transaction {
		return
	}
	if p.Count++; p.Count <= p.wanted.skip || len(p.Logs) == MaxReceiptLogs {
		return
	}
	picked := ReceiptLog{Index: uint32(len(p.emitters) - 1)}
	switch m, consumes, err := message.ParseEvent(log.address, log.topics, log.data); {
	case err != nil:
		picked.Consumes, picked.Malformed = true, true
	case consumes:
		picked.Consumes, picked.Message = true, m
	default:
		picked.Message.Identifier.Origin, picked.Message.PayloadHash = log.address, message.PayloadHash(log.topics, log.data)
	}
	p.Logs = append(p.Logs, picked)
}

func (p *receiptPart) finish() (bytes int64) {
	return 4*int64(cap(p.emitters)) + int64(cap(p.Logs))*int64(unsafe.Sizeof(ReceiptLog{}))
}
