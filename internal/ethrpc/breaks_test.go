package ethrpc

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAHeadOnANewWebSocketFollowsABreak(t *testing.T) {
	n := newNode(t)
	c := follow(t, "http", n)
	node, head := c.Nodes().Nodes[0], n.add()
	var before uint64
	eventually(t, func() bool { // A starved machine may give a connection up as slow.
		before = node.Breaks()
		wantHead(t, c, head)
		return node.Breaks() == before
	})
	n.hangUp()
	eventually(t, func() bool {
		_, err := node.Head(t.Context())
		return err == nil && node.Breaks() > before
	})
}

func TestANodeThatClosesEachConnectionHasNoBreakForThat(t *testing.T) {
	n := newNode(t, "websocket", "keep-alive")
	c := follow(t, "http", n)
	for range 5 {
		wantHead(t, c, n.add())
	}
	if breaks := c.Nodes().Nodes[0].Breaks(); breaks != 1 {
		t.Errorf("it has had %d breaks, and not only the one before its first reply", breaks)
	}
}

// A proxy keeps the connection open throughout.
func TestTheServersDateShowsABreakThatTheValidatorsClocksMissed(t *testing.T) {
	const pace = 100 * time.Millisecond
	for suspended, want := range map[time.Duration]uint64{0: 0, 1200 * time.Millisecond: 1, time.Hour: 1} {
		for polls := 20; polls < 30; polls++ {
			var replies headReplies
			c, ours, theirs := new(conn), time.Unix(1000, 0), time.Unix(5000, 1)
			poll := func() (breaks uint64) {
				ours, theirs = ours.Add(pace), theirs.Add(pace)
				replies.note(headReply{conn: c, asked: ours, answered: ours, date: theirs.Truncate(time.Second)})
				return replies.breaks - 1
			}
			for range polls {
				poll()
			}
			theirs = theirs.Add(suspended)
			if got := poll(); got != want {
				t.Errorf("a suspension of %v after %d polls gives %d breaks", suspended, polls, got)
			}
		}
	}
}

// A node is often slow just as it rewinds. Here its first reply waits until the second call has had its own.
func TestALowerHeadThatComesLateFollowsNoBreak(t *testing.T) {
	eventually(t, func() bool { // On a starved machine the first reply can take a second, which is a break.
		n := newNode(t)
		c := follow(t, "http", n)
		node := c.Nodes().Nodes[0]
		wantHead(t, c, n.add())
		n.rewind(0)
		var calls atomic.Int32
		n.with(func() {
			n.tamper = func(method string, reply []byte) []byte {
				if method != "eth_chainId" && calls.Add(1) == 1 {
					n.mu.Unlock()
					defer n.mu.Lock()
					eventually(t, func() bool { return calls.Load() > 1 })
					time.Sleep(patience)
				}
				return reply
			}
		})
		before := node.Breaks()
		wantHead(t, c, n.branch[0].want())
		return node.Breaks() == before
	})
}
