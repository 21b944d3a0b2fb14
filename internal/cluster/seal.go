package cluster

import (
	"slices"

	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// sealing is what a replica has applied, and may not publish until it is sealed. See [safety.Seal].
type sealing struct {
	safety.Unsealed
	// before has the snapshot from just before each unsealed notice, oldest first.
	before []Snapshot
	// applied is the newest snapshot, if before is not empty.
	applied Snapshot
	// appended is the last seal that this validator has appended.
	appended safety.Seal
}

// note is called after each record, with the snapshot from before it.
func (s *sealing) note(before *Snapshot) {
	if due := len(s.Due()); due > len(s.before) {
		s.before = append(s.before, *before)
	} else {
		s.before = slices.Delete(s.before, 0, len(s.before)-due)
	}
}

// newest returns the snapshot to which the next entry is applied.
func (r *Replica) newest() Snapshot {
	if len(r.sealing.before) > 0 {
		return r.sealing.applied
	}
	return *r.Load()
}

// holdBack takes the newest snapshot, and returns the one to publish.
func (r *Replica) holdBack(applied Snapshot) Snapshot {
	s := &r.sealing
	if len(s.before) == 0 {
		s.applied = Snapshot{}
		return applied
	}
	s.applied = applied
	return s.before[0]
}

// appendSeal appends the seal that is due, if any is.
//
// Every validator appends it at once. The leader is the first to apply a notice, so its seal takes one round. The
// others' seals reach the next leader if it is lost, so nobody needs a timer.
func (r *Replica) appendSeal() {
	s := &r.sealing
	if due := s.Due(); len(due) > 0 && due[len(due)-1] != s.appended {
		seal := due[len(due)-1]
		s.appended = seal
		crashpoint.Reach("before-seal")
		go func() { _, _ = r.log.Append(r.following, safety.Encode(&seal)) }() // It tries until the replica stops.
	}
}

// lastEndOfUnsealed returns the place of the last entry that may seal or drop notices, or -1. No seal is appended
// before that entry, or a validator that replays the log would append one for each notice in it.
func lastEndOfUnsealed(entries []raftlog.Entry) int {
	k := len(entries) - 1
	for k >= 0 && !safety.MayEndUnsealed(entries[k].Data) {
		k--
	}
	return k
}
