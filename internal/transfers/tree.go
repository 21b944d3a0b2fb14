package transfers

import (
	"encoding/binary"
	"io"
	"os"

	bolt "go.etcd.io/bbolt"
)

// A damaged branch may lead back to itself, or to an old copy of a page, which would hide entries. bbolt's own Tx.Check
// recurses until the process ends. So each file's branch pages are read here as it is opened, in bbolt's format 2.

const (
	branchFlag = 0x01
	// freelistOffset is where a meta page names the list of free pages.
	freelistOffset = 48
	// longCount in that list's header says that its first entry has the true count.
	longCount = 0xFFFF
)

type pageHeader struct {
	ID           uint64
	Flags, Count uint16
	Overflow     uint32
}

type branchEntry struct{ Key, Child uint64 }

// treeWalk reads pages. After a failure it gives zeros.
type treeWalk struct {
	file                io.ReaderAt
	pageBytes, allBytes int64
	// taken has the pages that are free, or have a parent.
	taken   map[uint64]bool
	damaged bool
}

// checkTree returns errDamaged if a search of the file's entries might never end.
func (f *file) checkTree(tx *bolt.Tx) error {
	bucket := pagesOf(tx).entriesBucket(tx)
	if bucket == nil || words.Uint64(bucket) == 0 { // A small bucket has no page of its own.
		return nil
	}
	raw, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer raw.Close()
	w := treeWalk{file: raw, pageBytes: int64(f.db.Info().PageSize), allBytes: tx.Size(), taken: map[uint64]bool{}}
	w.takeFree(uint64(tx.ID() % 2))
	// All leaves are equally deep, so only one of them is read.
	for level := []uint64{words.Uint64(bucket)}; w.take(level) && w.isBranch(level[0]); {
		level = w.children(level)
	}
	if w.damaged {
		return errDamaged
	}
	return nil
}

func (w *treeWalk) at(page uint64, offset int64) io.Reader {
	return io.NewSectionReader(w.file, int64(page)*w.pageBytes+offset, w.allBytes)
}

func (w *treeWalk) read(from io.Reader, into any) {
	w.damaged = w.damaged || binary.Read(from, binary.NativeEndian, into) != nil
}

func (w *treeWalk) open(page uint64) (header pageHeader, body io.Reader) {
	body = w.at(page, 0)
	w.read(body, &header)
	return header, body
}

func (w *treeWalk) isBranch(page uint64) bool {
	header, _ := w.open(page)
	return header.Flags == branchFlag
}

// take reports whether all is still sound.
func (w *treeWalk) take(pages []uint64) bool {
	for _, page := range pages {
		w.damaged, w.taken[page] = w.damaged || w.taken[page], true
	}
	return !w.damaged
}

// takeFree takes the free pages, among which are old copies of the branches.
func (w *treeWalk) takeFree(meta uint64) {
	var list uint64
	w.read(w.at(meta, freelistOffset), &list)
	header, body := w.open(list)
	count := uint64(header.Count)
	if count == longCount {
		w.read(body, &count)
	}
	free := make([]uint64, min(count, uint64(w.allBytes/w.pageBytes)))
	w.read(body, free)
	w.take(free)
}

func (w *treeWalk) children(branches []uint64) (below []uint64) {
	for _, page := range branches {
		header, body := w.open(page)
		if header.Flags != branchFlag || header.Count == 0 {
			w.damaged = true
			return nil
		}
		entries := make([]branchEntry, header.Count)
		w.read(body, entries)
		for _, entry := range entries {
			below = append(below, entry.Child)
		}
	}
	return below
}
