package cluster

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
)

// peerLink is what is known of one peer.
type peerLink struct {
	health     *Health
	name, addr string
	heard      atomic.Pointer[heard]
	ration     workRation
}

// heard is a peer's latest reply.
type heard struct {
	beat
	at time.Time
	// arriving says that its next reply is late, but that other bytes were coming from it at the last beat.
	arriving bool
	// comparison is the latest that either side could make.
	comparison comparison
}

func (h *heard) alive() bool {
	silence := time.Since(h.at)
	return silence < aliveWithin || h.arriving && silence < lateReplyWithin
}

// listen looks for signs of life of a peer whose reply is late.
func (l *peerLink) listen() {
	last, arrivedWithin := l.heard.Load(), l.health.ArrivedWithin
	if silence := time.Since(last.at); arrivedWithin != nil && silence >= aliveWithin/2 && silence < lateReplyWithin {
		next := *last
		next.arriving = arrivedWithin(l.name, aliveWithin/2)
		l.heard.CompareAndSwap(last, &next)
	}
}

func newPeerLink(p *Health, member raftlog.Member) *peerLink {
	l := &peerLink{health: p, name: member.Name, addr: member.Peer}
	l.heard.Store(new(heard))
	return l
}

// link returns nil for a validator that is not a member.
func (p *Health) link(name string) *peerLink {
	links := *p.links.Load()
	if k := slices.IndexFunc(links, func(l *peerLink) bool { return l.name == name }); k >= 0 {
		return links[k]
	}
	return nil
}

// closed takes a peer's closed stream for its death, which silence would show only later.
func (p *Health) closed(name string) {
	if l := p.link(name); l != nil {
		l.heard.Store(&heard{beat: l.heard.Load().beat})
	}
}

func (l *peerLink) receive(reply beat) {
	if reply.OmitsWork {
		reply.Work = l.heard.Load().Work
	}
	now := &heard{beat: reply, at: time.Now(), comparison: l.health.compare(reply)}
	// A late reply may be about the state that this validator had before a restart.
	if now.comparison == unknown && reply.Life == l.health.life {
		now.comparison = reply.Comparison
	}
	l.heard.Store(now)
}
