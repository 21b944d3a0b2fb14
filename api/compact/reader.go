package compact

import (
	"encoding/binary"
	"errors"
	"io"
)

// ErrMalformed is returned for bytes that no [Writer] writes.
var ErrMalformed = errors.New("a malformed frame of compact receipts")

// Head gives a frame's sizes, so that a reader can bound its memory before it reads the body.
type Head struct{ BodyBytes, ExpandedBytes int }

// ReadHead reads the next frame's head. It returns [io.EOF] only at the stream's end mark.
func ReadHead(stream io.Reader) (Head, error) {
	var raw [headBytes]byte
	if _, err := io.ReadFull(stream, raw[:]); errors.Is(err, io.EOF) {
		return Head{}, io.ErrUnexpectedEOF
	} else if err != nil {
		return Head{}, err
	}
	head := Head{int(binary.LittleEndian.Uint32(raw[:])), int(binary.LittleEndian.Uint32(raw[4:]))}
	switch {
	case head == Head{}:
		return head, io.EOF
	case head.BodyBytes == 0, head.ExpandedBytes == 0, max(head.BodyBytes, head.ExpandedBytes) > maxFrameBytes:
		return Head{}, ErrMalformed
	}
	return head, nil
}

// Expand writes a frame's receipts end to end in out, which has the head's ExpandedBytes.
// It passes each one to visit as soon as it is written, and stops if that fails.
func Expand(out, body []byte, visit func(receipt []byte) error) error {
	at := 0
	for len(body) > 0 {
		size, n := binary.Uvarint(body)
		if n <= 0 || size == 0 || size > uint64(len(out)-at) {
			return ErrMalformed
		}
		end := at + int(size)
		var ok bool
		if body, ok = expandReceipt(out, at, end, body[n:]); !ok {
			return ErrMalformed
		}
		if err := visit(out[at:end]); err != nil {
			return err
		}
		at = end
	}
	if at != len(out) {
		return ErrMalformed
	}
	return nil
}

// Most runs are short, and it is quicker to write so many bytes than to ask how many.
const shortZeros, shortBytes = 32, 64

// expandReceipt fills out from one offset to another, and returns the steps that are left. It may spoil what follows.
func expandReceipt(out []byte, at, end int, steps []byte) (rest []byte, ok bool) {
	in := 0
	for at < end {
		if len(steps)-in < 2 {
			return nil, false
		}
		kind, n := int(steps[in]), int(steps[in+1])
		in += 2
		switch {
		case kind <= shortZeros && n <= shortBytes && len(out)-at >= shortZeros+shortBytes && len(steps)-in >= shortBytes:
			room := (*[shortZeros + shortBytes]byte)(out[at : at+shortZeros+shortBytes])
			*(*[shortZeros]byte)(room[:]) = [shortZeros]byte{}
			copyShort((*[shortBytes]byte)(room[kind:]), (*[shortBytes]byte)(steps[in:in+shortBytes]))
			at, in = at+kind+n, in+n
		case kind == bloomStep:
			if end-at < bloomBytes || len(steps)-in < 2*n {
				return nil, false
			}
			putBloom((*[bloomBytes]byte)(out[at:]), steps[in:in+2*n])
			at, in = at+bloomBytes, in+2*n
		case kind == copyStep:
			if end-at < n || len(steps)-in < 4 {
				return nil, false
			}
			from := int(binary.LittleEndian.Uint32(steps[in:]))
			if from > at-n {
				return nil, false
			}
			at, in = at+copy(out[at:], out[from:from+n]), in+4
		default:
			if end-at < kind+n || len(steps)-in < n {
				return nil, false
			}
			if kind > 0 {
				clear(out[at : at+kind])
			}
			at, in = at+kind+copy(out[at+kind:], steps[in:in+n]), in+n
		}
	}
	return steps[in:], at == end
}

// copyShort copies in quarters, since the compiler would call memmove for the whole.
func copyShort(to, from *[shortBytes]byte) {
	*(*[16]byte)(to[:]) = [16]byte(from[:])
	*(*[16]byte)(to[16:]) = [16]byte(from[16:])
	*(*[16]byte)(to[32:]) = [16]byte(from[32:])
	*(*[16]byte)(to[48:]) = [16]byte(from[48:])
}

func putBloom(bloom *[bloomBytes]byte, pairs []byte) {
	*bloom = [bloomBytes]byte{}
	for k := 1; k < len(pairs); k += 2 {
		bloom[pairs[k-1]] = pairs[k]
	}
}
