package ethrpc

import (
	"bufio"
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

func (c *conn) rawReceipts(params string, to *slicer) error {
	var envelope []byte
	err := c.exchange(c.compose("debug_getRawReceipts", params), maxReceiptsBytes, func(body io.Reader) (err error) {
		reader := readers.Get().(*bufio.Reader)
		defer readers.Put(reader)
		defer reader.Reset(nil)
		reader.Reset(body)
		envelope, err = scanStrings(reader, to)
		return err
	})
	if err != nil {
		return err
	}
	return c.decode(envelope, new([0]string))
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
		case ',', ' ', '\t', '\r', '\n':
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
			to.write(text[:len(text)-1])
			return to.endReceipt()
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		to.write(text)
	}
}
