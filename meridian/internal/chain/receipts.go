package chain

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/bitutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

const (
	// logsPerBuilder is how many logs are worth another goroutine.
	logsPerBuilder = 1024
	// receiptOverhead is room for all of a receipt but its logs.
	receiptOverhead = types.BloomByteLength + 32
)

var batchPosted = crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))

// receipts is a block's receipts in their consensus encoding. No [types.Log] is ever
// made: at 77,000 to a block, the collector would stall the serving of heads.
type receipts struct {
	encoded [][]byte
	bloom   types.Bloom
}

// rawJSON returns the result of debug_getRawReceipts.
func (r *receipts) rawJSON() []byte {
	size := len("[]")
	for _, receipt := range r.encoded {
		size += len(`"0x",`) + hex.EncodedLen(len(receipt))
	}
	out := append(make([]byte, 0, size), '[')
	for i, receipt := range r.encoded {
		if i > 0 {
			out = append(out, ',')
		}
		out = append(hex.AppendEncode(append(out, `"0x`...), receipt), '"')
	}
	return append(out, ']')
}

// expand makes a block's receipts. It fills in the logs of record too, unless that is nil.
func expand(ctx context.Context, plan *traffic.Plan, c *Contents, record *history.Block) (*receipts, error) {
	count := c.transactionCount()
	r := &receipts{encoded: make([][]byte, count)}
	if record != nil {
		record.Logs, record.Consumed = make([]history.Tag, c.logCount()), make([]history.Consumed, len(c.Consumed))
	}
	writers := make([]receiptWriter, min(builders, 1+c.logCount()/logsPerBuilder))
	var group sync.WaitGroup
	for i := range writers {
		w := &writers[i]
		*w = receiptWriter{plan: plan, contents: c, record: record, out: rlp.NewEncoderBuffer(nil), keccak: crypto.NewKeccakState(), bits: map[string]bloomBits{}}
		// They take turns, as consuming logs come last in a block and cost more.
		group.Go(func() {
			for transaction := i; transaction < count && ctx.Err() == nil; transaction += len(writers) {
				r.encoded[transaction] = w.receipt(transaction)
			}
		})
	}
	group.Wait()
	for i := range writers {
		bitutil.ORBytes(r.bloom[:], r.bloom[:], writers[i].blockBloom[:])
	}
	return r, ctx.Err()
}

// receiptWriter encodes receipts on one goroutine.
type receiptWriter struct {
	plan     *traffic.Plan
	contents *Contents
	record   *history.Block

	out               rlp.EncoderBuffer
	bloom, blockBloom types.Bloom
	// bits remembers the addresses and events. There are few, and each costs a hash.
	bits map[string]bloomBits
	// These are scratch space, here so that no log allocates.
	keccak  crypto.KeccakState
	origin  common.Address
	payload traffic.Payload
	hashed  bloomBits
	logs    []byte
}

// bloomBits is the start of an item's hash, which names its three bits in a bloom.
type bloomBits [6]byte

func (w *receiptWriter) receipt(transaction int) []byte {
	// The bloom stands before the logs that fill it, so they are encoded first.
	w.bloom = types.Bloom{}
	logs := w.out.List()
	for i, end := w.contents.firstLog(transaction), w.contents.firstLog(transaction+1); i < end; i++ {
		w.log(i)
	}
	w.out.ListEnd(logs)
	w.logs = w.out.AppendToBytes(w.logs[:0])
	w.out.Reset(nil)

	receipt := w.out.List()
	w.out.WriteUint64(types.ReceiptStatusSuccessful)
	w.out.WriteUint64(w.contents.gasBefore(transaction + 1))
	w.out.WriteBytes(w.bloom[:])
	_, _ = w.out.Write(w.logs) // It only appends.
	w.out.ListEnd(receipt)
	encoded := w.out.AppendToBytes(append(make([]byte, 0, len(w.logs)+receiptOverhead), types.DynamicFeeTxType))
	w.out.Reset(nil)
	return encoded
}

func (w *receiptWriter) log(index int) {
	c := w.contents
	consumed := index - c.Logs + c.leading()
	switch {
	case index < c.leading():
		w.executing(index, 0)
	case index < c.Logs:
		w.plain(index)
	case consumed < len(c.Consumed):
		w.executing(index, consumed)
	default:
		w.batch(c.Batches[consumed-len(c.Consumed)])
	}
}

func (w *receiptWriter) plain(index int) {
	const topicBytes = traffic.Topics * common.HashLength
	w.origin = w.plan.Expand(w.contents.Log(index).Content, &w.payload)
	if w.record != nil {
		w.record.Logs[index] = history.TagOf(w.origin, message.PayloadHash(nil, w.payload[:]))
	}
	w.write(w.payload[:topicBytes], w.payload[topicBytes:])
}

func (w *receiptWriter) executing(index, consumed int) {
	source := w.contents.Consumed[consumed]
	m := w.plan.Message(source)
	if w.record != nil {
		w.record.Consumed[consumed] = history.Consumed{At: uint32(index), Message: history.MessageOf(source.Chain, m)}
	}
	topics, data := m.Event()
	w.origin = message.Inbox
	w.write(append(append(w.payload[:0], topics[0][:]...), topics[1][:]...), data)
}

func (w *receiptWriter) batch(b traffic.Batch) {
	word := func(n uint64) []byte { return uint256.NewInt(n).PaddedBytes(common.HashLength) }
	const hashesOffset = 3 * common.HashLength
	data := bytes.Join([][]byte{word(b.FirstNumber), b.ParentHash[:], word(hashesOffset), word(uint64(len(b.BlockHashes)))}, nil)
	for _, hash := range b.BlockHashes {
		data = append(data, hash[:]...)
	}
	w.origin = traffic.BatchInbox
	w.write(append(append(w.payload[:0], batchPosted[:]...), w.plan.Chains[b.Chain].ID[:]...), data)
}

// write encodes a log from w.origin. Its topics are given end to end.
func (w *receiptWriter) write(topics, data []byte) {
	log := w.out.List()
	w.out.WriteBytes(w.origin[:])
	w.bloomCommon(w.origin[:])
	list := w.out.List()
	for at := 0; at < len(topics); at += common.HashLength {
		topic := topics[at : at+common.HashLength]
		w.out.WriteBytes(topic)
		if at == 0 {
			w.bloomCommon(topic)
		} else {
			w.set(w.bitsOf(topic))
		}
	}
	w.out.ListEnd(list)
	w.out.WriteBytes(data)
	w.out.ListEnd(log)
}

// bloomCommon adds to the blooms an item that many logs share.
func (w *receiptWriter) bloomCommon(item []byte) {
	bits, ok := w.bits[string(item)]
	if !ok {
		bits = w.bitsOf(item)
		w.bits[string(item)] = bits
	}
	w.set(bits)
}

func (w *receiptWriter) bitsOf(item []byte) bloomBits {
	w.keccak.Reset()
	_, _ = w.keccak.Write(item) // A hash cannot fail.
	_, _ = w.keccak.Read(w.hashed[:])
	return w.hashed
}

func (w *receiptWriter) set(bits bloomBits) {
	for i := 0; i < len(bits); i += 2 {
		bit := binary.BigEndian.Uint16(bits[i:]) % types.BloomBitLength
		at, mask := types.BloomByteLength-1-bit/8, byte(1)<<(bit%8)
		w.bloom[at] |= mask
		w.blockBloom[at] |= mask
	}
}
