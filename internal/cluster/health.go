package cluster

import (
	"context"
	"log/slog"
	"net/http"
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
	healthPath  = "/pulse"
)

// HealthOptions say whose pulse it is.
type HealthOptions struct {
	Name      string
	Replica   *Replica
	Members   func() []raftlog.Member
	Transport *peer.Transport
	Logger    *slog.Logger
}

// Health is one validator's view of the others.
type Health struct {
	HealthOptions
	links    atomic.Pointer[[]*peerLink] // sorted by name
	working  atomic.Bool
	outvoted atomic.Bool
	standing atomic.Pointer[standing]
	work     latest.Value[[]byte]
	lag      lag // belongs to Run
}

// standing is what the beats have shown, as of the last survey.
type standing struct {
	// place is this validator's position among the workers, which include it.
	place, workers    int
	peers             []string
	disputed, resting bool
}

// NewHealth returns a pulse that answers beats on mux.
func NewHealth(o HealthOptions, mux *http.ServeMux) *Health {
	p := &Health{HealthOptions: o}
	p.links.Store(new([]*peerLink))
	p.standing.Store(&standing{workers: 1})
	mux.HandleFunc("GET "+healthPath, p.serve)
	return p
}

// Run keeps a peerLink to each member until ctx ends.
func (p *Health) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	ticker := time.NewTicker(beatPace)
	defer ticker.Stop()
	for {
		p.relink(ctx, &running)
		p.survey()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// relink starts and stops links as members come and go, and sends a beat on each.
func (p *Health) relink(ctx context.Context, running *sync.WaitGroup) {
	old := *p.links.Load()
	var links []*peerLink
	for _, member := range p.Members() {
		if member.Name == p.Name {
			continue
		}
		k := slices.IndexFunc(old, func(l *peerLink) bool { return l.name == member.Name && l.addr == member.Peer })
		if k >= 0 {
			links = append(links, old[k])
			continue
		}
		linkCtx, stop := context.WithCancel(ctx)
		l := newPeerLink(p, member, stop)
		running.Go(func() { p.Transport.Keep(linkCtx, l.addr, healthPath, l.talk) })
		links = append(links, l)
	}
	for _, l := range old {
		if !slices.Contains(links, l) {
			l.stop()
		}
	}
	slices.SortFunc(links, func(a, b *peerLink) int { return strings.Compare(a.name, b.name) })
	p.links.Store(&links)
	for _, l := range links {
		l.send.Send()
	}
}

func (p *Health) survey() {
	s := &standing{workers: 1}
	agree, differ := 1, 0
	var highest uint64
	for _, l := range *p.links.Load() {
		heard := l.heard.Load()
		if !heard.alive() {
			continue
		}
		s.peers = append(s.peers, l.addr)
		if heard.Working {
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
	s.resting = p.lag.observe(p.Replica.Load().Index, highest)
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

// Describe says how a member looks from here.
func (p *Health) Describe(member raftlog.Member) api.Member {
	described := api.Member{Name: member.Name, Peer: member.Peer, Voter: member.Voter}
	heard := &heard{at: time.Now(), beat: p.beat()}
	if member.Name != p.Name {
		links := *p.links.Load()
		k := slices.IndexFunc(links, func(l *peerLink) bool { return l.name == member.Name })
		if k < 0 {
			return described
		}
		heard = links[k].heard.Load()
	}
	described.Alive, described.Applied = heard.alive(), hexutil.Uint64(heard.Index)
	return described
}
