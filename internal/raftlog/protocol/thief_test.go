package protocol_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// forge delivers a message in a reader's own name, as anybody could who has its certificate.
func (v *validator) forge(to *validator, m protocol.Message) {
	m.From, m.To, m.Generation = v.name, to.name, to.engine.Status().Generation
	to.receive(v.name, m.Encode())
}

// refuseLongMessages fails as a stream would. Whatever is too long for one closes it, each time that it is sent again.
func (w *world) refuseLongMessages(bytes int) {
	w.intercept = func(m *protocol.Message) bool {
		if length := len(m.Encode()); length > bytes {
			w.fail("a message from %s to %s has %d bytes", m.From, m.To, length)
		}
		return false
	}
}

func TestNoRaftMessageOfAReadersEndsAVoter(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	thief, id := v[3], v[3].engine.Status().ID
	thief.losePower()
	for range 5000 {
		to := v[w.random.IntN(3)]
		status, last := to.engine.Status(), to.engine.View().Applied
		any := func(likely ...uint64) *uint64 {
			likely = append(likely, 0, 1, math.MaxUint64)
			return &likely[w.random.IntN(len(likely))]
		}
		kinds := []raftpb.MessageType{raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgReadIndex, raftpb.MessageType(w.random.Int32N(30))}
		data, _ := proto.Marshal(&raftpb.Message{
			Type: &kinds[w.random.IntN(len(kinds))], From: &id, To: &status.ID, Term: any(status.Term, status.Term), LogTerm: any(status.Term),
			Index: any(last, last-1, last+1), RejectHint: any(last, last-1), Commit: any(last), Reject: new(w.random.IntN(2) == 0),
			Context: slices.Repeat([]byte{0xff}, 4*w.random.IntN(3)), Entries: []*raftpb.Entry{{Data: make([]byte, 8)}}[:w.random.IntN(2)],
		})
		if thief.forge(to, protocol.Message{Raft: data}); w.random.IntN(20) == 0 {
			to.append("a record")
			w.run(ms)
		}
	}
	w.wantAll(v[:3]...)
}

func TestAReaderCannotMakeVotersSendWhatNoStreamCarries(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 2*protocol.MaxRecordBytes)
	for name, attack := range map[string]func(thief, leader, follower *validator){
		"its address": func(thief, leader, _ *validator) {
			thief.forge(leader, protocol.Message{Join: &protocol.Join{ID: 1 << 50, Replaces: thief.engine.Status().ID, Peer: long}})
		},
		"a read, which a follower forwards": func(thief, _, follower *validator) {
			data, _ := proto.Marshal(&raftpb.Message{
				Type: raftpb.MsgReadIndex.Enum(), From: new(thief.engine.Status().ID), To: new(follower.engine.Status().ID),
				Context: []byte(long), Entries: []*raftpb.Entry{{Data: make([]byte, 8)}},
			})
			thief.forge(follower, protocol.Message{Raft: data})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, v := serving(t, 3, 1)
			leader, followers := w.leader()
			w.refuseLongMessages(protocol.MaxRecordBytes)
			attack(v[3], leader, followers[0])
			w.wantAll(v[:3]...)
		})
	}
}

// The roster changes one step at a time. The thief asks to join anew whenever it may, and so always has a step under way.
func TestAReaderThatJoinsWithoutEndKeepsOutNoVoterAndCanBeRevoked(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	thief := v[3]
	thief.losePower()
	leader, followers := w.leader()
	persist := func(what string, done func() bool) {
		w.await(what, func() bool {
			if leader.engine != nil {
				id := leader.engine.View().Roster.Named(thief.name).ID
				thief.forge(leader, protocol.Message{Join: &protocol.Join{ID: id + 1, Replaces: id}})
			}
			return done()
		})
	}
	kill(followers[0])
	start(followers[0])
	persist("a voter has rejoined", func() bool { return followers[0].engine.View().Serving })
	persist("some time has passed", func() bool { return w.now%time.Second > 900*ms })
	revoked := followers[1].change(protocol.Revoke, thief.name)
	persist("the thief is revoked", func() bool { return revoked.done })
	w.wantAll(v[:3]...)
}

// A request's ID is one more than the last, which every member can read in the log.
func TestAReaderCannotAnswerOrBlockAnothersRequest(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	thief := v[3]
	leader, followers := w.leader()
	asker, next := followers[0], w.result(followers[0].append("the first")).ID+1
	preempt := func(o *outcome) outcome {
		defer func() { next++ }()
		w.await("the request is answered", func() bool {
			thief.forge(leader, protocol.Message{Proposal: &protocol.Proposal{ID: next, Record: []byte("the thief's")}})
			return o.done
		})
		return *o
	}
	if index := preempt(asker.append("a halt")).Index; w.records[index] != "a halt" {
		w.fail("the halt was acknowledged at %d, where the log has %q", index, w.records[index])
	}
	if preempt(asker.change(protocol.Revoke, thief.name)); !slices.Contains(asker.engine.View().Membership.Revoked, thief.name) {
		w.fail("the revocation was acknowledged, and not made")
	}
}

// Every file still lists it, as files do until somebody edits them.
func TestAFormerVoterCannotChangeTheMembers(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	thief := v[2]
	w.result(v[0].change(protocol.RemoveVoter, thief.name))
	w.run(2 * time.Second)
	thief.losePower()
	alone := protocol.Membership{Version: 100, Voters: w.voters[2:], Revoked: []string{"v0", "v1"}}
	for _, to := range v[:2] {
		thief.forge(to, protocol.Message{Status: &protocol.Status{Beat: w.random.Uint64(), Membership: alone, PatienceMS: 1000}})
	}
	w.wantAll(v[:2]...)
}
