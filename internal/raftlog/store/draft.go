package store

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

const (
	draftPattern = "draft-*"
	// A large checkpoint is synced in pieces, so that no append's sync waits behind all of it.
	syncEveryBytes = 1 << 20
)

// draft is a new file. It counts for nothing until it is installed.
type draft struct {
	*writer
	file          *os.File
	bytes, synced int64
	installed     bool
	checkpoint    *protocol.Checkpoint
}

func (f *Folder) newDraft() (*draft, error) {
	file, err := os.CreateTemp(f.path, draftPattern)
	if err != nil {
		return nil, err
	}
	d := &draft{file: file}
	d.writer = newWriter(d)
	return d, nil
}

func (d *draft) Write(p []byte) (int, error) {
	n, err := d.file.Write(p)
	if d.bytes += int64(n); err == nil && !d.installed && d.bytes-d.synced >= syncEveryBytes {
		d.synced, err = d.bytes, d.file.Sync()
		crashpoint.Reach("checkpoint-partly-written")
	}
	return n, err
}

// install gives a draft its name, all or nothing.
func (f *Folder) install(d *draft, name string) error {
	if err := d.file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(d.file.Name(), filepath.Join(f.path, name)); err != nil {
		return err
	}
	d.installed = true
	return f.handle.Sync()
}

// discard closes the file, which is synced or no longer matters.
func (d *draft) discard() {
	if d == nil {
		return
	}
	if !d.installed {
		_ = os.Remove(d.file.Name())
	}
	_ = d.file.Close()
}

func (f *Folder) draftLog(c *protocol.Checkpoint) (*draft, error) {
	d, err := f.newDraft()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(d.writeCheckpoint(c), d.file.Sync()); err != nil {
		d.discard()
		return nil, err
	}
	d.checkpoint = c
	return d, nil
}

// Prepare writes a checkpoint while entries still go to the old log, so that the
// Write that then replaces the log has only the latest entries to add.
func (f *Folder) Prepare(c *protocol.Checkpoint) error {
	d, err := f.draftLog(c)
	if err == nil {
		f.prepared.Swap(d).discard()
	}
	return err
}

func (f *Folder) replaceLog(w *protocol.Write) (err error) {
	d := f.prepared.Load()
	if d == nil || d.checkpoint != w.Replace || !f.prepared.CompareAndSwap(d, nil) {
		if d, err = f.draftLog(w.Replace); err != nil {
			return err
		}
	}
	if err = d.writeEntries(w.Entries); err == nil {
		crashpoint.Reach("log-drafted")
		err = f.install(d, logFile)
	}
	if err != nil {
		d.discard()
		return err
	}
	crashpoint.Reach("log-replaced")
	go f.log.discard() // freeing a large file's blocks takes a while
	f.log = d
	return nil
}
