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

// expandReceipt fills out from one offset to another, and returns the steps that are left. It may spoil what follows.
func expandReceipt(out []byte, at, end int, steps []byte) (rest []byte, ok bool) {
	for at < end {
		if len(steps) < 2 {
			return nil, false
		}
		kind, n := int(steps[0]), int(steps[1])
		steps = steps[2:]
		switch kind {
		case bloomStep:
			if end-at < bloomBytes || len(steps) < 2*n {
				return nil, false
			}
			bloom := (*[bloomBytes]byte)(out[at:])
			*bloom = [bloomBytes]byte{}
			for pairs := steps[:2*n]; len(pairs) >= 2; pairs = pairs[2:] {
				bloom[pairs[0]] = pairs[1]
			}
			at, steps = at+bloomBytes, steps[2*n:]
		case copyStep:
			if end-at < n || len(steps) < 4 {
				return nil, false
			}
			from := int(binary.LittleEndian.Uint32(steps))
			if from > at-n {
				return nil, false
			}
			put(out[at:], out[from:], n)
			at, steps = at+n, steps[4:]
		default:
			if end-at < kind+n || len(steps) < n {
				return nil, false
			}
			putZeros(out[at:], kind)
			put(out[at+kind:], steps, n)
			at, steps = at+kind+n, steps[n:]
		}
	}
	return steps, true
}

// Most runs are short, and it is quicker to write shortBytes than to ask how many.
const shortBytes = 64

// put copies n bytes, and may spoil those that follow them.
func put(to, from []byte, n int) {
	if n > shortBytes || min(len(to), len(from)) < shortBytes {
		copy(to, from[:n])
		return
	}
	t, f := (*[shortBytes]byte)(to), (*[shortBytes]byte)(from)
	*(*[16]byte)(t[:]) = [16]byte(f[:]) // The compiler would call memmove for more.
	*(*[16]byte)(t[16:]) = [16]byte(f[16:])
	*(*[16]byte)(t[32:]) = [16]byte(f[32:])
	*(*[16]byte)(t[48:]) = [16]byte(f[48:])
}

// putZeros is [put] for zeros.
func putZeros(to []byte, n int) {
	if n > shortBytes || len(to) < shortBytes {
		clear(to[:n])
	} else {
		*(*[shortBytes]byte)(to) = [shortBytes]byte{}
	}
}
