package transfers

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	// filesInSeries is how many files share a series' budget. The oldest is deleted whole to make room.
	filesInSeries = 8
	// maxUnwrittenBytes bounds what a series holds in memory while its disk is slow or full.
	maxUnwrittenBytes = 16 << 20
)

// series is a map from keys to values that forgets its oldest entries. New entries wait in memory for the next flush,
// and can be read at once. It is safe for concurrent use, but only one goroutine may flush.
type series struct {
	// pattern gives a file's path from its number.
	pattern     string
	budgetBytes int64
	// lender, unless nil, has the same budget. This series takes only what that one leaves of it.
	lender *series
	// minFreeBytes is how much of the disk must be free for a flush to begin.
	minFreeBytes uint64
	// losses counts the files that have been deleted. damaged is set when one is for its damage.
	losses   atomic.Uint64
	damaged  atomic.Bool
	lastFile int

	mu sync.Mutex
	// files has the oldest first. The slice is replaced, and never changed.
	files          []*file
	unwritten      map[string][]byte
	unwrittenBytes int64
}

func newSeries(dir, name string, budgetBytes int64) *series {
	pattern := filepath.Join(strings.ReplaceAll(dir, "%", "%%"), name+"-%09d.db")
	return &series{pattern: pattern, budgetBytes: budgetBytes, minFreeBytes: reservedBytes, unwritten: map[string][]byte{}}
}

// open opens those of some files that are the series' own. The paths are in order.
func (s *series) open(paths []string) (err error) {
	var files []*file
	for _, path := range paths {
		var number int
		if _, other := fmt.Sscanf(filepath.Base(path), filepath.Base(s.pattern), &number); other != nil {
			continue
		}
		s.lastFile = number
		f, failure := openFile(path, s.fileBytes())
		if failure == nil {
			files = append(files, f)
		} else if errors.Is(failure, errDamaged) {
			failure = errors.Join(failure, removeDamaged(path))
		}
		err = errors.Join(err, failure)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files = files
	return err
}

func (s *series) fileBytes() int64 { return s.budgetBytes / filesInSeries }

func (s *series) list() []*file {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files
}

func (s *series) diskBytes() (total int64) {
	for _, f := range s.list() {
		total += f.bytes.Load()
	}
	return total
}

// full reports whether the series has begun to forget, or is about to.
func (s *series) full() bool { return s.diskBytes()+2*s.fileBytes() > s.budgetBytes }

func (s *series) hasRoom() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unwrittenBytes < maxUnwrittenBytes
}

// put adds entries, which reach the disk together. It drops them if too much is unwritten.
// Each value must be a new slice, and not empty.
func (s *series) put(entries map[string][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unwrittenBytes >= maxUnwrittenBytes {
		return
	}
	for key, value := range entries {
		s.forgetUnwritten(key)
		s.unwritten[key] = value
		s.unwrittenBytes += int64(len(key) + len(value))
	}
}

func (s *series) forgetUnwritten(key string) {
	if value, held := s.unwritten[key]; held {
		s.unwrittenBytes -= int64(len(key) + len(value))
		delete(s.unwritten, key)
	}
}

func (s *series) has(key string) bool { return s.read(key, func(_, _ []byte) error { return nil }) }

// read lends visit the newest sound value of a key, and reports whether there is one.
func (s *series) read(key string, visit visitor) (found bool) {
	s.mu.Lock()
	value, files := s.unwritten[key], s.files
	s.mu.Unlock()
	if value != nil {
		return visit([]byte(key), value) == nil
	}
	s.scanFiles(files, key, func(key, value []byte) error {
		if err := visit(key, value); err != nil {
			return err
		}
		found = true
		return errEnough
	})
	return found
}

// scan lends visit each entry whose key has a prefix, in no order. A key may come more than once.
func (s *series) scan(prefix string, visit visitor) {
	s.mu.Lock()
	matching, files := map[string][]byte{}, s.files
	for key, value := range s.unwritten {
		if strings.HasPrefix(key, prefix) {
			matching[key] = value
		}
	}
	s.mu.Unlock()
	for key, value := range matching {
		if errors.Is(visit([]byte(key), value), errEnough) {
			return
		}
	}
	s.scanFiles(files, prefix, visit)
}

func (s *series) scanFiles(files []*file, prefix string, visit visitor) {
	for _, f := range slices.Backward(files) {
		switch err := f.scan([]byte(prefix), visit); {
		case errors.Is(err, errEnough):
			return
		case errors.Is(err, errDamaged):
			s.dropDamaged(f)
		}
	}
}

// flush writes what is unwritten. If that fails, the entries wait for the next flush.
func (s *series) flush() error {
	s.mu.Lock()
	entries, size := maps.Clone(s.unwritten), s.unwrittenBytes
	s.mu.Unlock()
	if s.lender != nil {
		s.trim()
	}
	if len(entries) == 0 {
		return nil
	}
	f, err := s.fileFor(size)
	if err != nil {
		return err
	}
	if err := f.write(entries); err != nil {
		if errors.Is(err, errDamaged) {
			s.dropDamaged(f)
		}
		return err
	}
	s.trim()
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, value := range entries {
		// An entry that was put again meanwhile must go with its new companions, perhaps into another file.
		if &s.unwritten[key][0] == &value[0] {
			s.forgetUnwritten(key)
		}
	}
	return nil
}

func (s *series) allowedBytes() int64 {
	if s.lender != nil {
		return s.budgetBytes - s.lender.diskBytes()
	}
	return s.budgetBytes
}

// trim deletes the oldest files, until the others fit.
func (s *series) trim() {
	for files := s.list(); len(files) > 0 && s.diskBytes() > s.allowedBytes(); files = files[1:] {
		s.drop(files[0], os.Remove)
	}
}

// fileFor returns the newest file if some more bytes fit in it, and else a new one.
func (s *series) fileFor(size int64) (*file, error) {
	next := fmt.Sprintf(s.pattern, s.lastFile+1)
	if err := prepareFolder(filepath.Dir(next), s.minFreeBytes); err != nil {
		return nil, err
	}
	if files := s.list(); len(files) > 0 && files[len(files)-1].bytes.Load()+size <= s.fileBytes() {
		return files[len(files)-1], nil
	}
	f, err := openFile(next, s.fileBytes())
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(next))
	}
	s.lastFile++
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files = append(slices.Clip(s.files), f)
	return f, nil
}

// drop closes a file, and calls remove. One that stays is found again at the next start.
// The loss is counted before and after, so that whoever reads meanwhile sees the count change.
func (s *series) drop(f *file, remove func(path string) error) {
	s.losses.Add(1)
	defer s.losses.Add(1)
	s.mu.Lock()
	s.files = slices.DeleteFunc(slices.Clone(s.files), func(other *file) bool { return other == f })
	s.mu.Unlock()
	_ = f.close()
	_ = remove(f.path)
}

func (s *series) dropDamaged(f *file) {
	s.drop(f, removeDamaged)
	s.damaged.Store(true)
}

func (s *series) close() (err error) {
	s.losses.Add(1) // A search that goes on finds nothing, and must know that.
	defer s.losses.Add(1)
	for _, f := range s.list() {
		err = errors.Join(err, f.close())
	}
	return err
}
