package notes

import (
	"bytes"
	"io"
	"io/fs"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// disk takes the place of the files.
type disk interface {
	ReadNote(path string) []byte
	WriteNote(path string, text []byte)
	SyncNote(path string)
	ListNotes(folder string) []string
}

func (f File) open() (io.ReadCloser, error) {
	if isMissing(string(f)) {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(sched.Host[disk]().ReadNote(string(f)))), nil
}

func (f File) replace(text []byte) error {
	defer f.Sync()
	return f.overwrite(text)
}

func (f File) replaceUnsynced(text []byte) error { return f.overwrite(text) }

func (f File) overwrite(text []byte) error {
	if sched.Alive() {
		sched.Host[disk]().WriteNote(string(f), text)
	}
	return nil
}

func (f File) Sync() {
	if sched.Alive() {
		sched.Host[disk]().SyncNote(string(f))
	}
}

func (f File) Remove()           { _ = f.replace(nil) }
func (File) birthNanos() int64   { return 0 }
func (Folder) Make() error       { return nil }
func (f Folder) names() []string { return sched.Host[disk]().ListNotes(string(f)) }
func (Folder) isWritable() bool  { return true }
func isMissing(path string) bool { return sched.Host[disk]().ReadNote(path) == nil }
