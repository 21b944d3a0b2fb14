// Package checkstream is the format of the check stream, which carries belay_check's questions and answers in binary.
// It does no I/O. Package client speaks it by default, and docs/using/check-stream.md describes it for other clients.
//
// The stream is a WebSocket with the subprotocol [Protocol]. Each binary message is one frame, and begins with its [Kind]:
//
//	client:     01 | first ID | count | give back | check...      validator:  81 | result...
//	            02  (ping)                                                    82 | ready  (pong)
//	                                                                          83 | first ID | count  (overloaded)
//
// Numbers are varints, as in Protocol Buffers. A connection's checks are numbered from 0, in the order that they are sent.
package checkstream

import (
	"encoding/binary"
	"errors"

	"github.com/meridian-network/belay/message"
)

// Protocol is the WebSocket subprotocol. Its number is the version of the format.
const Protocol = "belay.checks.1"

// The most that one frame may have.
const (
	MaxFrameBytes = 2 << 20
	MaxChecks     = 1000
	// MaxRefused is the checks that an [Overloaded] frame may name.
	MaxRefused = 16_000
)

// Kind is a frame's first byte.
type Kind byte

// A client sends the first two kinds, and a validator the others.
const (
	Checks     Kind = 0x01
	Ping       Kind = 0x02
	Results    Kind = 0x81
	Pong       Kind = 0x82
	Overloaded Kind = 0x83
)

// ErrBadFrame means that a frame breaks the format. Whoever receives one closes the connection.
var ErrBadFrame = errors.New("the frame breaks the format of " + Protocol)

// Reader reads one frame, field by field. After the first mistake it gives zeros, and [Reader.End] fails.
type Reader struct {
	frame []byte
	// at is how much has been read.
	at     int
	failed bool
	// lastID is the ID of the result before.
	lastID uint64
}

// Open begins to read a frame.
func Open(frame []byte) (Reader, Kind) {
	r := Reader{frame: frame}
	kind := Kind(r.byte())
	return r, kind
}

// More reports whether anything is left to read.
func (r *Reader) More() bool { return r.left() > 0 }

func (r *Reader) left() int { return len(r.frame) - r.at }

// End returns [ErrBadFrame] unless the whole frame has been read, and was sound. Trust nothing that was read until then.
func (r *Reader) End() error {
	if r.failed || r.More() {
		return ErrBadFrame
	}
	return nil
}

func (r *Reader) require(sound bool) {
	if !sound {
		r.at, r.failed = len(r.frame), true
	}
}

func (r *Reader) take(n int) []byte {
	if r.require(n <= r.left()); r.failed {
		return nil
	}
	r.at += n
	return r.frame[r.at-n : r.at]
}

func (r *Reader) byte() byte {
	if r.require(r.More()); r.failed {
		return 0
	}
	r.at++
	return r.frame[r.at-1]
}

func (r *Reader) flag() bool {
	b := r.byte()
	r.require(b <= 1)
	return b == 1
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func (r *Reader) number() uint64 {
	n, length := binary.Uvarint(r.frame[r.at:])
	if r.require(length > 0); r.failed {
		return 0
	}
	r.at += length
	return n
}

// count reads a number that may be no higher than most.
func (r *Reader) count(most int) int {
	n := r.number()
	if r.require(n <= uint64(most)); r.failed { //nolint:gosec // No limit is negative.
		return 0
	}
	return int(n) //nolint:gosec // It is at most an int.
}

func (r *Reader) signed() int64 {
	n, length := binary.Varint(r.frame[r.at:])
	r.require(length > 0)
	r.take(max(length, 0))
	return n
}

func (r *Reader) text() []byte { return r.take(r.count(r.left())) }

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func (r *Reader) chainID(id *message.ChainID) {
	digits := r.take(r.count(len(id)))
	*id = message.ChainID{}
	for k, digit := range digits { // They are too few for a call of copy to pay.
		id[len(id)-len(digits)+k] = digit
	}
}

// appendChainID writes the ID's length and bytes, without its leading zeros.
func appendChainID(b []byte, id *message.ChainID) []byte {
	digits := id[:]
	for len(digits) >= 8 && binary.BigEndian.Uint64(digits) == 0 {
		digits = digits[8:]
	}
	for len(digits) > 0 && digits[0] == 0 {
		digits = digits[1:]
	}
	return append(binary.AppendUvarint(b, uint64(len(digits))), digits...)
}
