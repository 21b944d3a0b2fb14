package stories

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/test/fakeclock"
	"github.com/meridian-network/belay/test/testnet"
)

// On the fake clock a story's validators run in its own process, and all talk through a network in memory.

// needsRealProcesses has the story played in real time, from its start. It says what for.
// The harness calls it for a kill, a pause and the like. A story calls it if it is about sockets, or about what some work costs.
func needsRealProcesses(what string) { fakeclock.NeedsRealProcesses(what) }

// prepareProcess does now what a validator does once for its process, as that adds Go processors.
func prepareProcess() {
	admit.PrepareProcess()
	var started sync.WaitGroup
	bulk.Go(&started, func() {})
	started.Wait()
}

// This serves http.Get, WebSockets and go-ethereum's client.
func init() {
	http.DefaultTransport.(*http.Transport).DialContext = testnet.DialContext
	direct.Transport.DialContext = testnet.DialContext
}

func newClient(urls []string, options client.Options) (*client.Client, error) {
	options.Dial = testnet.DialContext
	return client.New(urls, options)
}

func newAdmin(urls []string, secret [32]byte) (*client.Admin, error) {
	return newAdminTLS(urls, secret, nil)
}

func newAdminTLS(urls []string, secret [32]byte, trusted *tls.Config) (*client.Admin, error) {
	return client.NewAdminWith(urls, secret, client.Options{Dial: testnet.DialContext, TLS: trusted})
}

// storysMachine is where the story's own clients run.
func storysMachine() machine.Machine {
	if fakeclock.On() {
		return testnet.OwnHost()
	}
	return machine.Local()
}

// onNetwork returns a context with which a story can itself call a part of Belay that connects, such as package provision.
func onNetwork(ctx context.Context) context.Context { return machine.With(ctx, storysMachine()) }

// newTransport lets a story speak to a validator as its peer.
func (v *node) newTransport() *peer.Transport {
	transport, err := peer.New(v.config.Cluster, nil)
	must(v.t, err)
	transport.Machine = storysMachine()
	return transport
}

// newHost returns the machine of a validator, or of a command that is run beside it.
func newHost(cfg *config.Config) *testnet.Host {
	host := testnet.NewHost()
	host.Resolve = linksResolver(cfg.Listen.Peer)
	return host
}

// inProcess is one run of a validator on the fake clock.
type inProcess struct {
	stop context.CancelFunc
	// exitCode is set before exited is closed.
	exitCode int
	exited   chan struct{}
}

func (v *node) launchInProcess() {
	ctx, stop := context.WithCancel(context.Background())
	run := &inProcess{stop: stop, exited: make(chan struct{})}
	go func() {
		defer close(run.exited)
		if err := run.serve(ctx, v.configPath, slog.New(slog.NewTextHandler(&v.said, nil))); err != nil {
			fmt.Fprintln(&v.said, err)
			run.exitCode = 1
		}
	}()
	if earlier := v.inProcess; earlier != nil { // If it still runs, it must not outlive its folder.
		v.t.Cleanup(earlier.end)
	}
	v.inProcess, v.exited = run, run.exited
}

// serve is the [serve] of a real process. It knows the validator's goroutines by a label, which they inherit.
func (run *inProcess) serve(ctx context.Context, path string, logger *slog.Logger) error {
	cfg, err := config.Load(path)
	if err != nil {
		return err
	}
	host := newHost(cfg)
	defer host.Close()
	label := fmt.Sprintf("%p", run)
	pprof.Do(machine.With(ctx, host), pprof.Labels("validator", label), func(ctx context.Context) {
		err = validator.Serve(ctx, cfg, logger, extensions...)
	})
	if err != nil {
		return err
	}
	for pause, deadline := time.Millisecond, time.Now().Add(patience/2); ; pause = min(2*pause, 100*time.Millisecond) {
		time.Sleep(pause)
		if left := goroutinesLeft(label); len(left) == 0 {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("found unexpected goroutines:\n%s", strings.Join(left, "\n\n"))
		}
	}
}

// goroutinesLeft returns the stacks of those with a label, but for the [lasting].
func goroutinesLeft(label string) []string {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A builder takes all.
	return slices.DeleteFunc(strings.Split(profile.String(), "\n\n"), func(stack string) bool {
		lasts := slices.ContainsFunc(lasting, func(function string) bool { return strings.Contains(stack, function+"+") })
		return lasts || !strings.Contains(stack, `"`+label+`"`)
	})
}

// end is for when the story is over. How the validator takes it is not judged, as a real process is killed then.
func (run *inProcess) end() {
	run.stop()
	select {
	case <-run.exited:
	case <-time.After(2 * patience):
	}
}
