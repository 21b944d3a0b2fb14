package safety

import (
	"bytes"
	"slices"

	"github.com/benbjohnson/immutable"
	"github.com/ethereum/go-ethereum/rlp"
)

// branch is an immutable list of a chain's blocks, counted from its finalized head. Nearly every record reads only
// the newest, so those are in a slice. The others may be hours' worth, so they are packed: see packed.go.
type branch struct {
	// older holds the first split blocks, and newest at most newestBlocks more.
	older  *immutable.List[slot]
	split  int
	newest []*block
	// olderBytes is the memory that the older blocks take.
	olderBytes int
}

func newBranch(first *block) *branch {
	return &branch{older: immutable.NewList[slot](), newest: []*block{first}}
}

// Len counts the blocks.
func (l *branch) Len() int { return l.split + len(l.newest) }

func (l *branch) slot(k int) slot {
	if k >= l.split {
		return slot{whole: l.newest[k-l.split]}
	}
	return l.older.Get(k)
}

// Set returns the branch with another block in one place.
func (l *branch) Set(k int, b *block) *branch {
	next := *l
	if k >= l.split {
		next.newest = slices.Clone(l.newest)
		next.newest[k-l.split] = b
		return &next
	}
	kept := l.slotFor(k, b)
	next.older, next.olderBytes = l.older.Set(k, kept), l.olderBytes+kept.bytes()-l.older.Get(k).bytes()
	return &next
}

// Append returns the branch with one more block.
func (l *branch) Append(b *block) *branch {
	next := *l
	if len(l.newest) == newestBlocks {
		kept := l.slotFor(l.split, l.newest[0])
		next = branch{l.older.Append(kept), l.split + 1, l.newest[1:], l.olderBytes + kept.bytes()}
	}
	next.newest = slices.Concat(next.newest, []*block{b})
	return &next
}

// slotFor packs a block, if it can, for a place among the older ones.
func (l *branch) slotFor(k int, b *block) slot {
	if k == 0 {
		return slotOf(b, nil)
	}
	return slotOf(b, l.older.Get(k-1).packed)
}

// Slice returns the blocks from one place up to another. It takes time for each that it leaves out.
func (l *branch) Slice(from, to int) *branch {
	if from == 0 && to == l.Len() {
		return l
	}
	low, high := min(from, l.split), min(to, l.split)
	next := &branch{older: immutable.NewList[slot](), newest: slices.Clone(l.newest[from-low : to-high])}
	if low == high {
		return next
	}
	next.older, next.split, next.olderBytes = l.older.Slice(low, high), high-low, l.olderBytes
	for k := range low {
		next.olderBytes -= l.older.Get(k).bytes()
	}
	for k := high; k < l.split; k++ {
		next.olderBytes -= l.older.Get(k).bytes()
	}
	return next
}

// bytes returns about how much memory the blocks take.
func (l *branch) bytes() int {
	sum := l.olderBytes
	for _, b := range l.newest {
		sum += slot{whole: b}.bytes()
	}
	return sum
}

// save returns the list of the blocks in RLP. Only one of them is unpacked at a time.
func (l *branch) save() rlp.RawValue {
	w := rlp.NewEncoderBuffer(nil)
	list, blocks := w.List(), new(unpacker)
	for k := range l.Len() {
		if err := rlp.Encode(&w, blocks.block(l.slot(k))); err != nil {
			panic(err) // as in mustRLP
		}
	}
	w.ListEnd(list)
	return w.ToBytes()
}

// restoreBranch reverses that.
func restoreBranch(saved rlp.RawValue) (*branch, error) {
	s := rlp.NewStream(bytes.NewReader(saved), 0)
	if _, err := s.List(); err != nil {
		return nil, err
	}
	var blocks []*block
	var before *packedBlock
	older, olderBytes := immutable.NewListBuilder[slot](), 0
	for s.MoreDataInList() {
		b := new(block)
		if err := s.Decode(b); err != nil {
			return nil, err
		}
		b.dropEmptyLists()
		if blocks = append(blocks, b); len(blocks) > newestBlocks {
			kept := slotOf(blocks[0], before)
			older.Append(kept)
			blocks, before, olderBytes = blocks[1:], kept.packed, olderBytes+kept.bytes()
		}
	}
	return &branch{split: older.Len(), older: older.List(), newest: slices.Clone(blocks), olderBytes: olderBytes}, nil
}
