package direct

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

// stagger is how long an address has before the next is tried too, as in [net.Dialer].
const stagger = 300 * time.Millisecond

var systemNames = names{lookUp: func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}}

// Dial is [net.Dialer.DialContext] for TCP, for a caller that gives up sooner than a resolver does. If the first name
// server is down, the system asks the second only after 5 s. So a lookup outlasts the dial that began it, and while it
// is slow, or fails with no verdict, a dial takes the addresses that the name last had.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return systemNames.dial(ctx, network, address)
}

func (n *names) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	_, notIP := netip.ParseAddr(host)
	if isName := err == nil && host != "" && notIP != nil; !isName {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	ips, err := n.resolve(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return dialAny(ctx, network, withBothFamiliesFirst(ips), port)
}

// withBothFamiliesFirst moves up the first address of the other family, as all of IPv6 or of IPv4 may be unreachable.
func withBothFamiliesFirst(ips []netip.Addr) []netip.Addr {
	k := slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() != ips[0].Unmap().Is4() })
	if k < 0 {
		return ips
	}
	return slices.Concat(ips[:1], ips[k:k+1], ips[1:k], ips[k+1:])
}

// dialAny returns the first connection that opens, or else the first error. ips is not empty.
func dialAny(ctx context.Context, network string, ips []netip.Addr, port string) (_ net.Conn, firstErr error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for begun, failed := 0, 0; failed < len(ips); {
		var nextIsDue <-chan time.Time
		if begun < len(ips) {
			address := net.JoinHostPort(ips[begun].Unmap().String(), port)
			begun, nextIsDue = begun+1, time.After(stagger)
			go func() {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				select {
				case outcomes <- outcome{conn, err}:
				case <-returned:
					if err == nil {
						_ = conn.Close()
					}
				}
			}()
		}
		select {
		case got := <-outcomes:
			if got.err == nil {
				return got.conn, nil
			}
			failed, firstErr = failed+1, cmp.Or(firstErr, got.err)
		case <-nextIsDue:
		}
	}
	return nil, firstErr
}
