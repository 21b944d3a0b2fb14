package ethrpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/internal/base/bulk"
)

const (
	// sliceBytes of hex are a few hundred logs, and about half a millisecond of work.
	sliceBytes = 128 << 10
	// minReceiptHex is the length of a bloom, which every receipt has. It bounds the number of receipts.
	minReceiptHex = 2 * 256
)

var sliceBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// slicer cuts a stream of receipts in hex into slices, and digests each as bulk
// work. It blocks the stream while no worker is free.
type slicer struct {
	// newPart is called for each slice in order, on the stream's goroutine.
	newPart func() part
	// slices ends with the one being filled.
	slices   []*slice
	receipts int
	working  sync.WaitGroup
}

// slice is a run of whole receipts.
type slice struct {
	hex  *bytes.Buffer
	ends []int // of each receipt in hex
	// first and last say whether it holds the block's first or last receipt.
	first, last bool

	leaves []leaf
	err    error
}

func newSlicer(newPart func() part) *slicer {
	s := &slicer{newPart: newPart}
	s.open()
	return s
}

func (s *slicer) filling() *slice { return s.slices[len(s.slices)-1] }

func (s *slicer) open() {
	buffer := sliceBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	s.slices = append(s.slices, &slice{hex: buffer, first: len(s.slices) == 0})
}

// write adds to the current receipt. A full slice is sent off only now, when it is known not to be the last.
func (s *slicer) write(hex []byte) {
	if s.filling().wholeBytes() >= sliceBytes {
		s.dispatch()
		s.open()
	}
	s.filling().hex.Write(hex)
}

func (s *slicer) endReceipt() error {
	current := s.filling()
	if n := current.hex.Len() - current.wholeBytes(); n < minReceiptHex || n%2 != 0 {
		return fmt.Errorf("%w: a receipt of %d digits", ErrBadReply, n)
	}
	current.ends = append(current.ends, current.hex.Len())
	s.receipts++
	return nil
}

func (s *slicer) dispatch() {
	current, into := s.filling(), s.newPart()
	bulk.Go(&s.working, func() {
		current.err = current.digest(into)
		if current.hex.Cap() <= maxKeptBytes {
			sliceBuffers.Put(current.hex)
		}
		current.hex = nil
	})
}

// finish waits for the work, and returns each receipt's leaf.
func (s *slicer) finish() ([]leaf, error) {
	s.filling().last = true
	s.dispatch()
	s.working.Wait()
	leaves := make([]leaf, 0, s.receipts)
	for _, done := range s.slices {
		if done.err != nil {
			return nil, done.err
		}
		leaves = append(leaves, done.leaves...)
	}
	return leaves, nil
}

// wholeBytes is the length of the receipts that have ended.
func (s *slice) wholeBytes() int {
	if len(s.ends) == 0 {
		return 0
	}
	return s.ends[len(s.ends)-1]
}

func (s *slice) digest(into part) error {
	defer into.finish()
	var log rawLog
	start, visit := 0, func() { into.add(&log) }
	hasher := nodeHasher{state: crypto.NewKeccakState()}
	s.leaves = make([]leaf, len(s.ends))
	for i, end := range s.ends {
		hex, prefixed := bytes.CutPrefix(s.hex.Bytes()[start:end], []byte("0x"))
		if !prefixed {
			return errors.New("it is not in hex")
		}
		receipt := unhex(hex)
		if err := log.each(receipt, visit); err != nil {
			return err
		}
		if s.first && i == 0 || s.last && i == len(s.ends)-1 {
			s.leaves[i].receipt = bytes.Clone(receipt)
		} else {
			s.leaves[i].hash = hasher.leaf(nil, receipt)
		}
		start = end
	}
	return nil
}

// unhex decodes in place, eight digits at a time. It does not check the digits:
// the receipt root checks the result.
func unhex(hex []byte) []byte {
	const lanes = 0x0101010101010101
	n := 0
	for ; 2*n+8 <= len(hex); n += 4 {
		x := binary.LittleEndian.Uint64(hex[2*n:])
		x = x&(lanes*0x0f) + 9*(x>>6&lanes) // a nibble in each byte
		x = (x<<4 | x>>8) & 0x00ff00ff00ff00ff
		x = (x | x>>8) & 0x0000ffff0000ffff
		binary.LittleEndian.PutUint32(hex[n:], uint32(x|x>>16))
	}
	nibble := func(digit byte) byte { return digit&0x0f + 9*(digit>>6&1) }
	for ; 2*n+2 <= len(hex); n++ {
		hex[n] = nibble(hex[2*n])<<4 | nibble(hex[2*n+1])
	}
	return hex[:n]
}
