package admit

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// acceptPrice is for accepting a connection, setting it up, and closing it.
	acceptPrice = 60 * time.Microsecond
	// evictionSample is how many connections are compared, to choose one to close.
	evictionSample = 16
)

// Gate says how a listener admits connections.
type Gate struct {
	// Strangers pay for all that a connection does before it has shown whose it is. Accepting may take
	// as much again. It is not in their class, where a thousand addresses would leave it a thousandth.
	Strangers *Class
	// Public, if set, has an account for each address, too.
	Public *Class
	// Room is how many connections may be open, apart from those that a key keeps. There is
	// always room for one more: an idle one, from an address that has many, is closed for it.
	Room int
	// Handshake is the price of a connection's first read.
	Handshake time.Duration
}

// Listener accepts a [Conn] at a time, no faster than its gate allows.
type Listener struct {
	net.Listener
	ctx     context.Context
	gate    Gate
	account *Account

	mu      sync.Mutex
	origins map[netip.Addr]*origin
	// closable has the connections that may be closed to make room.
	closable []*Conn
}

// origin is an address, or an IPv6 network of 64 bits, while it has connections.
type origin struct {
	address          netip.Addr
	stranger, public *Account
	open, closable   int
}

// Listen wraps a listener. When ctx ends, so do the contexts of its connections.
func Listen(ctx context.Context, inner net.Listener, gate Gate) *Listener {
	accepting := NewClass("accepting", Size{Cores: gate.Strangers.queue.cores}, nil)
	return &Listener{Listener: inner, ctx: ctx, gate: gate, account: accepting.Open(), origins: map[netip.Addr]*origin{}}
}

// Accept implements [net.Listener]. It waits out a shortage of file descriptors, which fasthttp would take for the end.
func (l *Listener) Accept() (net.Conn, error) {
	const shortagePause = 20 * time.Millisecond
	for {
		inner, err := l.Listener.Accept()
		if err == nil {
			l.account.Turn(l.ctx, acceptPrice, 0)
			conn, evicted := l.add(inner)
			for _, other := range evicted {
				_ = other.Close()
			}
			return conn, nil
		}
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return nil, err
		}
		time.Sleep(shortagePause)
	}
}

func (l *Listener) add(inner net.Conn) (c *Conn, evicted []*Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.closable) >= max(l.gate.Room, 1) {
		victim := l.victim()
		l.setClosable(victim, false)
		evicted = append(evicted, victim)
	}
	c = &Conn{Conn: inner, listener: l, origin: l.originOf(inner.RemoteAddr()), index: -1}
	c.ctx, c.cancel = context.WithCancel(l.ctx)
	c.origin.open++
	c.account.Store(c.origin.stranger)
	c.owed.Store(int64(l.gate.Handshake))
	c.activeAt.Store(time.Now().UnixNano())
	l.setClosable(c, true)
	return c, evicted
}

func (l *Listener) originOf(remote net.Addr) *origin {
	var address netip.Addr
	if tcp, ok := remote.(*net.TCPAddr); ok {
		if address = tcp.AddrPort().Addr().Unmap(); address.Is6() {
			address = netip.PrefixFrom(address, 64).Masked().Addr()
		}
	}
	if l.origins[address] == nil {
		l.origins[address] = &origin{address: address, stranger: l.gate.Strangers.Open()}
		if l.gate.Public != nil {
			l.origins[address].public = l.gate.Public.Open()
		}
	}
	return l.origins[address]
}

// victim looks at a few connections. Of those whose address has most, it returns the one idle for longest.
func (l *Listener) victim() *Conn {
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
