package checkstream

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// leastMessageBytes is the length of a message whose four numbers are zero.
const leastMessageBytes = 4 + common.AddressLength + common.HashLength

// Span names the checks of one frame, or in an [Overloaded] frame of several in a row.
type Span struct {
	FirstID uint64
	// Count is from 1 to [MaxChecks], or to [MaxRefused].
	Count int
}

// ID returns the ID of the frame's check at an index.
func (s Span) ID(index int) uint64 { return s.FirstID + uint64(index) } //nolint:gosec // No index is negative.

func appendSpan(b []byte, s Span) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, s.FirstID), uint64(s.Count)) //nolint:gosec // It is positive.
}

// Span reads the body of an [Overloaded] frame.
func (r *Reader) Span() Span { return r.span(MaxRefused) }

func (r *Reader) span(most int) Span {
	s := Span{FirstID: r.number(), Count: r.count(most)}
	r.require(s.Count > 0)
	return s
}

// Header begins a [Checks] frame.
type Header struct {
	Span
	// GiveBack asks the validator not to hold a check that it is unsure of from the start, as the client would rather ask
	// another. A wait ends in any case if the validator was sure of its retry, and becomes unsure.
	GiveBack bool
}

// AppendHeader begins a [Checks] frame. [AppendCheck] must follow as often as the header says.
func AppendHeader(b []byte, h Header) []byte {
	return appendFlag(appendSpan(append(b, byte(Checks)), h.Span), h.GiveBack)
}

// Header reads the beginning of a [Checks] frame.
func (r *Reader) Header() Header { return Header{Span: r.span(MaxChecks), GiveBack: r.flag()} }

// AppendCheck adds a check to a frame.
func AppendCheck(b []byte, check *api.Check) []byte {
	b = appendChainID(append(b, byte(check.MinLevel)), &check.Executing.ChainID)
	b = binary.AppendUvarint(b, uint64(check.Executing.Timestamp))
	b = binary.AppendUvarint(b, uint64(check.Executing.Timeout))
	b = binary.AppendUvarint(b, uint64(check.WaitMS))
	b = binary.AppendUvarint(b, uint64(len(check.Messages)))
	for i := range check.Messages {
		b = appendMessage(b, &check.Messages[i])
	}
	b = binary.AppendUvarint(b, uint64(len(check.AccessList)))
	for i := range check.AccessList {
		b = append(b, check.AccessList[i][:]...)
	}
	return b
}

// Check reads the next check. It reuses the room of the lists that check has.
func (r *Reader) Check(check *api.Check) {
	check.MinLevel = api.Level(r.byte())
	r.chainID(&check.Executing.ChainID)
	check.Executing.Timestamp = hexutil.Uint64(r.number())
	check.Executing.Timeout = hexutil.Uint64(r.number())
	check.WaitMS = hexutil.Uint64(r.number())
	check.Messages = resized(check.Messages, r.count(r.MostMessages()))
	for i := range check.Messages {
		r.message(&check.Messages[i])
	}
	check.AccessList = resized(check.AccessList, r.count(r.left()/common.HashLength))
	for i := range check.AccessList {
		check.AccessList[i] = r.hash()
	}
}

func (r *Reader) hash() (hash common.Hash) {
	if taken := r.take(len(hash)); taken != nil {
		hash = common.Hash(taken)
	}
	return hash
}

// MostMessages bounds the messages in the rest of the frame, whether they are whole or in access lists.
func (r *Reader) MostMessages() int { return r.left() / leastMessageBytes }

func resized[T any](list []T, length int) []T {
	if length > cap(list) {
		list = slices.Grow(list[:0], length)
	}
	return list[:length]
}

func appendMessage(b []byte, m *message.Message) []byte {
	id := &m.Identifier
	b = appendChainID(b, &id.ChainID)
	b = binary.AppendUvarint(b, id.BlockNumber)
	b = binary.AppendUvarint(b, id.Timestamp)
	b = binary.AppendUvarint(b, uint64(id.LogIndex))
	return append(append(b, id.Origin[:]...), m.PayloadHash[:]...)
}

func (r *Reader) message(m *message.Message) {
	id := &m.Identifier
	r.chainID(&id.ChainID)
	id.BlockNumber = r.number()
	id.Timestamp = r.number()
	index := r.number()
	id.LogIndex = uint32(index) //nolint:gosec // The next line checks it.
	r.require(uint64(id.LogIndex) == index)
	copy(id.Origin[:], r.take(common.AddressLength))
	m.PayloadHash = r.hash()
}
