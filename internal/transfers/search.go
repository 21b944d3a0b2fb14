package transfers

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sort"
	"unsafe"

	bolt "go.etcd.io/bbolt"
)

// A disk may damage a file while it is open. bbolt follows its pages unchecked, and no recover ends a search that
// loops, or a write that frees 2^32 pages. So searches are made here, in bbolt's format 2, and so is each search that
// a write is about to make. That also brings its pages into memory, where the disk cannot change them.
//
//	page     | its number: 8 | flags: 2 | count: 2 | further pages: 4 | element | element | ... | keys and values |
//	branch's | its key's offset from here: 4 | the key's bytes: 4 | child: 8 |
//	leaf's   | flags: 4 | its key's offset from here: 4 | the key's bytes: 4 | bytes of the value after it: 4 |
//	bucket   | root page: 8 | sequence: 8 | its one page, if it has no root |

const (
	headerBytes, elementBytes = 16, 16
	leafFlag                  = 0x02
	// maxDepth is more than a tree of any size has.
	maxDepth = 32
)

var (
	words     = binary.NativeEndian
	errPassed = errors.New("no later key has the prefix")
)

// pages is a file as one transaction sees it. Its methods panic at an offset beyond a page, so they need a [guard].
type pages struct {
	all       []byte
	pageBytes uint64
}

func pagesOf(tx *bolt.Tx) pages {
	info := tx.DB().Info()
	return pages{unsafe.Slice(*(**byte)(unsafe.Pointer(&info.Data)), tx.Size()), uint64(info.PageSize)}
}

// page returns a page with those that it runs on into.
func (p pages) page(number uint64) []byte {
	page := p.all[number*p.pageBytes:]
	if words.Uint64(page) != number {
		panic(errDamaged)
	}
	end := (1 + uint64(words.Uint32(page[12:]))) * p.pageBytes
	return page[:end:end]
}

// rootOf returns the root page of the bucket that a value names.
func (p pages) rootOf(bucket []byte) []byte {
	if root := words.Uint64(bucket); root != 0 {
		return p.page(root)
	}
	return bucket[16:]
}

// entriesBucket returns the value that names the bucket of the file's entries, or nil.
func (p pages) entriesBucket(tx *bolt.Tx) []byte {
	bucket, _ := p.get(p.page(uint64(tx.Cursor().Bucket().Root())), entriesBucket)
	return bucket
}

// entries returns the root page of that bucket, or nil.
func (p pages) entries(tx *bolt.Tx) []byte {
	if bucket := p.entriesBucket(tx); bucket != nil {
		return p.rootOf(bucket)
	}
	return nil
}

// get returns a key's value under a page, or nil.
func (p pages) get(root, key []byte) (value []byte, isBucket bool) {
	_ = p.from(root, key, 0, func(found, its []byte, bucket bool) error { // The visitor's is the only error.
		if bytes.Equal(found, key) {
			value, isBucket = its, bucket
		}
		return errEnough
	})
	return value, isBucket
}

// long returns a value that has a bucket to itself.
func (p pages) long(bucket []byte) []byte {
	value, _ := p.get(p.rootOf(bucket), longValueKey)
	return value
}

// from lends visit each element under a page, from a key on, until it fails. It takes the same path as bbolt.
func (p pages) from(page, key []byte, depth int, visit func(key, value []byte, isBucket bool) error) error {
	flags, count := words.Uint16(page[8:]), int(words.Uint16(page[10:]))
	isBranch := flags == branchFlag && count > 0
	if depth == maxDepth || (!isBranch && flags != leafFlag) {
		panic(errDamaged)
	}
	exact := false
	first := sort.Search(count, func(k int) bool {
		own, _ := element(page, k, isBranch)
		order := bytes.Compare(own, key)
		exact = exact || order == 0
		return order >= 0
	})
	if isBranch && !exact {
		first = max(0, first-1)
	}
	var err error
	for k := first; k < count && err == nil; k++ {
		if head := page[headerBytes+k*elementBytes:]; isBranch {
			err = p.from(p.page(words.Uint64(head[8:])), key, depth+1, visit)
		} else {
			own, rest := element(page, k, false)
			err = visit(own, rest[:words.Uint32(head[12:])], words.Uint32(head)&1 != 0)
		}
	}
	return err
}

// element returns an element's key, and what follows that.
func element(page []byte, k int, isBranch bool) (key, rest []byte) {
	head := page[headerBytes+k*elementBytes:]
	place := head
	if !isBranch {
		place = head[4:]
	}
	rest, size := head[words.Uint32(place):], words.Uint32(place[4:])
	return rest[:size], rest[size:]
}

// scanEntries lends visit each entry whose key has a prefix, in order.
func scanEntries(tx *bolt.Tx, prefix []byte, visit visitor) error {
	p := pagesOf(tx)
	root := p.entries(tx)
	if root == nil {
		return nil
	}
	err := p.from(root, prefix, 0, func(key, value []byte, isBucket bool) error {
		switch {
		case !bytes.HasPrefix(key, prefix):
			return errPassed
		case isBucket:
			return visit(key, p.long(value))
		}
		return visit(key, value)
	})
	if errors.Is(err, errPassed) {
		return nil
	}
	return err
}

// rehearseWrite reads each page that a write of some keys would search or replace.
func rehearseWrite(tx *bolt.Tx, keys []string) {
	p := pagesOf(tx)
	p.page(words.Uint64(p.page(uint64(tx.ID() % 2))[freelistOffset:]))
	root := p.entries(tx)
	for _, key := range keys {
		if root == nil {
			return
		} else if value, isBucket := p.get(root, []byte(key)); isBucket {
			p.long(value)
		}
	}
}
