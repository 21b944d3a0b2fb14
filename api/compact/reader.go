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
// It passes each one to visit, and stops if that fails.
func Expand(out, body []byte, visit func(receipt []byte) error) error {
	clear(out)
	at := 0
	for len(body) > 0 {
		size, n := binary.Uvarint(body)
		if n <= 0 || size == 0 || size > uint64(len(out)-at) {
			return ErrMalformed
		}
		end := at + int(size)
		var ok bool
		if body, ok = expandReceipt(out[:end], at, body[n:]); !ok {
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

// expandReceipt fills out from an offset, and returns the steps that are left. That part of out is all zeros.
func expandReceipt(out []byte, at int, steps []byte) (rest []byte, ok bool) {
	for at < len(out) {
		if len(steps) < 2 {
			return nil, false
		}
		kind, n := int(steps[0]), int(steps[1])
		steps = steps[2:]
		switch kind {
		case bloomStep:
			if len(out)-at < bloomBytes || len(steps) < 2*n {
				return nil, false
			}
			bloom := (*[bloomBytes]byte)(out[at:])
			for pairs := steps[:2*n]; len(pairs) >= 2; pairs = pairs[2:] {
				bloom[pairs[0]] = pairs[1]
			}
			at, steps = at+bloomBytes, steps[2*n:]
		case copyStep:
			if len(out)-at < n || len(steps) < 4 {
				return nil, false
			}
			from := int(binary.LittleEndian.Uint32(steps))
			if from > at-n {
				return nil, false
			}
			at, steps = at+copy(out[at:], out[from:from+n]), steps[4:]
		default:
			at += kind
			if len(out)-at < n || len(steps) < n {
				return nil, false
			}
			at, steps = at+copy(out[at:], steps[:n]), steps[n:]
		}
	}
	return steps, true
}
