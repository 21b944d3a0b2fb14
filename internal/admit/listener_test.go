package admit

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// newListener returns a listener, and the connections that it sets up.
func newListener(t *testing.T, prepare func(*Listener)) (*Listener, <-chan *Conn) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = inner.Close() })
	class := NewClass("all", Size{Cores: 1}, prometheus.NewRegistry())
	l, accepted := Listen(t.Context(), inner, Policy{Accepting: NewClass("accepting", Size{Cores: 1}, nil), Strangers: class, Probes: class, Public: class, Room: 8}), make(chan *Conn, 8)
	prepare(l)
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			accepted <- conn.(*Conn)
		}
	}()
	return l, accepted
}

func dialFrom(t *testing.T, l *Listener, address string) error {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}).Dial("tcp", l.Addr().String())
	if err == nil {
		t.Cleanup(func() { _ = conn.Close() })
	}
	return err
}

func TestAnAddressThatConnectsTooFastIsResetAndAnotherIsNot(t *testing.T) {
	const hasty, other = "127.0.0.2", "127.0.0.3"
	l, accepted := newListener(t, func(l *Listener) {
		l.newcomerAt(netip.MustParseAddr(hasty)).at[0].pace, l.ports[0].spare = rate.NewLimiter(0, 1), rate.NewLimiter(0, 1)
	})
	setsUp := func(address string) {
		if err := dialFrom(t, l, address); err != nil {
			t.Fatal(err)
		}
		if got := (<-accepted).origin.address.String(); got != address {
			t.Fatalf("a connection from %s was set up, and not one from %s", got, address)
		}
	}
	setsUp(hasty)             // at its own pace
	setsUp(hasty)             // at the spare one
	_ = dialFrom(t, l, hasty) // The reset may come before this returns.
	setsUp(other)
}

func TestHangingUpClearsNoDebt(t *testing.T) {
	l, accepted := newListener(t, func(*Listener) {})
	var accounts [2]*Account
	for k := range accounts {
		if err := dialFrom(t, l, "127.0.0.2"); err != nil {
			t.Fatal(err)
		}
		conn := <-accepted
		accounts[k] = conn.Public()
		_ = conn.Close()
	}
	if accounts[0] != accounts[1] {
		t.Error("the address has a new account")
	}
}

func TestAProxysClientThatConnectsTooFastIsResetAndAnotherIsNot(t *testing.T) {
	const hasty, other = "192.0.2.1", "192.0.2.2"
	// All three queue before the first is accepted, as in a flood.
	_, accepted := newListener(t, func(l *Listener) {
		l.policy.Proxies = Proxies{Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, Protocol: true}
		l.policy.ProxyOpens = l.policy.Strangers.Open()
		l.newcomerAt(netip.MustParseAddr(hasty)).at[0].pace, l.ports[0].spare = rate.NewLimiter(0, 1), rate.NewLimiter(0, 0)
		for _, client := range []string{hasty, hasty, other} {
			conn, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = conn.Close() })
			_, _ = fmt.Fprintf(conn, "PROXY TCP4 %s 127.0.0.1 1000 443\r\nx", client)
		}
	})
	for _, want := range []string{hasty, other} {
		conn := <-accepted
		if _, err := conn.Read(make([]byte, 1)); err != nil || conn.origin.address.String() != want {
			t.Errorf("a connection for %s was set up, and not one for %s: %v", conn.origin.address, want, err)
		}
		_ = conn.Close()
	}
}

func TestAProxysNewConnectionsDelayNoneThatIsOpen(t *testing.T) {
	l, accepted := newListener(t, func(l *Listener) {
		l.policy.Proxies = Proxies{Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}
		l.policy.Proxy, l.policy.ProxyOpens = l.policy.Strangers.Open(), l.policy.Strangers.Open()
	})
	for range 2 {
		if err := dialFrom(t, l, "127.0.0.1"); err != nil {
			t.Fatal(err)
		}
	}
	open, shaking := <-accepted, <-accepted
	open.Answered()
	shaking.Yield() // It keeps the only slot that its account may have.
	defer time.AfterFunc(30*time.Second, open.abort).Stop()
	if !open.Yield() {
		t.Error("the open connection got no turn")
	}
}
