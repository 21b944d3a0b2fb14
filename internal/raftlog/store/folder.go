// Package store keeps a validator's part of the agreed log on disk. Its folder holds:
//
//	state     whose folder it is, and a protocol.State
//	log       a voter's checkpoint, and the entries after it
//	reserve   room for the next state, should the disk be full
//	draft-*   files that are being written, to be renamed to the state or the log
//
// The log is one file, so that a copy taken at any moment is a valid log, only older.
// It is used only for a bootstrap or a recovery, and is never appended to after a restart.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

const (
	stateFile = "state"
	logFile   = "log"
)

// Owner is the validator that a folder belongs to, for life.
type Owner struct{ Cluster, Name string }

// stateVersion is the first byte of the state file's payload, before its JSON. Release de916af3 wrote none, and
// refuses a folder that has one. It would otherwise skip the records in the log that it cannot read.
const stateVersion = 2

type savedState struct {
	Owner Owner
	State protocol.State
}

// Folder is a validator's folder, locked against other processes.
// Only [Folder.Prepare] and [Folder.Load] may be called beside another of its methods.
type Folder struct {
	// State is as it was when the folder was opened.
	State protocol.State

	path     string
	owner    Owner
	claimed  bool // the state file names the owner
	logger   *slog.Logger
	handle   *os.File // holds the lock
	log      *draft   // in place, and open for more entries
	prepared atomic.Pointer[draft]
}

// Open locks a folder, and changes nothing in it. It refuses one that belongs to another owner, or has another format.
func Open(path string, owner Owner, logger *slog.Logger) (*Folder, error) {
	if err := durable.MkdirAll(path); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &Folder{path: path, owner: owner, logger: logger, handle: handle}
	if err = syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("%s is in use by a running validator: %w", path, err)
	} else {
		err = errors.Join(f.readState(), f.checkLog())
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return f, nil
}

func (f *Folder) readState() error {
	file, err := os.ReadFile(filepath.Join(f.path, stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	records, err := readRecords(file)
	if err != nil {
		f.logger.Warn("the folder's state file is damaged; going on without it", "folder", f.path)
		return nil //nolint:nilerr // no disk is trusted, so this is only another wrong one
	}
	saved, err := decodeState(records[0])
	if err != nil {
		return fmt.Errorf("%s is left as it was: %w", f.path, err)
	}
	if saved.Owner != f.owner {
		return fmt.Errorf("%s belongs to validator %q of cluster %q, not to %q of %q",
			f.path, saved.Owner.Name, saved.Owner.Cluster, f.owner.Name, f.owner.Cluster)
	}
	f.State, f.claimed = saved.State, true
	return nil
}

func decodeState(payload []byte) (saved savedState, _ error) {
	if len(payload) > 0 && payload[0] != '{' {
		if payload[0] > stateVersion {
			return saved, format.Later("the state file", uint64(payload[0]), stateVersion)
		}
		payload = payload[1:]
	}
	if err := json.Unmarshal(payload, &saved, json.RejectUnknownMembers(true)); err != nil { // Its checksum is right.
		return saved, fmt.Errorf("%w: the state file: %w", format.ErrLater, err)
	}
	return saved, nil
}

func (f *Folder) has(name string) bool {
	_, err := os.Lstat(filepath.Join(f.path, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// HasLog reports whether the folder has a log, whole or not.
func (f *Folder) HasLog() bool { return f.has(logFile) }

// checkLog fails if the log has another format. One that is missing or damaged is left to [Folder.Load].
func (f *Folder) checkLog() error {
	file, _ := os.ReadFile(filepath.Join(f.path, logFile))
	if _, err := Decode(file); err != nil && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%s is left as it was: %w", f.path, err)
	}
	return nil
}

// Claim writes the owner's name in the folder if it is not there, and deletes the drafts that a crash has left.
func (f *Folder) Claim() error {
	drafts, err := fs.Glob(os.DirFS(f.path), draftPattern)
	for _, name := range drafts {
		err = errors.Join(err, os.Remove(filepath.Join(f.path, name)))
	}
	if f.claimed {
		return err
	}
	// The folder itself may be new, and must outlast a loss of power too.
	parent := filepath.Dir(f.path)
	return errors.Join(err, f.writeState(f.State), syncFolder(parent), syncFolder(filepath.Dir(parent)))
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) { // so it is not one that Belay has just written in
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Load returns the log, or nil if there is none or it is damaged. It fails if the system will not let it be read.
func (f *Folder) Load() (*protocol.Log, error) {
	path := filepath.Join(f.path, logFile)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("cannot read %s; put that right or, if the disk is lost, start on an empty folder: %w", path, err)
	}
	log, err := Decode(file)
	if err != nil {
		f.logger.Warn("ignoring a log that cannot be used", "file", path, "error", err)
	}
	return log, nil
}

// Write returns once w is durable. After an error the log must be replaced before it takes more entries.
func (f *Folder) Write(w *protocol.Write) error {
	if w.State != nil {
		if err := f.withReserve(func() error { return f.writeState(*w.State) }); err != nil {
			return err
		}
		crashpoint.Reach("state-written")
	}
	switch {
	case w.Replace != nil:
		return f.replaceLog(w)
	case len(w.Entries) > 0:
		return errors.Join(f.log.writeEntries(w.Entries), f.log.file.Sync())
	}
	return nil
}

func (f *Folder) writeState(state protocol.State) error {
	payload, err := json.Marshal(savedState{f.owner, state})
	if err != nil {
		return err
	}
	d, err := f.newDraft()
	if err != nil {
		return err
	}
	defer d.discard()
	if err := d.write(append([]byte{stateVersion}, payload...)); err != nil {
		return err
	}
	return f.install(d, stateFile)
}

// LogBytes returns the size of the log's file.
func (f *Folder) LogBytes() int64 {
	if f.log == nil {
		return 0
	}
	return f.log.bytes
}

// Close releases the folder.
func (f *Folder) Close() error {
	f.prepared.Swap(nil).discard()
	f.log.discard()
	return f.handle.Close()
}
