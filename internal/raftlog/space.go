package raftlog

import (
	"errors"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

const (
	// noQuota leaves the disk as the only limit. Past a quota, etcd refuses every write until an
	// operator steps in: a halt, and also the finality and the checkpoint that would make room.
	noQuota = -1

	// The database is rewritten once it is this large, and sparseFactor times what it holds.
	// Between checkpoints of a steady size it never gets so sparse.
	shrinkAboveBytes = 32 << 20
	sparseFactor     = 8
)

// shrinkIfSparse gives back the room that large checkpoints took. The file never shrinks of
// itself, and all of it is sent to each voter that rejoins. The member stalls while the rest is copied.
func (s *seat) shrinkIfSparse(m *member) {
	db := m.server.Backend()
	size := db.Size()
	if m.shrinkFailed || size < max(shrinkAboveBytes, sparseFactor*db.SizeInUse()) {
		return
	}
	if m.members().first(func(other memberInfo) bool { return !other.Voter }).ID != 0 {
		return // it would stall until the file has been sent to that learner
	}
	err := errors.Join(m.server.Defragment(), syncFolder(datadir.ToSnapDir(m.path)))
	if m.shrinkFailed = err != nil; m.shrinkFailed {
		s.cfg.Logger.Warn("cannot shrink etcd's database; a restart will try again", "error", err)
		return
	}
	s.cfg.Logger.Info("agreed log: shrank the database", "from_bytes", size, "to_bytes", db.Size())
}
