package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"

	"github.com/go-json-experiment/json"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// audit walks etcd's database in order. The log's own values have checksums. etcd's
// bookkeeping has none, so it is held to the forms that etcd can read without a panic.
type audit struct {
	keys     layout
	applied  uint64 // the raft index that the database has reached
	version  int64  // of the last entry seen
	revision int64  // of the last write seen
}

var (
	versionForm = regexp.MustCompile(`^3\.\d+\.\d+$`)
	bucketForm  = regexp.MustCompile(`^(key|meta|members|members_removed|cluster|lease|alarm|auth|authUsers|authRoles)$`)
)

func (a *audit) database(db *bolt.DB) error {
	return db.View(func(tx *bolt.Tx) error { return tx.ForEach(a.bucket) })
}

func (a *audit) bucket(name []byte, b *bolt.Bucket) error {
	if b == nil || !bucketForm.Match(name) {
		return fmt.Errorf("%w: bucket %q", ErrDamaged, name)
	}
	return b.ForEach(func(key, value []byte) error {
		// Get takes the way down the tree, which the walk does not.
		if !bytes.Equal(b.Get(key), value) || !a.pair(string(name), key, value) {
			return fmt.Errorf("%w: at %x in bucket %q", ErrDamaged, key, name)
		}
		return nil
	})
}

func (a *audit) pair(bucket string, key, value []byte) bool {
	switch bucket {
	case "key":
		return a.write(key, value)
	case "members":
		var m membership.Member
		if json.Unmarshal(value, &m, json.RejectUnknownMembers(true)) != nil {
			return false
		}
		_, err := types.NewURLs(m.PeerURLs)
		return err == nil && m.ID.String() == string(key)
	case "members_removed":
		_, err := types.IDFromString(string(key))
		return err == nil && string(value) == "removed" // a damaged length reaches beyond the file
	}
	switch bucket + "/" + string(key) {
	case "meta/consistent_index":
		a.applied = binary.BigEndian.Uint64(value)
		return len(value) == 8
	case "meta/term", "auth/authRevision":
		return len(value) == 8
	case "meta/confState":
		return json.Unmarshal(value, new(raftpb.ConfState), json.RejectUnknownMembers(true)) == nil
	case "meta/scheduledCompactRev", "meta/finishedCompactRev":
		return mvcc.BytesToRev(value).Main <= a.revision // the key bucket comes first
	case "meta/storageVersion", "cluster/clusterVersion":
		return versionForm.Match(value)
	}
	return false // with no quota, leases or users, etcd has nothing else to write
}

// write reports whether a stored write is sound, and this cluster's.
func (a *audit) write(key, stored []byte) bool {
	var kv mvccpb.KeyValue
	if proto.Unmarshal(stored, &kv) != nil || !bytes.HasPrefix(kv.Key, []byte(a.keys.root)) {
		return false
	}
	if a.revision = mvcc.BytesToRev(key).Main; mvcc.IsTombstone(key) {
		return true
	}
	if string(kv.Key) == a.keys.entry {
		if a.version != 0 && kv.Version != a.version+1 {
			return false
		}
		a.version = kv.Version
	}
	_, err := unseal(string(kv.Key), kv.Value)
	return err == nil && kv.ModRevision == a.revision
}
