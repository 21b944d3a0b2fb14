package cluster

import (
	"math"
	"slices"
	"sync"
	"time"
)

// MaxWorkBytes bounds what a validator can say of its work.
const MaxWorkBytes = math.MaxUint16

// What a validator says of its work grows with its backlog, and goes ahead of the agreed log. On a narrow link it would
// leave that no room. So for fullStreamTime after a stream was full, it gets workBytesPerBeat on average.
const workBytesPerBeat, fullStreamTime = 1 << 10, 3 * time.Second

type workRation struct {
	mu             sync.Mutex
	fullAt, sentAt time.Time
}

// maySendWork reports whether a reply may have so much.
func (l *peerLink) maySendWork(bytes int) bool {
	if bytes <= workBytesPerBeat || l.health.IsFull == nil {
		return true
	}
	r, now := &l.ration, time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.health.IsFull(l.name) {
		r.fullAt = now
	}
	if now.Sub(r.fullAt) < fullStreamTime && now.Sub(r.sentAt) < time.Duration(bytes)*beatPace/workBytesPerBeat {
		return false
	}
	r.sentAt = now
	return true
}

// Worker is a live validator that takes a share of the work.
type Worker struct {
	Self bool
	// Peer is another validator's address, and Work what it last gave to [Health.SetWork].
	Peer string
	Work []byte
}

// SetWork says what this validator is working on, in up to [MaxWorkBytes]. The others hear it with their next heartbeat,
// or later over a full link.
func (p *Health) SetWork(work []byte) { p.work.Store(work[:min(len(work), MaxWorkBytes)]) }

// SetSlow says whether this validator digests more slowly than the others. If so it gives up its share, unless most are slow.
func (p *Health) SetSlow(slow bool) {
	switch was := p.slow.Swap(slow); {
	case slow && !was:
		p.Logger.Warn("this validator is slow: another has digested its block first")
	case was && !slow:
		p.Logger.Info("this validator is no longer slow")
	}
}

// PeerIsSlow reports whether a live peer says that it is slow.
func (p *Health) PeerIsSlow(addr string) bool {
	return slices.Contains(p.standing.Load().slowPeers, addr)
}

// Workers lists the workers, in the same order on every validator. It leaves this one out
// if it is not ready for a share, or has given up its share.
func (p *Health) Workers() []Worker {
	var workers []Worker
	place := 0
	for _, l := range *p.links.Load() {
		if heard := l.heard.Load(); heard.alive() && heard.Working {
			workers = append(workers, Worker{Peer: l.addr, Work: heard.Work})
			if l.name < p.Name {
				place++
			}
		}
	}
	if p.works() {
		workers = slices.Insert(workers, place, Worker{Self: true})
	}
	return workers
}

// RestingWork returns what the live peers that take no share last gave to [Health.SetWork]. They finish what they have begun.
func (p *Health) RestingWork() (resting []Worker) {
	for _, l := range *p.links.Load() {
		if heard := l.heard.Load(); heard.alive() && !heard.Working {
			resting = append(resting, Worker{Peer: l.addr, Work: heard.Work})
		}
	}
	return resting
}
