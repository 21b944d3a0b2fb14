package logindex

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// A block that is not final, and that the disk has not taken, may have no copy but this one. So it stays in memory until
// it is written, or until the agreed log says that another disk or the archive has it. Finality waits for the same.
//
// That memory is bounded. Once half of it is taken, the validator calls no unfinalized log valid. The other half is for
// the blocks that it had called valid before their writes failed. Later blocks only pass through memory, so that
// messages are still compared, and notices made.

// unsaved holds those blocks.
type unsaved struct {
	limitBytes int64
	// blocks is nil until the first comes, as most disks never refuse one.
	blocks atomic.Pointer[blockTable]
	bytes  atomic.Int64

	mu sync.Mutex
	// list has what blocks has, so that it can be gone through.
	list []*Packed
}

func (u *unsaved) find(id BlockID) *Packed {
	if blocks := u.blocks.Load(); blocks != nil {
		return blocks.find(id)
	}
	return nil
}

// add does nothing beyond the limit, or if the block is there.
func (u *unsaved) add(p *Packed, seed uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.find(p.ID()) != nil || u.bytes.Load() >= u.limitBytes {
		return
	}
	if u.blocks.Load() == nil {
		u.blocks.Store(&blockTable{seed: seed})
	}
	u.blocks.Load().put(p)
	u.list = append(u.list, p)
	u.bytes.Add(p.MemoryBytes())
}

// drop lets go of the blocks that a function names.
func (u *unsaved) drop(named func(*Packed) bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.list = slices.DeleteFunc(u.list, func(p *Packed) bool {
		if !named(p) {
			return false
		}
		u.blocks.Load().remove(p)
		u.bytes.Add(-p.MemoryBytes())
		return true
	})
}

// dropOtherThan lets go of any other reading of a block.
func (u *unsaved) dropOtherThan(p *Packed) {
	if held := u.find(p.ID()); held != nil && held != p {
		u.drop(func(p *Packed) bool { return p == held })
	}
}

// keepUnsaved is given each block that the disk has not taken.
func (x *Index) keepUnsaved(p *Packed) {
	final, known := x.FinalHead(p.Chain)
	newer := x.Memory.blocks.find(p.ID())
	if known && p.Number > final && (newer == nil || newer == p) { // A correction may have come since.
		x.Memory.unsaved.add(p, x.Memory.blocks.seed)
	}
}

// ReleaseUnsaved lets go of the blocks that the disk has not taken, unless they are still needed. It does not wait.
func (x *Index) ReleaseUnsaved(needed func(BlockID) bool) {
	x.Memory.unsaved.drop(func(p *Packed) bool { return !needed(p.ID()) })
}

// IsOutOfRoom reports whether so many blocks wait for a disk that memory may not keep a new one.
func (x *Index) IsOutOfRoom() bool {
	return x.Memory.unsaved.bytes.Load() > x.Memory.unsaved.limitBytes/2
}

// IsSaved reports whether the disk has a block. It may wait for the disk.
func (x *Index) IsSaved(id BlockID) bool { return x.Disk.Has(id) }

// SaveAgain treats a block that is in memory as if it had just come: it goes to the disk, or else to the archive.
// It reports false if memory lacks it.
func (x *Index) SaveAgain(ctx context.Context, id BlockID) (held bool) {
	p := x.Memory.Block(id)
	if p != nil {
		_ = x.InWriter(ctx, func() error { // A failure is counted, and the caller looks at the disk again.
			if x.Memory.Block(id) != p {
				return nil
			}
			return x.flushOne(p)
		})
	}
	return p != nil
}
