package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/latest"
)

// A folder holds:
//
//	seat         a folderState in JSON, sealed
//	etcd-ID/     the data of one etcd member; there are two while a voter rejoins
const (
	stateFile = "seat"
	logPrefix = "etcd-"
)

// folderState is what a validator remembers outside etcd.
type folderState struct {
	Cluster, Name string
	// Founding is the mark that Found leaves. It counts as an empty log, so a
	// restored copy of it is just another old disk. It goes once there is a real log.
	Founding bool
	// Restored is the operator's word that this folder's log may refound the
	// cluster, though most seats have none. It goes likewise.
	Restored bool
	// Promise is the highest term that this seat has let a refounding take.
	Promise uint64
	Seats   seats
}

// folder is a validator's folder, locked against other processes.
type folder struct {
	path    string
	handle  *os.File // holds the lock
	used    bool     // before it was opened
	state   latest.Value[folderState]
	writing sync.Mutex
}

// Found marks a voter's folder for the founding of a new cluster, which happens when
// all of the voters run with marked folders. It refuses a folder that has been used.
func Found(cfg Config) error {
	f, err := lockFolder(cfg.withDefaults())
	if err != nil {
		return err
	}
	if f.used {
		err = fmt.Errorf("%s has been used already; a cluster is founded only once", cfg.Dir)
	} else {
		err = f.update(func(s *folderState) { s.Founding = true })
	}
	return errors.Join(err, f.close())
}

// openFolder locks a folder, and claims it for the cluster.
func openFolder(cfg Config) (*folder, error) {
	f, err := lockFolder(cfg)
	if err != nil {
		return nil, err
	}
	if err := f.write(f.state.Load()); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// lockFolder changes nothing in a folder that exists.
func lockFolder(cfg Config) (*folder, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	handle, err := os.Open(cfg.Dir)
	if err != nil {
		return nil, err
	}
	f := &folder{path: cfg.Dir, handle: handle}
	if err = syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("%s is in use by a running validator: %w", cfg.Dir, err)
	} else {
		err = f.load(cfg)
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

func (f *folder) load(cfg Config) error {
	state := folderState{Cluster: cfg.Cluster, Name: cfg.Name}
	sealed, err := os.ReadFile(filepath.Join(f.path, stateFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.used = err == nil
	logs, err := f.logs()
	if err != nil {
		return err
	}
	f.used = f.used || len(logs) > 0
	if data, err := unseal(stateFile, sealed); err == nil {
		if err := json.Unmarshal(data, &state); err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
	} else if f.used {
		cfg.Logger.Warn("the folder's seat file is missing or damaged; going on without it", "folder", f.path)
	}
	if state.Cluster != cfg.Cluster || state.Name != cfg.Name {
		return fmt.Errorf("%s belongs to validator %q of cluster %q, not to %q of %q",
			f.path, state.Name, state.Cluster, cfg.Name, cfg.Cluster)
	}
	if state.Seats.Version == 0 {
		state.Seats.Voters = cfg.Voters
	}
	f.state.Store(state)
	return nil
}

// update changes the state. It is on disk before anyone can see it.
func (f *folder) update(change func(*folderState)) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	state := f.state.Load()
	before := encode(state)
	change(&state)
	if bytes.Equal(encode(state), before) {
		return nil
	}
	if err := f.write(state); err != nil {
		return err
	}
	f.state.Store(state)
	return nil
}

func (f *folder) write(state folderState) error {
	path := filepath.Join(f.path, stateFile)
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(seal(stateFile, encode(state)))
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return f.rename(draft.Name(), path)
}

func (f *folder) rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return f.handle.Sync()
}

func (f *folder) logPath(memberID uint64) string {
	return filepath.Join(f.path, fmt.Sprintf("%s%016x", logPrefix, memberID))
}

// logs lists the etcd folders.
func (f *folder) logs() ([]string, error) {
	entries, err := os.ReadDir(f.path)
	var paths []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), logPrefix) {
			paths = append(paths, filepath.Join(f.path, entry.Name()))
		}
	}
	return paths, err
}

// keepOnly deletes every etcd folder but one, which must hold all that they did.
func (f *folder) keepOnly(path string) error {
	logs, err := f.logs()
	err = errors.Join(err, f.update(func(s *folderState) { s.Founding, s.Restored = false, false }))
	for _, other := range logs {
		if other != path {
			err = errors.Join(err, os.RemoveAll(other))
		}
	}
	return err
}

func (f *folder) close() error {
	if err := f.handle.Close(); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}
