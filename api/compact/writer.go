package compact

import (
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
)

const (
	// frameBytes of expanded receipts are a few hundred logs. They fit the processor's second cache.
	frameBytes = 128 << 10
	// openingBytes of a log are its length, its address and its event. Most logs share those with an earlier one.
	openingBytes = 59
	openingBits  = 10
)

var errTooLong = errors.New("a receipt is too long for a compact frame")

// Writer writes a block's receipts, with one call of Write for each frame.
type Writer struct {
	to    io.Writer
	frame []byte
	// expanded counts the bytes of the frame's receipts.
	expanded int
	// openings has the frame's distinct openings of logs. slots finds one by its hash, and has its index plus one.
	// An opening that loses its slot is only written out again.
	openings []opening
	slots    [1 << openingBits]uint16
}

type opening struct {
	bytes  [openingBytes]byte
	offset uint32
}

// NewWriter begins a stream. Close ends it.
func NewWriter(to io.Writer) *Writer { return &Writer{to: to, frame: make([]byte, headBytes)} }

// Add adds the block's next receipt, encoded as its trie holds it.
func (w *Writer) Add(receipt []byte) error {
	if len(receipt) > MaxReceiptBytes {
		return errTooLong
	}
	w.frame = w.appendReceipt(binary.AppendUvarint(w.frame, uint64(len(receipt))), receipt)
	w.expanded += len(receipt)
	if w.expanded < frameBytes {
		return nil
	}
	return w.Flush()
}

// Flush writes the receipts that have been added.
func (w *Writer) Flush() error {
	if w.expanded == 0 {
		return nil
	}
	binary.LittleEndian.PutUint32(w.frame, uint32(len(w.frame)-headBytes))
	binary.LittleEndian.PutUint32(w.frame[4:], uint32(w.expanded))
	_, err := w.to.Write(w.frame)
	*w = Writer{to: w.to, frame: w.frame[:headBytes], openings: w.openings[:0]}
	return err
}

// Close writes the last frame, and the end mark.
func (w *Writer) Close() error {
	if err := w.Flush(); err != nil {
		return err
	}
	_, err := w.to.Write(make([]byte, headBytes))
	return err
}

// appendReceipt guesses where the bloom and the logs are. Each step is true to the bytes that it covers,
// so a wrong guess costs only room.
func (w *Writer) appendReceipt(out, receipt []byte) []byte {
	at := bloomOffset(receipt)
	if len(receipt)-at < bloomBytes {
		return appendRuns(out, receipt)
	}
	out = appendBloom(appendRuns(out, receipt[:at]), (*[bloomBytes]byte)(receipt[at:]))
	at += bloomBytes
	for log, end := bounds(receipt, at); end-log >= openingBytes; _, log = bounds(receipt, log) {
		if log < at {
			continue
		}
		if offset, seen := w.findOpening((*[openingBytes]byte)(receipt[log:]), w.expanded+log); seen {
			out = append(appendRuns(out, receipt[at:log]), copyStep, openingBytes)
			out, at = binary.LittleEndian.AppendUint32(out, offset), log+openingBytes
		}
	}
	return appendRuns(out, receipt[at:])
}

// findOpening returns where the frame has had some bytes before an offset. If it has not, it notes them.
func (w *Writer) findOpening(bytes *[openingBytes]byte, offset int) (earlier uint32, seen bool) {
	const golden = 0x9e3779b97f4a7c15
	word := func(at int) uint64 { return binary.LittleEndian.Uint64(bytes[at:]) }
	slot := &w.slots[((word(0)*golden+word(16))*golden+word(32))*golden>>(64-openingBits)]
	if *slot == 0 {
		w.openings = append(w.openings, opening{*bytes, uint32(offset)})
		*slot = uint16(len(w.openings))
		return 0, false
	}
	known := &w.openings[*slot-1]
	if known.bytes == *bytes {
		return known.offset, int(known.offset)+openingBytes <= offset
	}
	*known = opening{*bytes, uint32(offset)}
	return 0, false
}

// bloomOffset passes over the start of: type? ++ rlp([status, gas, bloom, logs, ...]).
func bloomOffset(receipt []byte) int {
	at := 0
	if len(receipt) > 0 && receipt[0] < 0x80 {
		at++
	}
	at, _ = bounds(receipt, at)
	_, at = bounds(receipt, at)
	_, at = bounds(receipt, at)
	at, _ = bounds(receipt, at)
	return at
}

// bounds returns where the contents of the RLP item at an offset begin and end, within data. It checks nothing.
func bounds(data []byte, at int) (from, to int) {
	const maxShort = 55
	if at >= len(data) {
		return len(data), len(data)
	} else if data[at] < 0x80 {
		return at, at + 1
	}
	from, size := at+1, uint64(data[at]&0x3f)
	if size > maxShort {
		from, size = min(len(data), from+int(size-maxShort)), 0
		for _, digit := range data[at+1 : from] {
			size = size<<8 | uint64(digit)
		}
	}
	return from, from + int(min(size, uint64(len(data)-from)))
}

func appendBloom(out []byte, bloom *[bloomBytes]byte) []byte {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	// This gathers the top bit of each byte of a word in the word's top byte.
	const gather = 0x0002040810204081
	start := len(out)
	out = slices.Grow(out, 2+2*bloomBytes)
	pairs, count := (*[2 * bloomBytes]byte)(out[start+2:start+2+2*bloomBytes]), 0
	for first := 0; first < bloomBytes; first += 64 {
		var used uint64 // a bit for each of 64 bytes that is not zero
		for at := 0; at < 64; at += 8 {
			word := binary.LittleEndian.Uint64(bloom[first+at:])
			used = used>>8 | (((word&lowBits+lowBits)|word)&^lowBits)*gather&(0xff<<56)
		}
		for ; used != 0; used &= used - 1 {
			place := byte(first + bits.TrailingZeros64(used))
			pairs[2*count], pairs[2*count+1] = place, bloom[place]
			count++
		}
	}
	if 2*count >= bloomBytes {
		return appendRuns(out, bloom[:])
	}
	return append(out, bloomStep, byte(count))[:start+2+2*count]
}

// appendRuns writes data as runs of zeros, each with the bytes that follow it.
func appendRuns(out, data []byte) []byte {
	for len(data) > 0 {
		zeros := leadingZeros(data[:min(len(data), maxZeros)])
		data = data[zeros:]
		n := beforeZeros(data[:min(len(data), maxRun)])
		out, data = append(append(out, byte(zeros), byte(n)), data[:n]...), data[n:]
	}
	return out
}

func leadingZeros(data []byte) int {
	rest := data
	for ; len(rest) >= 8; rest = rest[8:] {
		if word := binary.LittleEndian.Uint64(rest); word != 0 {
			return len(data) - len(rest) + bits.TrailingZeros64(word)/8
		}
	}
	for len(rest) > 0 && rest[0] == 0 {
		rest = rest[1:]
	}
	return len(data) - len(rest)
}

// beforeZeros counts the bytes before the first run of zeros. It may miss a run of under seven.
func beforeZeros(data []byte) int {
	before := uint64(1 << 63)
	for rest := data; len(rest) >= 8; rest = rest[8:] {
		word := binary.LittleEndian.Uint64(rest)
		if uint32(word) == 0 {
			return len(data) - len(rest) - bits.LeadingZeros64(before)/8
		} else if word>>32 == 0 {
			return len(data) - len(rest) + 8 - bits.LeadingZeros64(word)/8
		}
		before = word
	}
	return len(data)
}
