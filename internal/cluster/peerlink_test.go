package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/peer"
)

func TestAPeerWhoseReplyIsLateIsAliveWhileItsBytesArrive(t *testing.T) {
	for _, c := range []struct{ arriveFor, aliveFor time.Duration }{
		{0, aliveWithin}, {time.Second, time.Second}, {time.Hour, lateReplyWithin},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, began := newHealth("a"), time.Now()
			p.ArrivedWithin = func(string, time.Duration) bool { return time.Since(began) < c.arriveFor }
			for p.hear(map[string]beat{"b": working}); len(p.Peers()) > 0; p.survey() {
				time.Sleep(beatPace)
				p.link("b").listen()
			}
			if alive := time.Since(began); alive != c.aliveFor {
				t.Errorf("with bytes for %v, it was alive for %v", c.arriveFor, alive)
			}
		})
	}
}

// wire is a mesh that gives all to one other validator, and counts the bytes.
type wire struct {
	from  string
	to    *Health
	bytes int
}

func (*wire) Handle(peer.Channel, peer.Handler) {}

func (w *wire) Send(_ string, _ peer.Channel, message []byte) {
	w.bytes += len(message)
	w.to.receive(w.from, message)
}

func TestALongListOfWorkLeavesRoomOnAFullStream(t *testing.T) {
	const workBytes, beats = 20 * workBytesPerBeat, 100
	for full, lists := range map[bool]int{false: beats, true: beats / 20} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newHealth("a"), newHealth("b")
			a.hear(map[string]beat{"b": working})
			b.hear(map[string]beat{"a": working})
			replies := &wire{from: "b", to: a}
			b.Mesh, b.IsFull = replies, func(string) bool { return full }
			b.StartWork()
			b.SetWork(make([]byte, workBytes))
			for range beats {
				b.receive("a", a.beat().encode())
				if workers := a.Workers(); len(workers) != 1 || len(workers[0].Work) != workBytes {
					t.Fatal("the peer, or its work, is not known")
				}
				time.Sleep(beatPace)
			}
			if sent := replies.bytes / workBytes; sent != lists {
				t.Errorf("with full %t, the list was sent %d times", full, sent)
			}
		})
	}
}
