package chain

import (
	"bytes"
	"context"
	"encoding/hex"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/bitutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

var batchPosted = crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))

// receipts is a block's receipts in their consensus encoding, with what the judge needs of the logs.
// No [types.Log] is ever made: at 77,000 to a block, the collector would stall the serving of heads.
type receipts struct {
	encoded  [][]byte
	blooms   []types.Bloom
	tags     []history.Tag
	consumed []history.Consumed
}

// Len implements [types.DerivableList].
func (r *receipts) Len() int { return len(r.encoded) }

// EncodeIndex implements [types.DerivableList].
func (r *receipts) EncodeIndex(i int, w *bytes.Buffer) { w.Write(r.encoded[i]) }

func (r *receipts) bloom() (all types.Bloom) {
	for i := range r.blooms {
		bitutil.ORBytes(all[:], all[:], r.blooms[i][:])
	}
	return all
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

func expand(ctx context.Context, plan *traffic.Plan, c *Contents) (*receipts, error) {
	count := c.transactionCount()
	r := &receipts{
		encoded: make([][]byte, count), blooms: make([]types.Bloom, count),
		tags: make([]history.Tag, c.logCount()), consumed: make([]history.Consumed, len(c.Consumed)),
	}
	var group errgroup.Group
	group.SetLimit(builders)
	for i := range count {
		group.Go(func() error {
			if ctx.Err() == nil {
				w := receiptWriter{plan: plan, contents: c, receipts: r, bloom: &r.blooms[i], bloomed: map[string]bool{}}
				r.encoded[i] = w.receipt(i)
			}
			return ctx.Err()
		})
	}
	return r, group.Wait()
}

// receiptWriter encodes one receipt.
type receiptWriter struct {
	plan     *traffic.Plan
	contents *Contents
	receipts *receipts

	out   rlp.EncoderBuffer
	bloom *types.Bloom
	// bloomed holds the addresses and events already in the bloom. There are few, and each costs a hash.
	bloomed map[string]bool
	// These are scratch space, here so that no log allocates.
	origin  common.Address
	payload traffic.Payload
	hashed  [6]byte
}

func (w *receiptWriter) receipt(transaction int) []byte {
	w.out = rlp.NewEncoderBuffer(nil)
	receipt := w.out.List()
	w.out.WriteUint64(types.ReceiptStatusSuccessful)
	w.out.WriteUint64(w.contents.gasBefore(transaction + 1))
	w.out.WriteBytes(w.bloom[:])
	logs := w.out.List()
	for i, end := w.contents.firstLog(transaction), w.contents.firstLog(transaction+1); i < end; i++ {
		w.log(i)
	}
	w.out.ListEnd(logs)
	w.out.ListEnd(receipt)
	encoded := w.out.AppendToBytes([]byte{types.DynamicFeeTxType})
	_ = w.out.Flush() // It has no writer to fail, and only gives its memory back.

	// The bloom stands before the logs that fill it, so it went in empty.
	const bloomPrefix = "\xb9\x01\x00"
	empty := append([]byte(bloomPrefix), make([]byte, types.BloomByteLength)...)
	copy(encoded[bytes.Index(encoded, empty)+len(bloomPrefix):], w.bloom[:])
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
	w.receipts.tags[index] = history.TagOf(w.origin, message.PayloadHash(nil, w.payload[:]))
	w.write(w.payload[:topicBytes], w.payload[topicBytes:])
}

func (w *receiptWriter) executing(index, consumed int) {
	source := w.contents.Consumed[consumed]
	m := w.plan.Message(source)
	w.receipts.consumed[consumed] = history.Consumed{At: uint32(index), Message: history.MessageOf(source.Chain, m)}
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
	w.bloomOnce(w.origin[:])
	list := w.out.List()
	for at := 0; at < len(topics); at += common.HashLength {
		topic := topics[at : at+common.HashLength]
		w.out.WriteBytes(topic)
		if at == 0 {
			w.bloomOnce(topic)
		} else {
			w.bloom.AddWithBuffer(topic, &w.hashed)
		}
	}
	w.out.ListEnd(list)
	w.out.WriteBytes(data)
	w.out.ListEnd(log)
}

func (w *receiptWriter) bloomOnce(item []byte) {
	if !w.bloomed[string(item)] {
		w.bloomed[string(item)] = true
		w.bloom.AddWithBuffer(item, &w.hashed)
	}
}
