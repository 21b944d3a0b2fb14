package transfers

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// Contents is what the record knows of a block's transactions.
type Contents struct {
	Link
	// Hashes has the transactions' hashes, end to end.
	Hashes []byte
	// Outline is nil if nobody has read the block's receipts.
	Outline *Outline `rlp:"nil"`
}

// Link places a block in its chain.
type Link struct {
	Parent common.Hash
	Time   uint64
}

// Outline says what each of a block's transactions sent and consumed.
type Outline struct {
	// Logs has a uvarint for each log. Its low two bits are the log's kind. The others say how many places its
	// transaction lies beyond that of the log before.
	Logs []byte
	// Payloads is by log, and Sources has the position that each consuming log names. Only a small block has them.
	Payloads []ethrpc.Payload
	Sources  []message.Position
	// emitting is one more than the place of the last log's transaction. It is not stored.
	emitting int
}

const (
	consumes, malformed = 1, 2
	kindBits            = 2
	// messageBytes is about what a payload and a position take in memory.
	messageBytes = 108
)

func outlineOf(logs *ethrpc.Logs) *Outline {
	o := &Outline{Logs: make([]byte, 0, len(logs.Emitters)), Payloads: logs.Payloads}
	rest, before := logs.Consumed, uint32(0)
	for index, emitter := range logs.Emitters {
		entry := uint64(emitter-before) << kindBits
		if len(rest) > 0 && int(rest[0].LogIndex) == index {
			if entry |= consumes; rest[0].Malformed {
				entry |= malformed
			}
			if o.Payloads != nil {
				o.Sources = append(o.Sources, rest[0].Position)
			}
			rest = rest[1:]
		}
		o.Logs, before = binary.AppendUvarint(o.Logs, entry), emitter
	}
	o.emitting = int(before) + 1
	return o
}

// transactions returns the least number that the block has, or 0 if that is not known.
func (o *Outline) transactions() int {
	if o == nil {
		return 0
	}
	return o.emitting
}

func (o *Outline) bytes() int {
	if o == nil {
		return 0
	}
	return len(o.Logs) + len(o.Payloads)*messageBytes
}

// logs yields each log, after its transaction's place. own is the position of the block's first log.
func (o *Outline) logs(own message.Position) iter.Seq2[int, ethrpc.ReceiptLog] {
	return func(yield func(int, ethrpc.ReceiptLog) bool) {
		rest, sources, place := o.Logs, o.Sources, 0
		for entry, n := binary.Uvarint(rest); n > 0; entry, n = binary.Uvarint(rest) {
			rest, place = rest[n:], place+int(entry>>kindBits)
			log := ethrpc.ReceiptLog{Index: own.LogIndex, Consumes: entry&consumes != 0, Malformed: entry&malformed != 0}
			at := own
			if log.Consumes && len(sources) > 0 {
				at, sources = sources[0], sources[1:]
			}
			if int(log.Index) < len(o.Payloads) && !log.Malformed {
				payload := o.Payloads[log.Index]
				log.Message.Identifier = message.Identifier{Origin: payload.Origin, Position: at}
				log.Message.PayloadHash = payload.Hash
			}
			if own.LogIndex++; !yield(place, log) {
				return
			}
		}
	}
}

// newContents keeps the hashes, and does not copy them. A large block's take megabytes.
func newContents(header ethrpc.Header, hashes []common.Hash, outline *Outline) *Contents {
	endToEnd := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(hashes))), len(hashes)*common.HashLength)
	return &Contents{Link{header.Parent, header.Time}, endToEnd, outline}
}

// Count returns the number of the block's transactions.
func (c *Contents) Count() int { return len(c.Hashes) / common.HashLength }

// Transactions returns the hashes of the block's transactions, which the caller must not change.
func (c *Contents) Transactions() []common.Hash {
	if c.Count() == 0 {
		return nil
	}
	return unsafe.Slice((*common.Hash)(c.Hashes), c.Count())
}

// Receipt is [ethrpc.Chain.Receipt] for the block with a number. If the result is not whole, its logs lack their
// messages, or it has no logs at all.
func (c *Contents) Receipt(chain message.ChainID, number uint64, place int, skip uint64) (r ethrpc.Receipt, whole bool) {
	if c.Outline == nil {
		return r, false
	}
	for emitter, log := range c.Outline.logs(message.Position{ChainID: chain, BlockNumber: number, Timestamp: c.Time}) {
		if emitter != place {
			continue
		}
		if r.Count++; r.Count > skip && len(r.Logs) < ethrpc.MaxReceiptLogs {
			r.Logs = append(r.Logs, log)
		}
	}
	return r, r.Count == 0 || len(c.Outline.Payloads) > 0
}

// Emitter returns the hash of the transaction that emitted a log.
func (c *Contents) Emitter(index uint32) (hash common.Hash, known bool) {
	if c.Outline == nil {
		return hash, false
	}
	for place, log := range c.Outline.logs(message.Position{}) {
		if log.Index == index && place < c.Count() {
			return c.Transactions()[place], true
		}
	}
	return hash, false
}
