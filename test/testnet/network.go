package testnet

import (
	"context"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// latency is each way. Without any, a loop of requests would keep the fake clock from ever moving.
	latency = 100 * time.Microsecond
	// backlog is how many connections may wait to be accepted.
	backlog = 4096
	// firstPort is the lowest that is given to a listener which asks for any.
	firstPort = 32768
)

// Network is TCP in memory. As on loopback, any host may listen at any address, and all connections come from 127.0.0.1.
// It loses nothing, and a write never waits for its reader.
type Network struct {
	booted time.Time

	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	lastPort  uint16
	dials     uint16
}

// NewNetwork returns one where nothing listens.
func NewNetwork() *Network {
	return &Network{booted: time.Now().Add(-24 * time.Hour), listeners: map[netip.AddrPort]*listener{}, lastPort: firstPort - 1}
}

// Host is one program's use of a [Network]. A validator can run on it, as on a machine.
type Host struct {
	// Resolve, if set, gives the address of a name.
	Resolve func(name string) net.IP

	network *Network
	// open is nil once the host is closed. The network's lock guards it.
	open map[io.Closer]struct{}
}

// NewHost returns a host with nothing open.
func (n *Network) NewHost() *Host { return &Host{network: n, open: map[io.Closer]struct{}{}} }

// Close closes all its listeners and connections, as the end of a process does. It can open no more.
func (h *Host) Close() {
	h.network.mu.Lock()
	open := slices.Collect(maps.Keys(h.open))
	h.open = nil
	h.network.mu.Unlock()
	for _, each := range open {
		_ = each.Close()
	}
}

func (h *Host) forget(closed io.Closer) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	delete(h.open, closed)
}

// BootClock is the same on all hosts, and follows package time.
func (h *Host) BootClock() (boot string, uptime time.Duration) {
	return "in memory", time.Since(h.network.booted)
}

func (h *Host) parse(address string) (netip.AddrPort, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if net.ParseIP(name) == nil {
		if h.Resolve == nil {
			return netip.AddrPort{}, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
		}
		name = h.Resolve(name).String()
	}
	return netip.ParseAddrPort(net.JoinHostPort(name, port))
}

// Listen takes any free port if the address has port 0.
func (h *Host) Listen(address string) (net.Listener, error) {
	at, err := h.parse(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		n.lastPort++
		at = netip.AddrPortFrom(at.Addr(), n.lastPort)
	}
	if h.open == nil {
		return nil, failure("listen", at, net.ErrClosed)
	}
	if n.listeners[at] != nil {
		return nil, failure("listen", at, os.NewSyscallError("bind", syscall.EADDRINUSE))
	}
	l := &listener{host: h, at: at, waiting: make(chan *conn, backlog)}
	n.listeners[at], h.open[l] = l, struct{}{}
	return l, nil
}

// Dial is answered or refused after one round trip, so it needs no timeout.
func (h *Host) Dial(ctx context.Context, address string, _ time.Duration) (net.Conn, error) {
	to, err := h.parse(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	select {
	case <-time.After(2 * latency):
	case <-ctx.Done():
		return nil, failure("dial", to, ctx.Err())
	}
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	if h.open == nil {
		return nil, failure("dial", to, net.ErrClosed)
	}
	if l == nil || l.host.open == nil || len(l.waiting) == backlog {
		return nil, failure("dial", to, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	n.dials++
	from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), firstPort|n.dials)
	there, back := newPipe(), newPipe()
	near, far := &conn{h, from, to, back, there}, &conn{l.host, to, from, there, back}
	h.open[near], l.host.open[far] = struct{}{}, struct{}{}
	l.waiting <- far
	return near, nil
}

func failure(op string, at netip.AddrPort, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: err}
}

type listener struct {
	host *Host
	at   netip.AddrPort
	// waiting is closed with the listener.
	waiting chan *conn
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.waiting; open {
		return c, nil
	}
	return nil, failure("accept", l.at, net.ErrClosed)
}

func (l *listener) Close() error {
	n := l.host.network
	n.mu.Lock()
	if n.listeners[l.at] != l {
		n.mu.Unlock()
		return failure("close", l.at, net.ErrClosed)
	}
	delete(n.listeners, l.at)
	delete(l.host.open, l)
	close(l.waiting)
	n.mu.Unlock()
	for c := range l.waiting {
		_ = c.Close()
	}
	return nil
}
