package raftlog

import (
	"context"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// raftOf reaches into etcd for its raft node, whose status etcd offers only as one expvar for
// the whole process. Should a later etcd move the field, every test that starts a member fails.
func raftOf(server *etcdserver.EtcdServer) raft.Node {
	return *(*raft.Node)(reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("Node").Addr().UnsafePointer())
}

// mayCampaign reports whether raft knows all committed entries to be applied. A candidate
// looks through the others, and panics if etcd has applied and dropped one without telling it yet.
func (m *member) mayCampaign() bool {
	status := m.raft.Status()
	return status.Applied >= status.GetCommit()
}

// campaign starts an election now. It is the message with which a leader hands over, and
// can never break raft's safety: the candidate still needs the best log and a majority.
func (m *member) campaign(ctx context.Context) {
	id := m.id()
	_ = m.server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &id, To: &id}) // fails only when stopping
}

// leadAlone makes a member that was started alone the leader, without waiting out an election timeout.
func (m *member) leadAlone(ctx context.Context) error {
	return until(ctx, retryPause, func() bool {
		elected := m.server.LeaderChangedNotify()
		if m.mayCampaign() {
			m.campaign(ctx)
			sleep.Unless(ctx, retryPause, elected)
		}
		return m.leads()
	})
}
