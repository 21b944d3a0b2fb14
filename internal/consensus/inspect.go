package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// bestLog returns the highest sound log in which this seat is a voter, or nil.
// A learner's log never counted towards a quorum, so nothing rests on it.
func (f *folder) bestLog(cfg Config) *diskLog {
	var best *diskLog
	for _, path := range f.logs() {
		log, err := readLog(path)
		if err == nil && (!log.voter || best != nil && best.last.compare(log.last) >= 0) {
			continue
		}
		if err == nil {
			err = log.checkDatabase(layoutOf(cfg.Cluster))
		}
		if err != nil {
			cfg.Logger.Warn("ignoring a log that cannot be used", "folder", path, "error", err)
			continue
		}
		best = &log
	}
	return best
}

// dropLearnerLogs deletes what interrupted rejoins have left.
func (f *folder) dropLearnerLogs() error {
	var err error
	for _, path := range f.logs() {
		if log, unread := readLog(path); unread == nil && !log.voter {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// checkDatabase verifies the state that the log's entries continue from. Were a
// damaged one to refound, etcd would panic, or copy the damage to every voter.
func (d diskLog) checkDatabase(keys layout) error {
	applied, err := checkBolt(datadir.ToBackendFileName(d.path), keys)
	if err == nil && applied < d.snapshot.GetIndex() { // a snapshot was received, but not yet put in place
		applied, err = checkBolt(filepath.Join(datadir.ToSnapDir(d.path), fmt.Sprintf("%016x.snap.db", d.snapshot.GetIndex())), keys)
	}
	if err == nil && (applied < d.snapshot.GetIndex() || applied > d.last.Index) {
		err = fmt.Errorf("%w: the database is at %d, but the log runs from %d to %d", ErrDamaged, applied, d.snapshot.GetIndex(), d.last.Index)
	}
	return err
}

// checkBolt reads all of a database, and returns the raft index that it has reached.
func checkBolt(path string, keys layout) (applied uint64, err error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return 0, nil
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped, and its offsets may be anything
	defer asError(&err)
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	audit := audit{keys: keys}
	err = db.View(func(tx *bolt.Tx) error { return tx.ForEach(audit.bucket) })
	return audit.applied, err
}

// audit walks a database in order.
type audit struct {
	keys    layout
	applied uint64
	version int64 // of the last entry seen
}

func (a *audit) bucket(name []byte, b *bolt.Bucket) error {
	return b.ForEach(func(key, value []byte) error {
		sound := true
		switch {
		case !bytes.Equal(b.Get(key), value): // the way down the tree is damaged
			sound = false
		case bytes.Equal(name, schema.Key.Name()):
			sound = mvcc.IsTombstone(key) || a.write(mvcc.BytesToRev(key), value)
		case bytes.Equal(name, schema.Members.Name()):
			sound = jsontext.Value(value).IsValid()
		case bytes.Equal(name, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
			a.applied = binary.BigEndian.Uint64(value)
		}
		if !sound {
			return fmt.Errorf("%w: at %x in bucket %q", ErrDamaged, key, name)
		}
		return nil
	})
}

// write reports whether a stored write is sound, and this cluster's.
func (a *audit) write(at mvcc.Revision, stored []byte) bool {
	var kv mvccpb.KeyValue
	if proto.Unmarshal(stored, &kv) != nil || kv.ModRevision != at.Main || !bytes.HasPrefix(kv.Key, []byte(a.keys.root)) {
		return false
	}
	if string(kv.Key) == a.keys.entry {
		if a.version != 0 && kv.Version != a.version+1 {
			return false
		}
		a.version = kv.Version
	}
	_, err := unseal(string(kv.Key), kv.Value)
	return err == nil
}
