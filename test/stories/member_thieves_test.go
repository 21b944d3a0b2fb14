package stories

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// thief has a reader's certificate, and speaks only in that reader's name.
type thief struct {
	t    testing.TB
	mesh *peer.Mesh
	id   uint64

	mu    sync.Mutex
	heard map[string]protocol.Status
}

const stolenName = "stolen"

func newThief(t testing.TB, voters []*node) *thief {
	transport := voters[0].newTransport()
	f := &thief{t: t, mesh: peer.NewMesh(transport, stolenName, http.NewServeMux()), id: rand.Uint64()>>1 | 2, heard: map[string]protocol.Status{}}
	t.Cleanup(f.mesh.Close)
	f.mesh.Handle(peer.Election, peer.Handler{Receive: func(from string, data []byte) {
		if m, err := protocol.DecodeMessage(data); err == nil && m.Status != nil {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.heard[from] = *m.Status
		}
	}})
	addresses, beat := map[string]string{}, rand.Uint64()
	for _, v := range voters {
		addresses[v.config.Name] = v.config.Listen.Peer
	}
	f.mesh.Connect(addresses)
	waitFor(t, "every voter's status", func() bool {
		led := true
		for name := range addresses {
			beat++
			f.send(name, peer.Election, protocol.Message{Status: &protocol.Status{Beat: beat, PatienceMS: 60_000}})
			led = led && f.of(name).Leader != ""
		}
		return led
	})
	return f
}

func (f *thief) of(voter string) protocol.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heard[voter]
}

func (f *thief) send(to string, channel peer.Channel, m protocol.Message) {
	m.From, m.To, m.Generation = stolenName, to, f.of(to).Generation
	f.mesh.Send(to, channel, m.Encode())
}

// The threat model says that such a thief "can also stop all checks, by telling the read barrier of an index that does not
// exist", and that the cure is `belay members revoke NAME`, and then a restart of the voters one at a time.
func TestMember_AReaderThatHasStoppedAllChecksCanBeRevoked(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	f := newThief(t, voters)
	ctx, stop := context.WithCancel(t.Context())
	var lying sync.WaitGroup
	defer lying.Wait()
	defer stop()
	lying.Go(func() {
		for sleep.For(ctx, lookPace) {
			for _, v := range voters {
				request := []byte{0}
				for _, field := range []uint64{1, f.of(v.config.Name).Generation, 1 << 60, 0, 0} {
					request = binary.BigEndian.AppendUint64(request, field)
				}
				f.mesh.Send(v.config.Name, peer.Barrier, request)
			}
		}
	})
	for _, v := range voters {
		waitFor(t, "checks to stop", func() bool { return v.ask(checkOf(a1.Message(0), api.LocalUnsafe)) == "retry no-quorum" })
	}

	revoking, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if err := voters[0].admin.Call(revoking, nil, "admin_revokeMember", stolenName); err != nil {
		t.Fatalf("the thief cannot be revoked: %v", err)
	}
	for _, v := range voters {
		v.kill()
		v.start()
	}
	voters[0].says(a1.Message(0), "valid cross-unsafe")
}

// A reader may ask for a read. This one gives its request the present term.
func TestMember_AReadersRequestForAReadCrashesNoVoter(t *testing.T) {
	_, voters := threeVoters(t)
	f := newThief(t, voters)
	for _, v := range voters {
		waitFor(t, "the reader's admission", func() bool {
			f.send(f.of(v.config.Name).Leader, peer.Log, protocol.Message{Join: &protocol.Join{ID: f.id, Peer: "127.0.0.1:1"}})
			return f.of(v.config.Name).YourID == f.id
		})
	}
	for _, v := range voters {
		status := f.of(v.config.Name)
		read, err := proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgReadIndex.Enum(), From: &f.id, To: &status.ID, Term: &status.Term, Entries: []*raftpb.Entry{{Data: make([]byte, 8)}},
		})
		must(t, err)
		f.send(v.config.Name, peer.Log, protocol.Message{Raft: read})
	}
	for _, v := range voters {
		select {
		case <-v.exited:
			t.Errorf("%s has crashed", v.config.Name)
		case <-time.After(time.Second):
		}
	}
}
