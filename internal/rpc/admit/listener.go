package admit

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	// evictionSample is how many connections are compared, to choose one to close.
	evictionSample = 16
	// regularsKept is how many addresses are remembered for the key that they last showed.
	regularsKept = 4096
)

// Gate says how a listener admits connections.
type Gate struct {
	// Strangers pay for all that a connection does before it has shown whose it is.
	Strangers *Class
	// Regulars, if set, pay instead for the addresses that have shown a key, with one account for each key.
	// A new connection cannot say whose it is before its handshake, and strangers can ask for any number of those.
	Regulars *Class
	// Accepting pays for setting connections up. It is not among the strangers, where a thousand addresses would leave it a thousandth.
	Accepting *Account
	// Probes pay for /healthz, /readyz and /metrics. Among the strangers, they would keep new connections waiting.
	Probes *Class
	// Public, if set, has an account for each address, too.
	Public *Class
	// Room is how many connections may be open, apart from those that a key keeps. There is
	// always room for one more: an idle one, from an address that has many, is closed for it.
	Room int
	// SleepsAfterWrites makes a write end the turn. net/http sleeps for half a second after it has refused a request.
	SleepsAfterWrites bool
	// Proxy pays for what Proxies send, until they have said whose it is.
	Proxies Proxies
	Proxy   *Account
}

// Listener accepts a [Conn] at a time, no faster than its gate allows.
type Listener struct {
	net.Listener
	ctx  context.Context
	gate Gate
	turn Turn

	mu      sync.Mutex
	origins map[netip.Addr]*origin
	// regulars has the account, among the gate's Regulars, for an address's new connections.
	regulars lru.BasicLRU[netip.Addr, *Account]
	// closable has the connections that may be closed to make room.
	closable []*Conn
}

// origin is an address, or an IPv6 network of 64 bits, while it has connections.
type origin struct {
	address                  netip.Addr
	stranger, probes, public *Account
	open, closable           int
}

// Listen wraps a listener of sockets. When ctx ends, so do the contexts of its connections.
func Listen(ctx context.Context, inner net.Listener, gate Gate) *Listener {
	return &Listener{Listener: inner, ctx: ctx, gate: gate, origins: map[netip.Addr]*origin{}, regulars: lru.NewBasicLRU[netip.Addr, *Account](regularsKept)}
}

// Accept implements [net.Listener]. It waits out a shortage of file descriptors, which fasthttp would take for the end.
func (l *Listener) Accept() (net.Conn, error) {
	const shortagePause = 20 * time.Millisecond
	l.turn.End()
	for {
		inner, err := l.Listener.Accept()
		if err == nil {
			l.turn.Take(l.ctx, l.gate.Accepting)
			return l.add(inner)
		}
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return nil, err
		}
		time.Sleep(shortagePause)
	}
}

func (l *Listener) add(inner net.Conn) (net.Conn, error) {
	raw, err := inner.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	for victim := l.victim(); victim != nil; victim = l.victim() {
		l.forget(victim)
		go victim.abort() // Closing waits for its reader to wake.
	}
	c := &Conn{Conn: inner, raw: raw, listener: l, index: -1, unwatch: func() bool { return false }}
	c.ctx, c.cancel = context.WithCancel(c.reader.In(l.ctx))
	c.activeAt.Store(time.Now().UnixNano())
	address := addressOf(inner.RemoteAddr())
	l.move(c, address)
	if !l.gate.Proxies.include(address) {
		c.assign(l.newcomer(c.origin))
	} else if c.assign(l.gate.Proxy); l.gate.Proxies.Protocol {
		c.preamble = bufio.NewReader(readerFunc(c.read))
	} else {
		c.viaProxy = true
	}
	return c, nil
}

// newcomer returns the account that pays until a connection has shown whose it is.
func (l *Listener) newcomer(from *origin) *Account {
	l.mu.Lock()
	defer l.mu.Unlock()
	if regular, known := l.regulars.Get(from.address); known {
		return regular
	}
	return from.stranger
}

// noteKey remembers that an address has shown a key. The caller has the lock.
func (l *Listener) noteKey(from *origin, key *Account) {
	if l.gate.Regulars != nil {
		key.opening.Do(func() { key.regular = l.gate.Regulars.Open() })
		l.regulars.Add(from.address, key.regular)
	}
}

func addressOf(remote net.Addr) netip.Addr {
	if tcp, ok := remote.(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr().Unmap()
	}
	return netip.Addr{}
}

// move counts a connection among those of an address.
func (l *Listener) move(c *Conn, address netip.Addr) {
	if address.Is6() {
		address = netip.PrefixFrom(address, 64).Masked().Addr()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.closed || c.origin != nil && c.origin.address == address {
		return
	}
	defer l.setClosable(c, c.index >= 0)
	if c.origin != nil {
		l.leave(c)
	}
	if l.origins[address] == nil {
		l.origins[address] = &origin{address: address, stranger: l.gate.Strangers.Open(), probes: l.gate.Probes.Open()}
		if l.gate.Public != nil {
			l.origins[address].public = l.gate.Public.Open()
		}
	}
	c.origin = l.origins[address]
	c.origin.open++
}

func (l *Listener) leave(c *Conn) {
	l.setClosable(c, false)
	if c.origin.open--; c.origin.open == 0 {
		delete(l.origins, c.origin.address)
	}
}

// forget gives back all that a connection holds.
func (l *Listener) forget(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !c.closed {
		c.closed = true
		c.kept.Resize(0)
		c.unwatch()
		l.leave(c)
	}
}

// victim returns nil if there is room. Otherwise it looks at a few connections, and of those whose address has most, returns the one idle for longest.
func (l *Listener) victim() *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.closable) < max(l.gate.Room, 1) {
		return nil
	}
	start := rand.N(len(l.closable))
	worst := l.closable[start]
	for i := range min(evictionSample, len(l.closable)) {
		// Neighbours tend to be of an age, so the sample is spread evenly.
		c := l.closable[(start+i*max(1, len(l.closable)/evictionSample))%len(l.closable)]
		if more := c.origin.closable - worst.origin.closable; more > 0 || more == 0 && c.activeAt.Load() < worst.activeAt.Load() {
			worst = c
		}
	}
	return worst
}

func (l *Listener) setClosable(c *Conn, closable bool) {
	switch last := len(l.closable) - 1; {
	case closable && c.index < 0:
		c.index, l.closable = last+1, append(l.closable, c)
		c.origin.closable++
	case !closable && c.index >= 0:
		l.closable[c.index], l.closable[last].index = l.closable[last], c.index
		l.closable[last], l.closable, c.index = nil, l.closable[:last], -1
		c.origin.closable--
	}
}
