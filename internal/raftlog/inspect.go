package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// bestLog returns the highest sound log in which this seat is a voter, or nil.
// A learner's log never counted towards a quorum, so nothing rests on it.
// It fails if a log is out of reach: that may be the last copy of a write, and is not yet lost.
func (f *folder) bestLog(cfg Config) (*diskLog, error) {
	paths, err := f.logs()
	if err != nil {
		return nil, err
	}
	var best *diskLog
	for _, path := range paths {
		log, err := readLog(path)
		if err == nil && (!log.voter || best != nil && best.last.compare(log.last) >= 0) {
			continue
		}
		if err == nil {
			err = log.checkDatabase(layoutOf(cfg.Cluster))
		}
		switch {
		case err == nil:
			best = &log
		case outOfReach(err):
			return nil, fmt.Errorf("cannot read %s; put that right or, if the disk is lost, start on an empty folder: %w", path, err)
		default:
			cfg.Logger.Warn("ignoring a log that cannot be used", "folder", path, "error", err)
		}
	}
	return best, nil
}

// outOfReach tells the system's refusals, as for want of a permission or of file
// descriptors, from errors that say something about what a folder holds.
func outOfReach(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT || errors.Is(err, bolterrors.ErrTimeout)
}

// dropLearnerLogs deletes what interrupted rejoins have left.
func (f *folder) dropLearnerLogs() error {
	paths, err := f.logs()
	for _, path := range paths {
		if log, unread := readLog(path); unread == nil && !log.voter {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// databases are the member's own, and the one that came with its snapshot, if it
// stopped before putting that in place. Either may be missing.
func (d diskLog) databases() (own, received string) {
	return datadir.ToBackendFileName(d.path), filepath.Join(datadir.ToSnapDir(d.path), fmt.Sprintf("%016x.snap.db", d.snapshot.GetIndex()))
}

// checkDatabase verifies the state that the log's entries continue from. Were a
// damaged one to refound, etcd would panic, or copy the damage to every voter.
func (d diskLog) checkDatabase(keys layout) error {
	own, received := d.databases()
	a := audit{keys: keys}
	err := readBolt(own, a.database)
	if err == nil && a.applied < d.snapshot.GetIndex() {
		a = audit{keys: keys}
		err = readBolt(received, a.database)
	}
	if err == nil && (a.applied < d.snapshot.GetIndex() || a.applied > d.last.Index) {
		err = fmt.Errorf("%w: the database is at %d, but the log runs from %d to %d", ErrDamaged, a.applied, d.snapshot.GetIndex(), d.last.Index)
	}
	return err
}

// rewriteDatabases copies the keys and values, which checkDatabase has seen, into new
// files. Damage to the rest of a page shows only when etcd frees or splits it, as a crash.
func (d diskLog) rewriteDatabases() error {
	own, received := d.databases()
	for _, path := range []string{own, received} {
		draft := filepath.Join(filepath.Dir(path), "tmp-rewrite") // etcd deletes what is left under such a name
		err := readBolt(path, func(old *bolt.DB) error {
			if err := os.RemoveAll(draft); err != nil {
				return err
			}
			fresh, err := bolt.Open(draft, 0o600, &bolt.Options{NoFreelistSync: true})
			if err != nil {
				return err
			}
			if err := errors.Join(bolt.Compact(fresh, old, 64<<20), fresh.Close()); err != nil {
				return err
			}
			return errors.Join(os.Rename(draft, path), syncFolder(filepath.Dir(path)))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readBolt does nothing if there is no database yet.
func readBolt(path string, read func(*bolt.DB) error) (err error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped, and its offsets may be anything
	defer asError(&err)
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	if err := db.View(checkPages); err != nil {
		return err
	}
	return read(db)
}
