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
	"golang.org/x/time/rate"
)

const (
	// evictionSample is how many connections are compared, to choose one to close.
	evictionSample = 16
	// originsKept is how many addresses are remembered with what they have spent, and regularsKept with each key that they last showed.
	originsKept, regularsKept = 8192, 1024
)

// Policy says how a listener admits connections.
type Policy struct {
	// Strangers pay for all that a connection does before it has shown whose it is.
	Strangers *Class
	// Regulars, if set, pay instead for the addresses that have shown a key, with one account for each key.
	// A new connection cannot say whose it is before its handshake, and strangers can ask for any number of those.
	Regulars *Class
	// Accepting pays for setting connections up, with an account for each port. It is not among the strangers, where
	// a thousand addresses would leave it a thousandth.
	Accepting *Class
	// Probes pay for /healthz, /readyz and /metrics. Among the strangers, they would keep new connections waiting.
	Probes *Class
	// Public, if set, has an account for each address, too.
	Public *Class
	// Room is how many connections may be open, apart from those that a key keeps. There is
	// always room for one more: an idle one, from an address that has many, is closed for it.
	Room int
	// SleepsAfterWrites makes a write end the turn. net/http sleeps for half a second after it has refused a request.
	SleepsAfterWrites bool
	// What Proxies send is paid for by ProxyOpens until they first say whose it is, and by Proxy between requests.
	// Any of their clients can make them open connections, and that must not delay those that are open.
	Proxies           Proxies
	Proxy, ProxyOpens *Account
}

// Listener accepts a [Conn] at a time, no faster than its policy allows.
type Listener struct {
	net.Listener
	ctx    context.Context
	policy Policy
	ports  [ports]port

	mu       sync.Mutex
	origins  lru.BasicLRU[netip.Addr, *origin]
	regulars map[netip.Addr]*newcomer
	// closable has the connections that may be closed to make room.
	closable []*Conn
	// sockets has every connection that is open, and is a socket.
	sockets map[*Conn]struct{}
}

// ports is how many a [Listener] may have.
const ports = 2

// port is where connections come in. All that a new one needs, each port has for itself. So a flood on one keeps nobody
// out of the other, not even at the flood's own address.
type port struct {
	index     int
	turn      Turn
	accepting *Account
	// spare is for the newcomers that connect faster than their own pace.
	spare *rate.Limiter
}

// origin is an address, or an IPv6 network of 64 bits. It outlives its connections, or hanging up would clear its debts.
type origin struct {
	address        netip.Addr
	stranger       *newcomer
	probes, public *Account
	closable       int
}

// Listen wraps a listener. When ctx ends, so do the contexts of its connections.
func Listen(ctx context.Context, inner net.Listener, policy Policy) *Listener {
	l := &Listener{
		Listener: inner, ctx: ctx, policy: policy, sockets: map[*Conn]struct{}{},
		origins: lru.NewBasicLRU[netip.Addr, *origin](originsKept), regulars: map[netip.Addr]*newcomer{},
	}
	for k := range l.ports {
		l.ports[k] = port{index: k, accepting: policy.Accepting.Open(), spare: rate.NewLimiter(sparePace, spareBurst)}
	}
	return l
}

// Accept implements [net.Listener]. It waits out a shortage of file descriptors, which fasthttp would take for the end.
func (l *Listener) Accept() (net.Conn, error) { return l.accept(l.Listener, &l.ports[0]) }

// Also wraps the second port's listener. Once they have shown whose they are, its connections are like the first's.
func (l *Listener) Also(inner net.Listener) net.Listener { return &further{Listener: inner, first: l} }

type further struct {
	net.Listener
	first *Listener
}

func (f *further) Accept() (net.Conn, error) { return f.first.accept(f.Listener, &f.first.ports[1]) }

func (l *Listener) accept(from net.Listener, at *port) (net.Conn, error) {
	const shortagePause = 20 * time.Millisecond
	at.turn.End()
	for {
		inner, err := from.Accept()
		switch {
		case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE):
			time.Sleep(shortagePause)
		case err != nil:
			return nil, err
		case l.hasTimeFor(l.policy.Proxies.behind(inner), at):
			at.turn.Take(l.ctx, at.accepting)
			return l.add(inner, at)
		default:
			reset(inner)
		}
	}
}

func (l *Listener) add(inner net.Conn, at *port) (net.Conn, error) {
	raw, err := socketOf(inner)
	if err != nil {
		return nil, err
	}
	for victim := l.victim(); victim != nil; victim = l.victim() {
		l.forget(victim)
		go victim.abort() // Closing waits for its reader to wake.
	}
	c := &Conn{Conn: inner, raw: raw, listener: l, port: at.index, index: -1, unwatch: func() bool { return false }}
	c.ctx, c.cancel = context.WithCancel(c.reader.In(l.ctx))
	c.activeAt.Store(time.Now().UnixNano())
	address := addressOf(inner.RemoteAddr())
	l.move(c, address)
	l.watchBuffers(c)
	if !l.policy.Proxies.include(address) {
		c.assign(l.newcomerAt(address).at[c.port].account)
	} else if c.assign(l.policy.ProxyOpens); l.policy.Proxies.Protocol {
		c.preamble = bufio.NewReader(readerFunc(c.read))
	} else {
		c.viaProxy = true
	}
	return c, nil
}

// socketOf returns nil if a connection is no socket.
func socketOf(conn net.Conn) (syscall.RawConn, error) {
	if socket, is := conn.(syscall.Conn); is {
		return socket.SyscallConn()
	}
	return nil, nil
}

func addressOf(remote net.Addr) netip.Addr {
	if tcp, ok := remote.(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr().Unmap()
	}
	return netip.Addr{}
}

// originOf returns what is known of an address. The caller has the lock.
func (l *Listener) originOf(address netip.Addr) *origin {
	if address.Is6() {
		address = netip.PrefixFrom(address, 64).Masked().Addr()
	}
	from, known := l.origins.Get(address)
	if !known {
		from = &origin{address: address, stranger: newNewcomer(l.policy.Strangers, strangerPace, strangerBurst), probes: l.policy.Probes.Open()}
		if l.policy.Public != nil {
			from.public = l.policy.Public.Open()
		}
		l.origins.Add(address, from)
	}
	return from
}

// move counts a connection among those of an address.
func (l *Listener) move(c *Conn, address netip.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from := l.originOf(address); from != c.origin {
		defer l.setClosable(c, c.index >= 0)
		l.setClosable(c, false)
		c.origin = from
	}
}

// forget gives back all that a connection holds.
func (l *Listener) forget(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !c.closed {
		c.closed = true
		c.kept.Resize(0)
		c.buffers.loan.Resize(0)
		delete(l.sockets, c)
		c.unwatch()
		l.setClosable(c, false)
	}
}

// victim returns nil if there is room. Otherwise it looks at a few connections, and of those whose address has most, returns the one idle for longest.
func (l *Listener) victim() *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.closable) < max(l.policy.Room, 1) {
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
