package chain

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

// Receipts are written straight into the buffer that is hashed or sent. go-ethereum's types take many times
// as long (journal/quick-simulator.md), so they only check this code: see rebuild.go.

// The first bytes of an empty string and an empty list in RLP.
const (
	rlpString = 0x80
	rlpList   = 0xc0
)

const (
	consumingTopics, consumingDataBytes = 2, 5 * common.HashLength
	batchTopics                         = 2
	// sendBytes is how much JSON is written before it is sent, so that the kernel copies it from the cache.
	sendBytes = 256 << 10
)

var (
	batchPosted = crypto.Keccak256Hash([]byte("BatchPosted(uint256,uint64,bytes32,bytes32[])"))

	plainLogBytes     = headed(logFieldBytes(traffic.Topics, traffic.DataBytes))
	consumingLogBytes = headed(logFieldBytes(consumingTopics, consumingDataBytes))
)

// headed returns the size of a list, or of a string of several bytes, with its header.
func headed(size int) int {
	if size < 56 {
		return 1 + size
	}
	return 1 + (bits.Len(uint(size))+7)/8 + size
}

func appendHeader(out []byte, empty byte, size int) []byte {
	if size < 56 {
		return append(out, empty+byte(size))
	}
	digits := headed(size) - size - 1
	out = append(out, empty+55+byte(digits))
	for digits--; digits >= 0; digits-- {
		out = append(out, byte(size>>(8*digits)))
	}
	return out
}

func logFieldBytes(topics, dataBytes int) int {
	return headed(common.AddressLength) + headed(topics*headed(common.HashLength)) + headed(dataBytes)
}

// appendLog encodes a log whose payload begins with some topics.
func appendLog(out []byte, origin *common.Address, topics int, payload []byte) []byte {
	data := payload[topics*common.HashLength:]
	out = appendHeader(out, rlpList, logFieldBytes(topics, len(data)))
	out = append(append(out, rlpString+common.AddressLength), origin[:]...)
	out = appendHeader(out, rlpList, topics*headed(common.HashLength))
	for i := range topics {
		out = append(append(out, rlpString+common.HashLength), payload[i*common.HashLength:][:common.HashLength]...)
	}
	return append(appendHeader(out, rlpString, len(data)), data...)
}

func (r *receipts) appendLogAt(out []byte, index int) []byte {
	var payload traffic.Payload
	switch kind, k := r.contents.logAt(index); kind {
	case plainKind:
		origin := r.plan.Expand(r.contents.Log(k), &payload)
		return appendLog(out, &origin, traffic.Topics, payload[:])
	case consumingKind:
		id := r.plan.Identifier(r.contents.Consumed[k])
		word := func(i int) *common.Hash { return (*common.Hash)(payload[i*common.HashLength:]) }
		*word(0), *word(1) = message.ExecutingTopic, r.payloadHashes[k]
		copy(word(2)[common.HashLength-common.AddressLength:], id.Origin[:])
		for i, number := range [...]uint64{id.BlockNumber, uint64(id.LogIndex), id.Timestamp} {
			binary.BigEndian.PutUint64(word(3 + i)[common.HashLength-8:], number)
		}
		*word(6) = common.Hash(id.ChainID)
		return appendLog(out, &message.Inbox, consumingTopics, payload[:consumingTopics*common.HashLength+consumingDataBytes])
	default:
		return appendLog(out, &traffic.BatchInbox, batchTopics, batchPayload(r.plan, r.contents.Batches[k]))
	}
}

// batchPayload returns the topics and the data of a BatchPosted.
func batchPayload(plan *traffic.Plan, b traffic.Batch) []byte {
	word := func(n uint64) []byte { return uint256.NewInt(n).PaddedBytes(common.HashLength) }
	const hashesOffset = 3 * common.HashLength
	payload := bytes.Join([][]byte{
		batchPosted[:], plan.Chains[b.Chain].ID[:],
		word(b.FirstNumber), b.ParentHash[:], word(hashesOffset), word(uint64(len(b.BlockHashes))),
	}, nil)
	for _, hash := range b.BlockHashes {
		payload = append(payload, hash[:]...)
	}
	return payload
}

// layout is where a transaction's logs are in its block, and the sizes that its receipt's headers give.
type layout struct {
	firstLog, endLog     int
	gas                  uint64
	logBytes, fieldBytes int
}

func (l *layout) size() int { return 1 + headed(l.fieldBytes) }

func (r *receipts) layout(transaction int) layout {
	c := r.contents
	l := layout{firstLog: c.firstLog(transaction), endLog: c.firstLog(transaction + 1), gas: c.gasBefore(transaction + 1)}
	for index := l.firstLog; index < l.endLog; index++ {
		switch kind, _ := c.logAt(index); kind {
		case plainKind:
			l.logBytes += plainLogBytes
		case consumingKind:
			l.logBytes += consumingLogBytes
		case batchKind:
			l.logBytes += len(r.appendLogAt(nil, index))
		}
	}
	l.fieldBytes = 1 + rlp.IntSize(l.gas) + headed(types.BloomByteLength) + headed(l.logBytes)
	return l
}

// appendReceipt appends a receipt in its consensus encoding.
func (r *receipts) appendReceipt(out []byte, l layout) []byte {
	out = appendHeader(append(slices.Grow(out, l.size()), types.DynamicFeeTxType), rlpList, l.fieldBytes)
	out = rlp.AppendUint64(append(out, byte(types.ReceiptStatusSuccessful)), l.gas)
	out = append(appendHeader(out, rlpString, types.BloomByteLength), make([]byte, types.BloomByteLength)...)
	bloom := (*types.Bloom)(out[len(out)-types.BloomByteLength:]) // It stays there, as out has room for the logs.
	out = appendHeader(out, rlpList, l.logBytes)
	for index := l.firstLog; index < l.endLog; index++ {
		r.addToBloom(bloom, index)
		out = r.appendLogAt(out, index)
	}
	return out
}

func (r *receipts) trieItems() trieItems {
	count := r.contents.transactionCount()
	perPiece := logsPerPiece * count / max(1, r.contents.logCount())
	items := trieItems{count: count, perPiece: perPiece, encode: func(i int, room func(int) []byte) {
		l := r.layout(i)
		r.appendReceipt(room(l.size()), l)
	}}
	if r.plainReceipts != nil {
		items.quick = r.hashPlainLeaves
	}
	return items
}

// sendBuffers hold a *[]byte each.
var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// jsonBytes is about the size of what writeJSON writes.
func (r *receipts) jsonBytes() int { return r.contents.logCount() << 10 }

// writeJSON writes the result of debug_getRawReceipts.
func (r *receipts) writeJSON(w io.Writer) error {
	var receipt []byte
	return writeHexList(w, r.contents.transactionCount(), func(i int) []byte {
		receipt = r.appendTransaction(receipt[:0], i)
		return receipt
	})
}

// writeHexList writes a list of byte strings in JSON.
func writeHexList(w io.Writer, count int, item func(i int) []byte) error {
	buffer := sendBuffers.Get().(*[]byte)
	defer sendBuffers.Put(buffer)
	out := append((*buffer)[:0], '[')
	for i := range count {
		if len(out) >= sendBytes {
			if _, err := w.Write(out); err != nil {
				return err
			}
			out = out[:0]
		}
		if i > 0 {
			out = append(out, ',')
		}
		out = append(appendHex(append(out, `"0x`...), item(i)), '"')
	}
	*buffer = append(out, ']')
	_, err := w.Write(*buffer)
	return err
}
