// Package entry is a simulated entry point: an RPC gateway that checks its users'
// messages with Belay, and records all that it is told.
//
// It has two halves. The load is the workload's checks, sent on schedule through
// one client that knows every validator, and timed. The watch asks each validator
// by itself for levels, notices, blocks and a few checks, because a good client
// steers away from just the validators whose answers are most in doubt.
package entry

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/question"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// Options configures one entry point's process. A restart takes the same options.
type Options struct {
	Workload *workload.Workload
	// Index says which of the workload's entry points this is.
	Index int
	// Start is the workload's time 0. Checks are due from then for its duration,
	// and the watch goes on after them.
	Start time.Time
	// Endless keeps the checks going after the workload's duration.
	Endless bool
	// Dir is where the history goes. If it is empty, none is kept.
	Dir string
	// Listen is the host:port for [Progress], [Burst] and [Fork].
	Listen string
	// Chains and Validators are URLs, as http://host:port, in the workload's order.
	// None need be up yet.
	Chains     []string
	Validators []string
	// KeyFile holds the entry point's key, or soon will. If it is empty there is no key.
	KeyFile string
}

func runPoint(ctx context.Context, shared *process, o Options) (err error) {
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	p := &point{Options: o, process: shared}
	if o.Dir != "" {
		if p.history, err = history.Create(o.Dir, string(workload.RoleEntry.Node(o.Index))); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, p.history.Close()) }()
	return p.run(ctx, listener)
}

// point is what the load and the watch share.
type point struct {
	Options
	*process
	history *history.Writer
	status  atomic.Pointer[api.Status]
	key     string
	tally   tally
	bursts  bursts
	forks   forks
	streams uint64 // of random numbers, handed out so far
}

func (p *point) run(ctx context.Context, listener net.Listener) (err error) {
	p.following.Do(func() { p.feeds = feed.Follow(ctx, p.plan, p.Chains) })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	methods := rpc.NewServer()
	if err := methods.RegisterName("entry", controls{p}); err != nil {
		return err
	}
	server := &http.Server{Handler: methods, ReadHeaderTimeout: 5 * time.Second}
	defer server.Close()
	go server.Serve(listener) //nolint:errcheck // It ends with Close, and callers notice if it ends sooner.

	if p.key, err = question.AwaitKey(ctx, p.KeyFile); err != nil {
		return err
	}
	load, err := newLoad(p)
	if err != nil {
		return err
	}
	defer load.close()
	watch, err := newWatch(p)
	if err != nil {
		return err
	}
	defer watch.close()
	if sleep.Until(ctx, p.Start) {
		var halves sync.WaitGroup
		halves.Go(func() { load.run(ctx) })
		halves.Go(func() { watch.run(ctx) })
		halves.Wait()
	}
	return nil
}

func (p *point) branch(chain int) *feed.Branch { return p.feeds[chain].Branch() }

// random returns a new stream of random numbers that follows from the seed.
func (p *point) random() *rand.Rand {
	p.streams++
	return rand.New(rand.NewPCG(p.Workload.Seed, uint64(p.Index)<<32|p.streams))
}

func (p *point) drawer() *drawer {
	return newDrawer(p.hot, p.branch, p.status.Load, &p.forks, p.random())
}
