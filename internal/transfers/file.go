package transfers

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/internal/base/format"
)

const (
	formatVersion = 1
	// bbolt rewrites a value whenever a neighbour is added, so a longer one gets a bucket to itself.
	maxInlineBytes = 2048
	checksumBytes  = 4
)

var (
	// reservedBytes of the file system are left to the agreed log and the log index. Only tests change it.
	reservedBytes uint64 = 256 << 20

	errDamaged = errors.New("a file of the record of transfers is damaged")
	errNoRoom  = fmt.Errorf("the disk has under %d MB free", reservedBytes>>20)
	// errEnough is how a [visitor] ends a scan.
	errEnough = errors.New("no more entries are wanted")

	entriesBucket, longValueKey = []byte("entries"), []byte("value")
	castagnoli                  = crc32.MakeTable(crc32.Castagnoli)
)

// CheckFormat fails if a later release has written the record in a folder.
func CheckFormat(dir string) (err error) {
	entries, _ := os.ReadDir(dir) // There may be no record yet.
	for _, entry := range entries {
		err = errors.Join(err, format.CheckMark(dir, entry.Name(), formatVersion))
	}
	return err
}

// visitor is lent an entry. It may return errEnough, or errDamaged.
type visitor func(key, value []byte) error

// file is one bbolt database of a [series].
type file struct {
	path  string
	db    *bolt.DB
	bytes atomic.Int64
	// broken is closed by noteBroken, once the file has proved damaged.
	broken     chan struct{}
	noteBroken func()
}

func prepareFolder(dir string, minFreeBytes uint64) error {
	var disk unix.Statfs_t
	if err := errors.Join(os.MkdirAll(dir, 0o700), unix.Statfs(dir, &disk)); err != nil {
		return err
	}
	if disk.Bavail*uint64(disk.Bsize) < minFreeBytes {
		return errNoRoom
	}
	return nil
}

func openFile(path string, fullBytes int64) (*file, error) {
	f := &file{path: path, broken: make(chan struct{})}
	f.noteBroken = sync.OnceFunc(func() { close(f.broken) })
	err := guard(func() (err error) {
		f.db, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second, NoStatistics: true})
		return err
	})
	if err == nil {
		if err = f.use(func() error { return f.db.View(f.checkTree) }); err != nil {
			_ = f.close()
		}
	}
	_, ofSystem := errors.AsType[syscall.Errno](err)
	switch {
	case ofSystem || errors.Is(err, bolterrors.ErrTimeout):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %s", errDamaged, path)
	}
	f.db.AllocSize = int(fullBytes / 32)
	return f, f.measure()
}

// guard turns a panic into errDamaged. bbolt has no checksums: it panics at a damaged page, or reads beyond its file.
func guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = errDamaged
		}
	}()
	return use()
}

// use calls bbolt, and waits only until the file proves damaged. A panic may leave a lock of bbolt's held for ever.
func (f *file) use(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- guard(call) }()
	select {
	case err := <-done:
		if errors.Is(err, errDamaged) {
			f.noteBroken()
		}
		return err
	case <-f.broken:
		return errDamaged
	}
}

// untilEnded returns a visitor that no longer calls visit once end has returned.
func untilEnded(visit visitor) (_ visitor, end func()) {
	var mu sync.Mutex
	end = func() {
		mu.Lock()
		defer mu.Unlock()
		visit = func(_, _ []byte) error { return errEnough }
	}
	return func(key, value []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return visit(key, value)
	}, end
}

func (f *file) measure() error {
	info, err := os.Stat(f.path)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	} else if err == nil {
		f.bytes.Store(info.Size())
	}
	return err
}

// scan lends visit each entry whose key has a prefix, in order.
func (f *file) scan(prefix []byte, visit visitor) error {
	visit, end := untilEnded(visit)
	defer end()
	scan := func(tx *bolt.Tx) error { return scanEntries(tx, prefix, visit) }
	return f.use(func() error { return f.db.View(scan) })
}

func (f *file) write(entries map[string][]byte) error {
	keys := slices.Sorted(maps.Keys(entries))
	rehearse := func(tx *bolt.Tx) error { rehearseWrite(tx, keys); return nil }
	if err := f.use(func() error { return f.db.View(rehearse) }); err != nil {
		return err
	}
	write := func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(entriesBucket)
		for _, key := range keys {
			if err == nil {
				err = putIn(bucket, []byte(key), entries[key])
			}
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err) // Nothing has touched the disk yet.
		}
		return nil
	}
	return errors.Join(f.use(func() error { return f.db.Update(write) }), f.measure())
}

func putIn(bucket *bolt.Bucket, key, value []byte) error {
	old := bucket.Get(key)
	if bytes.Equal(old, value) {
		return nil
	}
	if inline := old != nil || (len(value) <= maxInlineBytes && bucket.Bucket(key) == nil); inline {
		return bucket.Put(key, value)
	}
	own, err := bucket.CreateBucketIfNotExists(key)
	if err != nil {
		return err
	}
	return own.Put(longValueKey, value)
}

func (f *file) close() error { return f.use(f.db.Close) }

// removeDamaged deletes a file that has given errDamaged, if it can be read through. Otherwise the disk's error may
// have been the cause: bbolt takes that for an invalid file, or meets it as a fault in its mapping.
func removeDamaged(path string) error {
	raw, err := os.Open(path)
	if err != nil {
		return err
	}
	defer raw.Close()
	if _, err := io.Copy(io.Discard, raw); err != nil {
		return err
	}
	return os.Remove(path)
}

// seal appends a checksum of all that follows an offset.
func seal(value []byte, from int) []byte {
	return binary.BigEndian.AppendUint32(value, crc32.Checksum(value[from:], castagnoli))
}

// unseal returns what was sealed, which is never empty.
func unseal(sealed []byte) ([]byte, error) {
	end := len(sealed) - checksumBytes
	if end <= 0 || crc32.Checksum(sealed[:end], castagnoli) != binary.BigEndian.Uint32(sealed[end:]) {
		return nil, errDamaged
	}
	return sealed[:end], nil
}
