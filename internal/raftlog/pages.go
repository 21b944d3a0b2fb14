package raftlog

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"

	bolt "go.etcd.io/bbolt"
)

// A page of bbolt, the format of etcd's database. Numbers are in the machine's byte order.
//
//	header    id(8) kind(2) count(2) overflow(4)
//	elements  count times, in a branch: offset(4) keyBytes(4) child(8)
//	                       in a leaf:   flags(4) offset(4) keyBytes(4) valueBytes(4)
//	data      each key and its value, without gaps; an offset counts from its own element
//
// The value of a bucket is root(8) sequence(8) and then, if root is 0, the bucket's only page.
const (
	headerBytes, elementBytes, bucketBytes = 16, 16, 16

	branchPage, leafPage = 1, 2
)

// pages checks the tree's shape before bbolt may walk it. bbolt turns offsets into pointers
// unchecked, and follows a cycle until memory runs out; no recover can catch either.
// Here a bad offset is a slice out of range, which readBolt reports as damage.
type pages struct {
	file []byte
	size uint64
	seen map[uint64]bool
}

func checkPages(tx *bolt.Tx) error {
	f, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer f.Close()
	file, err := syscall.Mmap(int(f.Fd()), 0, int(tx.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = syscall.Munmap(file) }() // fails only for what was never mapped
	p := pages{file: file, size: uint64(tx.DB().Info().PageSize), seen: map[uint64]bool{}}
	if !p.tree(uint64(tx.Cursor().Bucket().Root()), true) {
		return fmt.Errorf("%w: the pages of %s do not form a tree", ErrDamaged, f.Name())
	}
	return nil
}

// tree reports whether a page and all below it are sound. The top tree holds buckets, and no other does.
func (p pages) tree(id uint64, top bool) bool {
	if p.seen[id] {
		return false
	}
	p.seen[id] = true
	page := p.file[id*p.size:]
	return binary.NativeEndian.Uint64(page) == id && p.page(page, top)
}

// page insists on there being no gaps, which also shows a damaged count. That would hide the newest writes.
func (p pages) page(page []byte, top bool) bool {
	kind, count := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	if count == 0 {
		return kind == leafPage && (len(page) == headerBytes || [elementBytes]byte(page[headerBytes:]) == [elementBytes]byte{})
	}
	next := headerBytes + count*elementBytes
	for i := range count {
		at := headerBytes + i*elementBytes
		field := func(n int) int { return int(binary.NativeEndian.Uint32(page[at+4*n:])) }
		var sound bool
		switch kind {
		case branchPage:
			sound = at+field(0) == next && next+field(1) <= len(page) && p.tree(binary.NativeEndian.Uint64(page[at+8:]), top)
			next += field(1)
		case leafPage:
			value, end := next+field(2), next+field(2)+field(3)
			sound = at+field(1) == next && value < end && end <= len(page) &&
				(top && field(0) == 1 && p.bucket(page[value:end]) || !top && field(0) == 0)
			next = end
		}
		if !sound {
			return false
		}
	}
	return true
}

func (p pages) bucket(value []byte) bool {
	if root := binary.NativeEndian.Uint64(value); root != 0 {
		return len(value) == bucketBytes && p.tree(root, false)
	}
	page := value[bucketBytes:]
	return binary.NativeEndian.Uint16(page[8:]) == leafPage && p.page(page, false)
}
