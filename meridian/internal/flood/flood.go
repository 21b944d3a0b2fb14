// Package flood is an anonymous attacker of one validator's public listener. It checks no answer,
// and records nothing for the judge: what counts is how everyone else is served meanwhile.
package flood

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	// sources is how many addresses a flood on loopback comes from, as a botnet's does.
	sources = 200
	// maxHeld bounds the connections of one flood, below the usual range of a machine's ports.
	maxHeld = 25_000
	// rampUp is the time over which connections are first opened, and the longest pause before one is opened again.
	rampUp      = time.Second
	dialTimeout = 2 * time.Second
)

// Options says what to flood, and with what.
type Options struct {
	Plan *traffic.Plan
	// Target is the host:port of a validator's public listener.
	Target string
	// With is one of the workload's words, such as [workload.FloodJunk].
	With string
	// Size is the requests a second, or the connections or subscriptions to hold open.
	Size float64
}

// Outcome is how much of a flood the machine and the validator allowed.
type Outcome struct {
	// Requests counts each call of a batch, and Connections each that was opened.
	Requests, Connections int64
	// MostHeld is the most connections that were open at once.
	MostHeld int64
	Took     time.Duration
}

// String says what the flood came to.
func (o Outcome) String() string {
	return fmt.Sprintf("%.0f requests/s, on %d connections, of which %d at once", float64(o.Requests)/o.Took.Seconds(), o.Connections, o.MostHeld)
}

type flood struct {
	Options
	requests, connections, held, mostHeld atomic.Int64
}

// Run floods until ctx ends.
func Run(ctx context.Context, o Options) (Outcome, error) {
	f, began := &flood{Options: o}, time.Now()
	count, abuse := min(int(o.Size), maxHeld), f.idle
	switch o.With {
	case workload.FloodConnections:
	case workload.FloodSubscriptions:
		abuse = f.subscribe
	case workload.FloodChecks, workload.FloodReads, workload.FloodJunk:
		count, abuse = callers, f.newCalling(ctx).call
	default:
		return Outcome{}, fmt.Errorf("there is no flood of %q", o.With)
	}
	var attackers sync.WaitGroup
	for i := range count {
		attackers.Go(func() { f.attack(ctx, i, abuse) })
	}
	attackers.Wait()
	return Outcome{f.requests.Load(), f.connections.Load(), f.mostHeld.Load(), time.Since(began)}, nil
}

// attack keeps one connection open, and abuses it.
func (f *flood) attack(ctx context.Context, attacker int, abuse func(ctx context.Context, conn net.Conn, attacker int)) {
	longestPause := rampUp
	if f.With != workload.FloodConnections && f.With != workload.FloodSubscriptions {
		longestPause /= 50
	}
	for dialer := f.dialer(attacker); sleep.For(ctx, rand.N(longestPause)); {
		conn, err := dialer.DialContext(ctx, "tcp", f.Target)
		if err != nil {
			continue
		}
		f.connections.Add(1)
		if held := f.held.Add(1); held > f.mostHeld.Load() {
			f.mostHeld.Store(held) // A race loses one or two, in a figure that is only shown.
		}
		_ = conn.(*net.TCPConn).SetLinger(0) // so that no port waits out TIME_WAIT
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		abuse(ctx, conn, attacker)
		stop()
		_ = conn.Close()
		f.held.Add(-1)
	}
}

// dialer gives an attacker an address of its own, if the target is the machine's own loopback.
// Then limits for each client are put to the test, and the simulated nodes keep their ports.
func (f *flood) dialer(attacker int) *net.Dialer {
	dialer := &net.Dialer{Timeout: dialTimeout}
	if target, err := netip.ParseAddrPort(f.Target); err == nil && target.Addr() == netip.AddrFrom4([4]byte{127, 0, 0, 1}) {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 66, 0, byte(1+attacker%sources))}
	}
	return dialer
}
