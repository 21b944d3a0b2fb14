package safety

import (
	"errors"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// A block has a link to nearly every chain, in two or three records, so links and edges are most of the agreed log.
// To read them by reflection took a third of the time in which a notice waits behind a height's digests. They are read
// here directly. TestListsAreReadAsReflectionReadsThem holds the two ways together. See journal/core-costs.md.

// Links is a list that reads its own RLP.
type Links []Link

// Edges is too.
type Edges []Edge

// DecodeRLP implements [rlp.Decoder].
func (l *Links) DecodeRLP(s *rlp.Stream) (err error) {
	*l, err = decodeEach(s, func(f *fields, link *Link) {
		link.Chain = f.uint32()
		block := f.list()
		link.Block.Number, link.Block.Hash = block.uint64(), block.hash()
		f.fail(block.end())
	})
	return err
}

// DecodeRLP implements [rlp.Decoder].
func (e *Edges) DecodeRLP(s *rlp.Stream) (err error) {
	*e, err = decodeEach(s, func(f *fields, edge *Edge) {
		edge.Log, edge.Source, edge.SourceLog = f.uint32(), f.uint32(), f.uint32()
		if len(f.rest) > 0 {
			edge.SourceBlock = f.uint64()
		}
	})
	return err
}

// decodeEach reads a list of structs.
func decodeEach[T any](s *rlp.Stream, read func(*fields, *T)) ([]T, error) {
	raw, err := s.Raw()
	outer := fields{raw, err}
	all := outer.list()
	count, err := rlp.CountValues(all.rest)
	if all.fail(err); all.err != nil {
		return nil, all.err
	}
	items, item := make([]T, count), new(fields)
	for k := range items {
		*item = all.list()
		if read(item, &items[k]); item.end() != nil {
			return nil, item.end()
		}
	}
	return items, nil
}

var errOtherFields = errors.New("a link or an edge has other fields")

// fields is what is left of a list's content, and the first error in reading it.
type fields struct {
	rest []byte
	err  error
}

func (f *fields) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

func (f *fields) end() error {
	if f.err == nil && len(f.rest) > 0 {
		return errOtherFields
	}
	return f.err
}

func (f *fields) list() fields {
	content, rest, err := rlp.SplitList(f.rest)
	f.rest = rest
	f.fail(err)
	return fields{content, f.err}
}

func (f *fields) uint64() uint64 {
	n, rest, err := rlp.SplitUint64(f.rest)
	f.rest = rest
	f.fail(err)
	return n
}

func (f *fields) uint32() uint32 {
	n := f.uint64()
	if n > math.MaxUint32 {
		f.fail(errOtherFields)
	}
	return uint32(n)
}

func (f *fields) hash() common.Hash {
	content, rest, err := rlp.SplitString(f.rest)
	f.rest = rest
	if f.fail(err); len(content) != common.HashLength {
		f.fail(errOtherFields)
		return common.Hash{}
	}
	return common.Hash(content)
}
