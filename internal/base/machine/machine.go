// Package machine is what a validator takes from the computer that it runs on: TCP, and the time since the boot.
//
// A context names the machine on which its work is done. A part that connects outside any caller's context keeps a
// [Machine] of its own. So one process can run a whole cluster, on a network in memory.
package machine

import (
	"context"
	"net"
	"time"

	"github.com/meridian-network/belay/api/direct"
)

// Machine is safe for concurrent use.
type Machine interface {
	// Listen is [net.Listen] for TCP.
	Listen(address string) (net.Listener, error)
	// Dial is [net.Dialer.DialContext] for TCP. A timeout of zero leaves the bound to ctx.
	Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error)
	// BootClock returns the time since the boot, suspensions included, and a name for that clock.
	// The name is empty if there is none.
	BootClock() (boot string, uptime time.Duration)
}

// Local returns the computer that this process runs on.
func Local() Machine { return local{} }

type local struct{}

func (local) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (local) Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return direct.Dial(ctx, "tcp", address)
}

type key struct{}

// With returns a context whose work is done on m.
func With(ctx context.Context, m Machine) context.Context { return context.WithValue(ctx, key{}, m) }

// Of returns the machine that a context names, or else the local one.
func Of(ctx context.Context) Machine {
	if m, named := ctx.Value(key{}).(Machine); named {
		return m
	}
	return Local()
}

// Dialer returns the DialContext of an HTTP transport, which connects from the machine that each request's context names.
func Dialer(timeout time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return Of(ctx).Dial(ctx, address, timeout)
	}
}
