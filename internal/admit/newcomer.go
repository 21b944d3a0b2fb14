package admit

import (
	"net"
	"net/netip"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"
)

// The kernel's queue of new connections is served in order of arrival, so the only way to be fair is to keep it short.
// Setting a connection up, and closing another for it, costs several times more than a reset. So each newcomer has a pace
// of its own, there is a spare one for all, and a connection that is beyond both is reset at once.
// Paces are in connections a second, and bursts in connections.
const (
	strangerPace, strangerBurst = 4, 16
	regularPace, regularBurst   = 64, 512
	sparePace, spareBurst       = 1000, 2048
	// evictionCost is how much of the spare pace a connection takes if another must be closed for it.
	evictionCost = 8
)

// newcomer is who a connection is taken for until it has shown whose it is: its address, or the key that this last showed.
type newcomer struct {
	at [ports]struct {
		account *Account
		pace    *rate.Limiter
	}
	// addresses are the last that have shown a key. Each key has room of its own, so that none can push out another's.
	addresses *lru.BasicLRU[netip.Addr, struct{}]
}

func newNewcomer(class *Class, pace rate.Limit, burst int) *newcomer {
	n := new(newcomer)
	for k := range n.at {
		n.at[k].account, n.at[k].pace = class.Open(), rate.NewLimiter(pace, burst)
	}
	return n
}

func (l *Listener) newcomerAt(address netip.Addr) *newcomer {
	l.mu.Lock()
	defer l.mu.Unlock()
	from := l.originOf(address)
	if regular, known := l.regulars[from.address]; known {
		return regular
	}
	return from.stranger
}

// noteKey remembers that an address has shown a key. The caller has the lock.
func (l *Listener) noteKey(from *origin, key *Account) {
	if l.policy.Regulars == nil {
		return
	}
	key.opening.Do(func() {
		key.regular = newNewcomer(l.policy.Regulars, regularPace, regularBurst)
		key.regular.addresses = new(lru.NewBasicLRU[netip.Addr, struct{}](regularsKept))
	})
	l.regulars[from.address] = key.regular
	if oldest, _, full := key.regular.addresses.Add3(from.address, struct{}{}); full && l.regulars[oldest] == key.regular {
		delete(l.regulars, oldest)
	}
}

// hasTimeFor reports whether to set up a new connection from an address.
func (l *Listener) hasTimeFor(address netip.Addr, at *port) bool {
	if l.policy.Proxies.include(address) || l.newcomerAt(address).at[at.index].pace.Allow() {
		return true
	}
	if l.victim() == nil {
		return at.spare.Allow()
	}
	return at.spare.AllowN(time.Now(), evictionCost)
}

// reset closes a connection so that the kernel keeps nothing of it.
func reset(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = conn.Close()
}
