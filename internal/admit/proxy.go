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
	"github.com/pires/go-proxyproto/tlvparse"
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

// relayed is a header of the PROXY protocol.
type relayed struct {
	client netip.Addr
	// endedTLS is set if the proxy says that the client spoke TLS to it.
	endedTLS bool
}

// Shelter reports whether no network but the proxies' own has carried a connection's bytes as they arrive here. So it is
// if its client is on this machine, or a proxy has ended TLS. One that reads HTTP is taken to have. One that speaks the
// PROXY protocol may pass on whatever its client sends, so it must say so. Only the reader may call it.
func (p Proxies) Shelter(c *Conn) bool {
	client := addressOf(c.RemoteAddr())
	endedTLS := p.include(client) && !p.Protocol
	if c.relayed != nil {
		client, endedTLS = c.relayed.client, c.relayed.endedTLS
	}
	return endedTLS || (c.isLocal(addressOf(c.RemoteAddr())) && c.isLocal(client))
}

func (c *Conn) isLocal(address netip.Addr) bool {
	return address.IsLoopback() || address == addressOf(c.LocalAddr())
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

// readPreamble reads a header of the PROXY protocol. A proxy's own health check names no client, so that is the proxy.
func readPreamble(in *bufio.Reader, proxy netip.Addr) (relayed, error) {
	header, err := proxyproto.Read(in)
	if err != nil || !header.Command.IsProxy() {
		return relayed{client: proxy}, err
	}
	extras, _ := header.TLVs() // If they are malformed, the proxy has not said so.
	secured, _ := tlvparse.FindSSL(extras)
	return relayed{cmp.Or(addressOf(header.SourceAddr), proxy), secured.ClientSSL()}, nil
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
	header, _ := readPreamble(bufio.NewReaderSize(bytes.NewReader(arrived[:max(n, 0)]), peekBytes), address)
	return header.client
}

// readAfterPreamble begins with the PROXY protocol's header, from which on the connection is the client's.
func (c *Conn) readAfterPreamble(p []byte) (int, error) {
	if c.account.Load() == c.listener.policy.ProxyOpens {
		header, err := readPreamble(c.preamble, addressOf(c.RemoteAddr()))
		if err != nil {
			return 0, err
		}
		c.relayed = &header
		c.listener.move(c, header.client)
		if !c.Serve(c.listener.newcomerAt(header.client).at[c.port].account) {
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
