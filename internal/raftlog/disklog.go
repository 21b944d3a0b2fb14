package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// position is the last entry of a raft log. Of two logs, the one with the higher
// position holds every committed entry that the other does.
type position struct{ Term, Index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// diskLog is the write-ahead log of a stopped etcd member.
type diskLog struct {
	path     string
	snapshot *walpb.Snapshot // where it begins
	last     position        // uncommitted entries included
	term     uint64          // the highest that the member saw
	voter    bool            // whether the log itself shows the member's promotion
}

// newID returns an ID for an etcd member or cluster.
func newID() uint64 { return rand.Uint64() | 1 }

// createLog makes the folder of a new member. etcd could, but it would first ask each
// member for its version, and sit out some 20 s of timeouts on a silent one.
func createLog(path string, clusterID, memberID uint64, entries ...*raftpb.Entry) error {
	if err := os.MkdirAll(datadir.ToMemberDir(path), 0o700); err != nil {
		return err
	}
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &memberID, ClusterID: &clusterID})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(path), metadata)
	if err != nil {
		return err
	}
	err = errors.Join(w.Save(&raftpb.HardState{}, entries), w.Close())
	return errors.Join(err, syncFolder(datadir.ToMemberDir(path)), syncFolder(path), syncFolder(filepath.Dir(path)))
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// createFirstLog makes the log of a new cluster, whose only voter is self.
func createFirstLog(path string, self membership.Member) (diskLog, error) {
	change, err := proto.Marshal(&raftpb.ConfChange{
		Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(self.ID)), Context: encode(self),
	})
	if err != nil {
		return diskLog{}, err
	}
	first := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(1)), Index: new(uint64(1)), Data: change}
	if err := createLog(path, newID(), uint64(self.ID), first); err != nil {
		return diskLog{}, err
	}
	return readLog(path)
}

// readLog changes nothing. A torn last write is left out, as it was never acknowledged.
func readLog(path string) (log diskLog, err error) {
	defer asError(&err)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(path))
	if err != nil {
		return log, err
	}
	if len(snapshots) == 0 {
		return log, errors.New("the write-ahead log has no beginning")
	}
	log = diskLog{path: path, snapshot: snapshots[len(snapshots)-1]}
	w, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(path), log.snapshot)
	if err != nil {
		return log, err
	}
	defer w.Close()
	metadata, state, entries, err := w.ReadAll()
	if err != nil {
		return log, err
	}
	var owner pb.Metadata
	if err := proto.Unmarshal(metadata, &owner); err != nil {
		return log, err
	}
	log.last = position{log.snapshot.GetTerm(), log.snapshot.GetIndex()}
	log.voter = slices.Contains(log.snapshot.GetConfState().GetVoters(), owner.GetNodeID())
	for _, entry := range entries {
		log.last = position{entry.GetTerm(), entry.GetIndex()}
		var change raftpb.ConfChange
		if entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, &change) == nil && change.GetNodeId() == owner.GetNodeID() {
			log.voter = change.GetType() == raftpb.ConfChangeAddNode
		}
	}
	log.term = max(state.GetTerm(), log.last.Term)
	return log, nil
}

// asError turns a panic into an error. etcd's readers panic on damaged files.
func asError(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v", ErrDamaged, cause)
	}
}

// commitAll ends the log with an entry of the given term, and declares it committed.
// Left to itself, ForceNewCluster drops all above the commit index that this member
// happened to know, and with it writes that the leader had acknowledged.
func (d diskLog) commitAll(term uint64) error {
	w, err := d.openToWrite()
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), datadir.ToWALDir(d.path)) {
		w, err = d.openToWrite()
	}
	if err != nil {
		return err
	}
	index := d.last.Index + 1
	err = w.Save(&raftpb.HardState{Term: &term, Commit: &index}, []*raftpb.Entry{{Term: &term, Index: &index}})
	return errors.Join(err, w.Close())
}

func (d diskLog) openToWrite() (*wal.WAL, error) {
	w, err := wal.Open(zap.NewNop(), datadir.ToWALDir(d.path), d.snapshot)
	if err != nil {
		return nil, err
	}
	if _, _, _, err := w.ReadAll(); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// etcdMember describes a seat to etcd.
func (c Config) etcdMember(id uint64, name, raft string) membership.Member {
	return membership.Member{
		ID:             types.ID(id),
		Attributes:     membership.Attributes{Name: name},
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{c.raftURL(raft).String()}},
	}
}
