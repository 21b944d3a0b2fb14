package cluster

import (
	"bufio"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog"
)

// peerLink is the stream to one peer.
type peerLink struct {
	pulse      *Health
	name, addr string
	stop       context.CancelFunc
	send       latest.Prompt
	heard      atomic.Pointer[heard]
}

// heard is a peer's latest reply.
type heard struct {
	beat
	at time.Time
	// comparison is the latest that either side could make.
	comparison comparison
}

func (h *heard) alive() bool { return time.Since(h.at) < aliveWithin }

func newPeerLink(p *Health, member raftlog.Member, stop context.CancelFunc) *peerLink {
	l := &peerLink{pulse: p, name: member.Name, addr: member.Peer, stop: stop, send: latest.NewPrompt()}
	l.heard.Store(new(heard))
	return l
}

// talk sends beats on a stream until it fails.
func (l *peerLink) talk(ctx context.Context, conn net.Conn) {
	// A broken stream tells of a death sooner than silence would.
	defer func() { l.heard.Store(&heard{beat: l.heard.Load().beat}) }()
	go func() {
		defer conn.Close()
		for l.pulse.beat().write(conn) == nil {
			select {
			case <-ctx.Done():
				return
			case <-l.send:
			}
		}
	}()
	for in := bufio.NewReader(conn); conn.SetDeadline(time.Now().Add(peer.StreamTimeout)) == nil; {
		reply, err := readBeat(in)
		if err != nil {
			return
		}
		l.receive(reply)
	}
}

func (l *peerLink) receive(reply beat) {
	now := &heard{beat: reply, at: time.Now(), comparison: l.pulse.compare(reply)}
	if now.comparison == unknown {
		now.comparison = reply.Comparison
	}
	l.heard.Store(now)
}
