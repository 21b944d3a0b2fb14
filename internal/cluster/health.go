package cluster

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog"
)

const (
	beatPace = 50 * time.Millisecond
	// A peer is alive if it replied this recently. A wrong guess only doubles or delays some work.
	aliveWithin = 400 * time.Millisecond
	// A later reply may be behind other bytes that are coming from it. It is awaited for this long.
	lateReplyWithin = 3 * time.Second
)

// HealthOptions say whose view it is.
type HealthOptions struct {
	// Version is that of this program.
	Version string
	Name    string
	// RPC is where this validator serves clients, which its peers pass on to people.
	RPC     string
	Replica *Replica
	Members func() []raftlog.Member
	Mesh    Mesh
	Logger  *slog.Logger
	// ArrivedWithin, unless nil, is [peer.Mesh.ArrivedWithin].
	ArrivedWithin func(from string, lately time.Duration) bool
	// IsFull, unless nil, is [peer.Mesh.IsFull].
	IsFull func(to string) bool
	// Overloaded, unless nil, says whether clients are offering this validator more than it can do.
	Overloaded func() bool
	// CutOff, unless nil, says whether this validator has no quorum.
	CutOff func() bool
	// DiskFails, unless nil, says whether this validator cannot write the agreed log.
	DiskFails func() bool
	// Caught, unless nil, returns the lies that this validator has lately caught nodes in.
	Caught func() []Lie
}

// Health is one validator's view of the others.
type Health struct {
	HealthOptions
	life     uint64
	links    atomic.Pointer[[]*peerLink] // sorted by name
	working  atomic.Bool
	slow     atomic.Bool
	outvoted atomic.Bool
	standing atomic.Pointer[standing]
	work     latest.Value[[]byte]
	lag      lag // belongs to Run
}

// standing is what the beats have shown, as of the last survey.
type standing struct {
	// place is this validator's position among the workers, which include it.
	place, workers                        int
	peers, cutOffPeers, slowPeers         []string
	disputed, resting, overloaded, cutOff bool
	diskFails                             bool
	lies                                  []Lie
}

// NewHealth returns a view with no peers yet, which answers their beats.
func NewHealth(o HealthOptions) *Health {
	p := &Health{HealthOptions: o, life: rand.Uint64()}
	p.links.Store(new([]*peerLink))
	p.standing.Store(&standing{workers: 1})
	o.Mesh.Handle(peer.Health, peer.Handler{Receive: p.receive, Closed: p.closed})
	return p
}

// Run sends beats to each member, and raises the cluster's rules, until ctx ends.
func (p *Health) Run(ctx context.Context) {
	var activating sync.WaitGroup
	defer activating.Wait()
	activating.Go(func() { p.keepActivating(ctx) })
	ticker := time.NewTicker(beatPace)
	defer ticker.Stop()
	for {
		p.relink()
		p.survey()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// relink follows the members as they come and go, and sends a beat to each.
func (p *Health) relink() {
	var links []*peerLink
	for _, member := range p.Members() {
		if l := p.link(member.Name); l != nil && l.addr == member.Peer {
			links = append(links, l)
		} else if member.Name != p.Name {
			links = append(links, newPeerLink(p, member))
		}
	}
	slices.SortFunc(links, func(a, b *peerLink) int { return strings.Compare(a.name, b.name) })
	p.links.Store(&links)
	message := p.beat().encode()
	for _, l := range links {
		p.Mesh.Send(l.name, peer.Health, message)
		l.listen()
	}
}

func (p *Health) survey() {
	s := &standing{workers: 1}
	agree, differ, unburdened := 1, 0, 0
	var highest uint64
	own := p.Replica.Load()
	for _, l := range *p.links.Load() {
		heard := l.heard.Load()
		if !heard.alive() {
			continue
		}
		if s.peers = append(s.peers, l.addr); heard.CutOff {
			s.cutOffPeers = append(s.cutOffPeers, l.addr)
		}
		if heard.Slow {
			s.slowPeers = append(s.slowPeers, l.addr)
		}
		if heard.Working && heard.Generation == own.Generation {
			if !heard.Overloaded && !heard.Slow {
				unburdened++
			}
			highest = max(highest, heard.Index)
			s.workers++
			if l.name < p.Name {
				s.place++
			}
		}
		switch heard.comparison {
		case same:
			agree++
		case different:
			differ++
		case unknown:
		}
	}
	if p.Caught != nil {
		s.lies = firstLies(p.Caught())
	}
	s.overloaded = p.Overloaded != nil && p.Overloaded()
	s.cutOff = p.CutOff != nil && p.CutOff()
	s.diskFails = p.DiskFails != nil && p.DiskFails()
	// Only a minority may give up its share, or a flood could push all the work onto a few.
	mayRest := 2*unburdened > len(s.peers)+1
	burdened := s.overloaded || p.slow.Load()
	s.resting = p.lag.observe(own.Index, highest) || (burdened && mayRest)
	// In a tie nobody knows who is right, so both sides stop until a third is heard.
	s.disputed = differ >= agree
	if differ > agree && !p.outvoted.Swap(true) {
		p.Logger.Error("this replica has diverged from its peers, and will answer nothing until it is restarted")
	}
	p.standing.Store(s)
	p.Replica.Distrust(p.Diverged())
}

// StartWork tells the others that this validator now takes its share of the work.
func (p *Health) StartWork() { p.working.Store(true) }

// HasStartedWork reports whether [Health.StartWork] has been called.
func (p *Health) HasStartedWork() bool { return p.working.Load() }

func (p *Health) works() bool { return p.working.Load() && !p.standing.Load().resting }

// Diverged reports whether this replica's state differs from that of too many peers to be trusted.
func (p *Health) Diverged() bool { return p.outvoted.Load() || p.standing.Load().disputed }

// Rank returns this validator's place, from 0, in the queue of live validators for a
// piece of work. Consecutive tickets put different validators first.
func (p *Health) Rank(ticket uint64) int {
	s := p.standing.Load()
	if !p.works() {
		return s.workers - 1 // behind all who are
	}
	return int((uint64(s.place) + ticket%uint64(s.workers)) % uint64(s.workers))
}

// Peers returns the addresses of the other validators that are alive.
func (p *Health) Peers() []string { return p.standing.Load().peers }

// PeerIsCutOff reports whether one of them says that it has no quorum.
func (p *Health) PeerIsCutOff(addr string) bool {
	return slices.Contains(p.standing.Load().cutOffPeers, addr)
}

// PeersWithFailingDisks names those that are alive, and say that they cannot write the agreed log.
func (p *Health) PeersWithFailingDisks() (names []string) {
	for _, l := range *p.links.Load() {
		if heard := l.heard.Load(); heard.alive() && heard.DiskFails {
			names = append(names, l.name)
		}
	}
	return names
}

// Describe says how a member looks from here.
func (p *Health) Describe(member raftlog.Member) api.Member {
	described := api.Member{Name: member.Name, Peer: member.Peer, Voter: member.Voter}
	heard := &heard{at: time.Now(), beat: p.beat()}
	if member.Name != p.Name {
		l := p.link(member.Name)
		if l == nil {
			return described
		}
		heard = l.heard.Load()
	}
	described.Alive, described.Applied, described.RPC = heard.alive(), hexutil.Uint64(heard.Index), heard.RPC
	described.Version = heard.Version
	described.Slow = heard.alive() && heard.Slow
	return described
}
