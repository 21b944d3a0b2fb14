package raftlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
)

// DefaultElectionTimeout is how long voters wait for a silent leader, unless configured.
const DefaultElectionTimeout = 100 * time.Millisecond

// ErrClosed is returned by a Log that has been closed.
var ErrClosed = errors.New("the agreed log is closed")

// Config says where a validator keeps its part of the log, and who holds the rest.
type Config struct {
	Cluster, Name string
	// Dir is a folder for the log alone.
	Dir string
	// Peer is the address of this validator's peer listener.
	Peer string
	// Voters are the seats at the founding. Later the log itself says who they are,
	// and these only help to find it. With neither Voters nor Etcd, the validator
	// is its own only voter, and takes no readers.
	Voters []config.Voter
	TLS    *config.TLS
	// ElectionTimeout is how long voters wait for a silent leader.
	ElectionTimeout time.Duration
	// BeforeReseat, if set, must succeed before each change of a seat. No other
	// change comes between its call and that one, whichever validator makes them.
	BeforeReseat func(context.Context) error
	// Mux serves the peer listener. Open registers /seat/ on it.
	Mux       *http.ServeMux
	Transport *peer.Transport
	Logger    *slog.Logger
}

func (c Config) withDefaults() Config {
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, DefaultElectionTimeout)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if len(c.Voters) == 0 {
		c.Voters = []config.Voter{{Name: c.Name, Peer: c.Peer, Raft: anyLoopbackPort}}
	}
	return c
}

// Log is one validator's handle on the agreed log. It is safe for concurrent use.
type Log struct {
	cfg    Config
	keys   layout
	folder *folder
	seat   *seat // nil with an operator's etcd

	route  latest.Value[*route] // nil until this validator may trust what it reads
	stage  latest.Value[string] // why there is no route
	roster latest.Value[roster]

	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup
}

func newLog(cfg Config) *Log {
	l := &Log{cfg: cfg, keys: layoutOf(cfg.Cluster)}
	l.life, l.end = context.WithCancel(context.Background())
	l.stage.Store("starting")
	return l
}

// Open returns at once, and joins the cluster in the background, again whenever it must.
// A folder of another cluster or validator is refused, and left as it was.
func Open(cfg Config) (*Log, error) {
	cfg = cfg.withDefaults()
	dialer, err := newDialer(cfg)
	if err != nil {
		return nil, err
	}
	l := newLog(cfg)
	if l.folder, err = openFolder(cfg); err != nil {
		return nil, err
	}
	l.seat = newSeat(l, dialer)
	l.workers.Go(func() { l.seat.run(l.life) })
	l.workers.Go(func() { l.keepRoster(l.life) })
	return l, nil
}

// use serves through r until ctx ends, and then closes it.
func (l *Log) use(ctx context.Context, r *route) {
	l.route.Store(r)
	<-ctx.Done()
	l.route.Store(nil)
	r.close()
}

// Leader names etcd's leader, or is empty if none is known.
func (l *Log) Leader() string {
	if m := l.member(); m != nil {
		return m.leader()
	}
	return l.roster.Load().leader
}

// member returns the embedded etcd, if one is running.
func (l *Log) member() *member {
	if l.seat == nil {
		return nil
	}
	return l.seat.member.Load()
}

// Serving reports whether this validator has its way to the log: for a voter, that it has finished rejoining.
func (l *Log) Serving() bool { return l.route.Load() != nil }

// Problem says, for an operator, why the log is not serving. It is empty when it is.
// A failover is too short to show here, so no answer may rest on it.
func (l *Log) Problem() string {
	heard := l.roster.Load().heard
	switch {
	case l.life.Err() != nil:
		return ErrClosed.Error()
	case l.route.Load() == nil:
		return l.stage.Load()
	case heard.IsZero():
		return "no quorum has answered yet"
	case time.Since(heard) > rosterPatience:
		return fmt.Sprintf("no quorum has answered for %s", time.Since(heard).Round(time.Second))
	}
	return ""
}

// Close hands over the leadership, if this validator has it, and stops.
func (l *Log) Close() error {
	l.end()
	l.workers.Wait()
	return l.folder.close()
}
