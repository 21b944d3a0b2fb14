// Package pulse is the small talk between validators. Each keeps a stream to every
// other, and sends it a beat several times a second. From the replies it learns who
// is alive, and so how work is shared, and whether its state has diverged from theirs.
package pulse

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
	"github.com/meridian-network/belay/internal/consensus"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/replica"
)

const (
	beatPace = 50 * time.Millisecond
	// A peer is alive if it replied this recently. A wrong guess only doubles or delays some work.
	aliveWithin = 400 * time.Millisecond
	path        = "/pulse"
)

// Options say whose pulse it is.
type Options struct {
	Name      string
	Replica   *replica.Replica
	Members   func() []consensus.Member
	Transport *peer.Transport
	Logger    *slog.Logger
}

// Pulse is one validator's view of the others.
type Pulse struct {
	Options
	links    atomic.Pointer[[]*link] // sorted by name
	working  atomic.Bool
	outvoted atomic.Bool
	standing atomic.Pointer[standing]
	lag      lag // belongs to Run
}

// standing is what the beats have shown, as of the last survey.
type standing struct {
	// place is this validator's position among the workers, which include it.
	place, workers    int
	peers             []string
	disputed, resting bool
}

// New returns a pulse that answers beats on mux.
func New(o Options, mux *http.ServeMux) *Pulse {
	p := &Pulse{Options: o}
	p.links.Store(new([]*link))
	p.standing.Store(&standing{workers: 1})
	mux.HandleFunc("GET "+path, p.serve)
	return p
}

// Run keeps a link to each member until ctx ends.
func (p *Pulse) Run(ctx context.Context) {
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
func (p *Pulse) relink(ctx context.Context, running *sync.WaitGroup) {
	old := *p.links.Load()
	var links []*link
	for _, member := range p.Members() {
		if member.Name == p.Name {
			continue
		}
		k := slices.IndexFunc(old, func(l *link) bool { return l.name == member.Name && l.addr == member.Peer })
		if k >= 0 {
			links = append(links, old[k])
			continue
		}
		linkCtx, stop := context.WithCancel(ctx)
		l := newLink(p, member, stop)
		running.Go(func() { p.Transport.Keep(linkCtx, l.addr, path, l.talk) })
		links = append(links, l)
	}
	for _, l := range old {
		if !slices.Contains(links, l) {
			l.stop()
		}
	}
	slices.SortFunc(links, func(a, b *link) int { return strings.Compare(a.name, b.name) })
	p.links.Store(&links)
	for _, l := range links {
		l.send.Send()
	}
}

func (p *Pulse) survey() {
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
func (p *Pulse) StartWork() { p.working.Store(true) }

func (p *Pulse) works() bool { return p.working.Load() && !p.standing.Load().resting }

// Diverged reports whether this replica's state differs from that of too many peers to be trusted.
func (p *Pulse) Diverged() bool { return p.outvoted.Load() || p.standing.Load().disputed }

// Rank returns this validator's place, from 0, in the queue of live validators for a
// piece of work. Consecutive tickets put different validators first.
func (p *Pulse) Rank(ticket uint64) int {
	s := p.standing.Load()
	if !p.works() {
		return s.workers - 1 // behind all who are
	}
	return int((uint64(s.place) + ticket%uint64(s.workers)) % uint64(s.workers))
}

// Workers counts the live validators that take a share of the work, this one included.
func (p *Pulse) Workers() int { return p.standing.Load().workers }

// Peers returns the addresses of the other validators that are alive.
func (p *Pulse) Peers() []string { return p.standing.Load().peers }

// Describe says how a member looks from here.
func (p *Pulse) Describe(member consensus.Member) api.Member {
	described := api.Member{Name: member.Name, Peer: member.Peer, Voter: member.Voter}
	heard := &heard{at: time.Now(), beat: p.beat()}
	if member.Name != p.Name {
		links := *p.links.Load()
		k := slices.IndexFunc(links, func(l *link) bool { return l.name == member.Name })
		if k < 0 {
			return described
		}
		heard = links[k].heard.Load()
	}
	described.Alive, described.Applied = heard.alive(), hexutil.Uint64(heard.Index)
	return described
}
