package logindex

import (
	"context"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// A run of a minute seals many segments, and has spare copies.
const (
	SegmentHeights = 8
	SealBytes      = SegmentHeights * rowBytes
	EverywhereSpan = 2 * time.Second
	PruneInterval  = time.Second
)

// host is a machine. In most seeds its index has no files, so each restart finds it empty. It is a cache, and may lose anything.
type host interface {
	// IndexFiles is nil in those seeds. Otherwise it has each file by its path.
	IndexFiles() map[string][]byte
	IndexLimits() (budgetBytes, memoryBytes int64)
	Count(what string)
}

func files() map[string][]byte { return sched.Host[host]().IndexFiles() }

func New(dir string, o Options) (*Index, error) {
	if files() == nil {
		x := NewIndex(dir, o)
		x.Disk.Catalog.complete.Store(true)
		return x, nil
	}
	o.BudgetBytes, o.MemoryBytes = sched.Host[host]().IndexLimits()
	return originalNew(dir, o)
}

func CheckFormat(string) error { return nil }

// The real one outlasts ctx, as a machine that stops writes nothing more.
func (x *Index) Run(context.Context) {
	if files() != nil {
		sched.Go(func() { x.originalRun(context.Background()) })
	}
}

func (d *Disk) existing(id SegmentID) *segment {
	if files() == nil {
		return nil
	}
	return d.originalexisting(id)
}

// With no files there is no writer to wait for, and a block is held once it is in memory.
func (x *Index) InWriter(ctx context.Context, do func() error) error {
	if files() == nil {
		return ctx.Err()
	}
	return x.originalInWriter(ctx, do)
}

func (x *Index) IsSaved(id BlockID) bool { return files() == nil || x.originalIsSaved(id) }

func (x *Index) SyncNow(ctx context.Context, chain message.ChainID) bool {
	return files() == nil || x.originalSyncNow(ctx, chain)
}

// These only count the paths that were taken.

func Counted(taken bool, path string) bool {
	if taken {
		sched.Host[host]().Count("path: " + path)
	}
	return taken
}

func (d *Disk) readSealedPage(id PageID, into *Page) bool {
	return Counted(d.originalreadSealedPage(id, into), "a sealed segment is read by address")
}

func (x *Index) remove(t Tail, reason string) {
	Counted(x.IsSpare(t.Last(), t.time), "a spare copy makes room")
	x.originalremove(t, reason)
}

// The rest takes the place of the file system. Folders are implied by the files' paths.

func (d *Disk) Space() (spare, reserve int64) { return 1 << 40, 0 }

func (d *Disk) readOnce(path string, data []byte, offset int64) bool {
	_, err := (&os_File{path: path}).ReadAt(data, offset)
	return err == nil
}

func syncPath(string) error             { return nil }
func readsAtRandom(*os_File)            {}
func willRead(*os_File, int64, int64)   {}
func willReadOnce(string, int64, int64) {}
func uncache(*os_File)                  {}
func startWriteback(*os_File)           {}

// os_File is also its own description, and its own entry in a folder.
type os_File struct {
	path   string
	offset int64
	closed bool
}

func os_MkdirAll(string, fs.FileMode) error { return nil }
func os_Open(path string) (*os_File, error) { return os_OpenFile(path, 0, 0) }
func os_Stat(path string) (*os_File, error) { return os_Open(path) }
func os_RemoveAll(path string) error        { return os_Remove(path) }

func os_OpenFile(path string, flags int, _ fs.FileMode) (*os_File, error) {
	if _, exists := files()[path]; exists {
		return &os_File{path: path}, nil
	} else if flags&os.O_CREATE == 0 {
		return nil, fs.ErrNotExist
	}
	return &os_File{path: path}, os_WriteFile(path, nil, 0)
}

func os_ReadFile(path string) ([]byte, error) { return slices.Clone(files()[path]), nil }

// A file's bytes are never changed in place, as an old disk may share them.
func os_WriteFile(path string, data []byte, _ fs.FileMode) error {
	if sched.Alive() {
		files()[path] = slices.Clone(data)
	}
	return nil
}

func os_Remove(path string) error {
	if sched.Alive() {
		delete(files(), path)
	}
	return nil
}

func os_ReadDir(folder string) (entries []*os_File, _ error) {
	for path := range files() {
		if rest, inside := strings.CutPrefix(path, folder+"/"); inside {
			name, _, _ := strings.Cut(rest, "/")
			entries = append(entries, &os_File{path: folder + "/" + name})
		}
	}
	slices.SortFunc(entries, func(a, b *os_File) int { return strings.Compare(a.path, b.path) })
	return slices.CompactFunc(entries, func(a, b *os_File) bool { return a.path == b.path }), nil
}

func (f *os_File) Name() string                          { return f.path[strings.LastIndex(f.path, "/")+1:] }
func (f *os_File) Size() int64                           { return int64(len(files()[f.path])) }
func (f *os_File) ModTime() time.Time                    { return sched.Now() }
func (f *os_File) Stat() (*os_File, error)               { return f, nil }
func (f *os_File) Info() (*os_File, error)               { return f, nil }
func (f *os_File) Sync() error                           { return nil }
func (f *os_File) Close() error                          { f.closed = true; return nil }
func (f *os_File) Fd() uintptr                           { return 0 }
func (f *os_File) SyscallConn() (syscall.RawConn, error) { return noDescriptor{}, nil }
func (f *os_File) Seek(int64, int) (int64, error)        { return f.Size(), nil } // Only the end is sought.
func (f *os_File) Truncate(size int64) error             { return os_WriteFile(f.path, files()[f.path][:size], 0) }

type noDescriptor struct{ syscall.RawConn }

func (noDescriptor) Control(func(uintptr)) error { return fs.ErrInvalid }

func (f *os_File) Read(data []byte) (int, error) {
	read, err := f.ReadAt(data, f.offset)
	f.offset += int64(read)
	return read, err
}

func (f *os_File) ReadAt(data []byte, offset int64) (int, error) {
	if f.closed {
		return 0, fs.ErrClosed
	}
	if read := copy(data, files()[f.path][min(offset, f.Size()):]); read < len(data) {
		return read, io.EOF
	}
	return len(data), nil
}

func (f *os_File) WriteAt(data []byte, offset int64) (int, error) {
	content := make([]byte, max(f.Size(), offset+int64(len(data))))
	copy(content, files()[f.path])
	return copy(content[offset:], data), os_WriteFile(f.path, content, 0)
}

// sync_Map ranges in the order in which keys first came, so that a seed gives one run.
type sync_Map = OrderedMap

type OrderedMap struct {
	sync.Map
	keys []any
}

func (m *OrderedMap) note(key any) {
	if _, held := m.Load(key); !held {
		m.keys = append(m.keys, key)
	}
}

func (m *OrderedMap) Store(key, value any) { m.note(key); m.Map.Store(key, value) }

func (m *OrderedMap) LoadOrStore(key, value any) (any, bool) {
	m.note(key)
	return m.Map.LoadOrStore(key, value)
}

func (m *OrderedMap) Range(yield func(key, value any) bool) {
	seen := map[any]bool{}
	m.keys = slices.DeleteFunc(slices.Clone(m.keys), func(key any) bool {
		_, held := m.Load(key)
		defer func() { seen[key] = true }()
		return !held || seen[key]
	})
	for _, key := range m.keys {
		if value, held := m.Load(key); held && !yield(key, value) {
			return
		}
	}
}

// HasFiles is for the stand-ins of package fill.
func HasFiles() bool { return files() != nil }
