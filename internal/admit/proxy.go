package admit

import (
	"bufio"
	"bytes"
	"cmp"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"github.com/pires/go-proxyproto"
)

// Proxies are trusted to say who their clients are.
type Proxies struct {
	Networks []netip.Prefix
	// Protocol is set if they begin each connection with a header of the PROXY protocol. They
	// then pass bytes on unread, so X-Forwarded-For is the client's own word, and counts for nothing.
	Protocol bool
}

func (p Proxies) include(address netip.Addr) bool {
	return slices.ContainsFunc(p.Networks, func(network netip.Prefix) bool { return network.Contains(address) })
}

// Made reports whether a connection is from one of the proxies.
func (p Proxies) Made(c *Conn) bool { return p.include(addressOf(c.RemoteAddr())) }

// IsLocal reports whether the connection is from this machine.
func (c *Conn) IsLocal() bool {
	remote := addressOf(c.RemoteAddr())
	return remote.IsLoopback() || remote == addressOf(c.LocalAddr())
}

// Forwarded takes a request's X-Forwarded-For headers. Each proxy appends the address that called it, so the
// client is the last that is no proxy. Whatever stands before that, the client wrote.
func (c *Conn) Forwarded(headers [][]byte) {
	if !c.viaProxy {
		return
	}
	client := addressOf(c.RemoteAddr())
	for list := bytes.Join(headers, []byte(",")); len(list) > 0 && c.listener.policy.Proxies.include(client); {
		comma := bytes.LastIndexByte(list, ',')
		address, ok := parseAddress(string(bytes.TrimSpace(list[comma+1:])))
		if !ok {
			break
		}
		client, list = address, list[:max(comma, 0)]
	}
	c.listener.move(c, client)
}

func parseAddress(text string) (netip.Addr, bool) {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap(), true
	}
	address, err := netip.ParseAddr(text)
	return address.Unmap(), err == nil
}

// ViaProxy reports whether the connection is a proxy's, on which each request may be another client's.
func (c *Conn) ViaProxy() bool { return c.viaProxy }

// Answered ends a request over HTTP. A proxy's next may be anyone's, so reading it does not wait for this client's turn.
func (c *Conn) Answered() {
	c.isBehind = false // The next request cannot have waited yet.
	if c.viaProxy {
		c.assign(c.listener.policy.Proxy)
	}
}

// readPreamble returns the client that a header of the PROXY protocol names. A proxy's own health check names none.
func readPreamble(in *bufio.Reader, proxy netip.Addr) (netip.Addr, error) {
	header, err := proxyproto.Read(in)
	if err != nil || !header.Command.IsProxy() {
		return proxy, err
	}
	return cmp.Or(addressOf(header.SourceAddr), proxy), nil
}

// behind returns the address that a new connection is for, as far as that can be told without waiting or reading.
// A proxy sends its header at once, so that is there whenever connections have had to queue.
func (p Proxies) behind(conn net.Conn) netip.Addr {
	const peekBytes = 256
	address := addressOf(conn.RemoteAddr())
	if !p.Protocol || !p.include(address) {
		return address
	}
	arrived, n := make([]byte, peekBytes), 0
	if raw, _ := socketOf(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), arrived, syscall.MSG_PEEK) }) //nolint:gosec // A descriptor is small.
	}
	address, _ = readPreamble(bufio.NewReaderSize(bytes.NewReader(arrived[:max(n, 0)]), peekBytes), address)
	return address
}

// readAfterPreamble begins with the PROXY protocol's header, from which on the connection is the client's.
func (c *Conn) readAfterPreamble(p []byte) (int, error) {
	if c.account.Load() == c.listener.policy.ProxyOpens {
		client, err := readPreamble(c.preamble, c.origin.address)
		if err != nil {
			return 0, err
		}
		c.listener.move(c, client)
		if !c.Serve(c.listener.newcomerAt(c.origin.address).account) {
			return 0, c.ctx.Err()
		}
	}
	if c.preamble.Buffered() > 0 {
		return c.preamble.Read(p)
	}
	c.preamble = nil
	return c.read(p)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
