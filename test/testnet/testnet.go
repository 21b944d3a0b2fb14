// Package testnet is the network of a test: loopback in real time, and one in memory on the fake clock, which would
// stand still while any goroutine waited for a socket.
package testnet

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"

	"github.com/meridian-network/belay/test/fakeclock"
)

// memory is first used inside the bubble, of which a process has only one.
var (
	memory  = sync.OnceValue(NewNetwork)
	ownHost = sync.OnceValue(NewHost)
)

// NewHost returns a machine on the test's network in memory.
func NewHost() *Host { return memory().NewHost() }

// OwnHost returns the one on which the test's own servers and clients run.
func OwnHost() *Host { return ownHost() }

// Listen is [net.Listen] for TCP.
func Listen(address string) (net.Listener, error) {
	if fakeclock.On() {
		return OwnHost().Listen(address)
	}
	return net.Listen("tcp", address)
}

// Dial is [net.Dial] for TCP.
func Dial(address string) (net.Conn, error) { return DialContext(context.Background(), "tcp", address) }

// DialContext is [net.Dialer.DialContext].
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if fakeclock.On() {
		return OwnHost().Dial(ctx, address, 0)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// NewServer is [httptest.NewServer].
func NewServer(handler http.Handler) *httptest.Server {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}
