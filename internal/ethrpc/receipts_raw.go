package ethrpc

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
)

const (
	readAheadBytes   = 256 << 10
	maxEnvelopeBytes = 64 << 10
)

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readAheadBytes) }}

func readRawReceipts(reply io.Reader, to *slicer) (envelope []byte, err error) {
	reader := readers.Get().(*bufio.Reader)
	defer readers.Put(reader)
	defer reader.Reset(nil)
	reader.Reset(reply)
	to.inHex = true
	envelope, err = scanStrings(reader, to)
	return append([]byte{}, envelope...), err
}

// scanStrings passes on the strings of a reply's first array, and returns the
// reply without them, for a real JSON parser. It need not be strict, since
// whatever it gets wrong will fail to match the receipt root.
func scanStrings(reply *bufio.Reader, to *slicer) (envelope []byte, err error) {
	opening, err := reply.ReadSlice('[')
	envelope = append(envelope, opening...)
	if errors.Is(err, io.EOF) {
		return envelope, nil // an error, or null
	}
	for err == nil {
		var next byte
		if next, err = reply.ReadByte(); err != nil {
			break
		}
		switch next {
		case ',':
		case ' ', '\t', '\r', '\n': // A node may pour these out, so all that have come go at once.
			come, _ := reply.Peek(reply.Buffered())
			_, err = reply.Discard(len(come) - len(bytes.TrimLeft(come, " \t\r\n")))
		case '"':
			err = scanString(reply, to)
		case ']':
			closing, err := io.ReadAll(io.LimitReader(reply, maxEnvelopeBytes))
			if err == nil && len(closing) == maxEnvelopeBytes {
				err = fmt.Errorf("%w: too much follows the receipts", ErrBadReply)
			}
			return append(append(envelope, ']'), closing...), err
		default:
			err = fmt.Errorf("%w: %q among the receipts", ErrBadReply, next)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
		err = fmt.Errorf("%w: no whole array of receipts", ErrBadReply)
	}
	return nil, err
}

func scanString(reply *bufio.Reader, to *slicer) error {
	for {
		text, err := reply.ReadSlice('"')
		if err == nil {
			return cmp.Or(to.write(text[:len(text)-1]), to.endReceipt())
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		if err := to.write(text); err != nil {
			return err
		}
	}
}
