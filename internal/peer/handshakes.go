package peer

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/internal/admit"
)

// Anyone can make the peer port work for a handshake. A thousand of those at once would each be ahead of a halt in
// Go's queue. So until its first request, a connection works only in turns that package admit gives to its address.

const (
	// strangersShare is the part of the cores for all the addresses from which no member has called.
	strangersShare = 1.0 / 8
	// addressesKept is how many of those are remembered with what they have spent.
	addressesKept = 8192
)

// cores is how many the process may use. It is read at the start, before GOMAXPROCS is raised.
var cores = float64(runtime.GOMAXPROCS(0))

// handshakes has the accounts of a listener's addresses.
type handshakes struct {
	// Members' addresses take turns too, but never rest: a member may need hundreds of connections at once.
	strangers, members *admit.Class

	mu       sync.Mutex
	accounts lru.BasicLRU[string, *admit.Account]
	// homes has, by its name, where each member last called from. No number of strangers can push one out.
	homes map[string]home
}

type home struct {
	origin  string
	account *admit.Account
}

func newHandshakes() *handshakes {
	return &handshakes{
		strangers: admit.NewClass("strangers", admit.Size{Cores: cores * strangersShare, Shared: true, EvenTurns: true}, nil),
		members:   admit.NewClass("members", admit.Size{Cores: cores, EvenTurns: true}, nil),
		accounts:  lru.NewBasicLRU[string, *admit.Account](addressesKept), homes: map[string]home{},
	}
}

func (h *handshakes) accountOf(origin string) *admit.Account {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, member := range h.homes {
		if member.origin == origin {
			return member.account
		}
	}
	account, known := h.accounts.Get(origin)
	if !known {
		account = h.strangers.Open()
		h.accounts.Add(origin, account)
	}
	return account
}

func (h *handshakes) noteMember(name, origin string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.homes[name].origin != origin {
		h.homes[name] = home{origin, h.members.Open()}
	}
}

// shaking is the part of a [guest] that takes those turns. One lasts from the end of a read to the next read or write.
// If it is zero, the guest takes none.
type shaking struct {
	// account is nil once the handshake is over.
	account atomic.Pointer[admit.Account]
	turn    admit.Turn
	// waits bounds the waits for a turn.
	waits  context.Context
	giveUp context.CancelFunc
}

func (s *shaking) beginHandshake(on *admit.Account) {
	s.account.Store(on)
	s.waits, s.giveUp = context.WithCancel(context.Background())
}

// endHandshake lets the connection work freely.
func (s *shaking) endHandshake() {
	s.account.Store(nil)
	s.giveUpHandshake()
}

func (s *shaking) giveUpHandshake() {
	if s.giveUp != nil {
		s.giveUp()
		s.turn.End()
	}
}

func (g *guest) Read(p []byte) (int, error) {
	account := g.account.Load()
	if account == nil {
		return g.Conn.Read(p)
	}
	g.turn.End()
	n, err := g.Conn.Read(p)
	if n > 0 {
		g.turn.Take(g.waits, account)
	}
	if g.waits.Err() == nil {
		return n, err
	}
	// The handshake has ended meanwhile, as net/http reads in the background, or the connection has been closed.
	if g.turn.End(); g.account.Load() != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

func (g *guest) Write(p []byte) (int, error) {
	if g.account.Load() != nil {
		g.turn.End()
	}
	return g.Conn.Write(p)
}
