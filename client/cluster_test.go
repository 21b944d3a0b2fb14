package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

// validator is a real front door on the cluster's scripted state, with faults.
type validator struct {
	*rpctest.Backend
	rpctest.Door
	// paused is held for writing while the validator is silent.
	paused sync.RWMutex
	// unsureOfOdd makes it unsure of every log with an odd index, and cutOff of everything.
	unsureOfOdd, cutOff atomic.Bool
	// lacksSettlement takes the cross-safe head from its reports, and headless makes them fail.
	lacksSettlement, headless atomic.Bool
	delay                     atomic.Int64
	// events has those that checks have been given to wait for.
	events sync.Map
	// unknownGates is how many more times the gate is to know no chain.
	unknownGates atomic.Int64
	doubt        atomic.Pointer[[]api.ChainBlock]
	// These count the calls that have come.
	declarations, announcements atomic.Int64

	mu      sync.Mutex
	batches []int
	// holdsNone stands for a validator that has no memory left for held checks.
	holdsNone atomic.Bool
}

func (v *validator) pause(t testing.TB) (resume func()) {
	v.paused.Lock()
	resume = sync.OnceFunc(v.paused.Unlock)
	t.Cleanup(resume)
	return resume
}

func (v *validator) wait() {
	v.paused.RLock()
	defer v.paused.RUnlock()
	time.Sleep(time.Duration(v.delay.Load()))
}

// asked returns the size of each batch that has arrived.
func (v *validator) asked() []int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.batches
}

func (v *validator) Check(ctx context.Context, b *check.Batch) {
	v.mu.Lock()
	v.batches = append(v.batches, len(b.Questions))
	v.mu.Unlock()
	v.wait()
	v.Backend.Check(ctx, b)
	for i, q := range b.Questions {
		if v.cutOff.Load() {
			b.Answers[i] = api.Answer{Verdict: api.Retry, Reason: api.ReasonNoQuorum}
		} else if v.unsureOfOdd.Load() && q.Claims[0].LogIndex%2 == 1 {
			b.Answers[i] = api.Answer{Verdict: api.Retry, Reason: api.ReasonNotIndexed}
		}
		if v.holdsNone.Load() {
			b.Events[i] = nil
		}
		if b.Events[i] != nil {
			v.events.Store(b.Events[i], nil)
		}
	}
}

// holds reports whether any check is held.
func (v *validator) holds() bool {
	for event := range v.events.Range {
		if event.(*check.Event).Awaited() {
			return true
		}
	}
	return false
}

func (v *validator) Gate(ctx context.Context, chain message.ChainID, sources ...message.ChainID) (api.Gate, error) {
	if v.wait(); v.cutOff.Load() {
		return api.Gate{}, &api.Error{Code: api.CodeRetry, Message: "no quorum"}
	}
	if v.unknownGates.Add(-1) >= 0 {
		return api.Gate{}, &api.Error{Code: api.CodeUnknownChain, Message: "unknown chain"}
	}
	gate, err := v.Backend.Gate(ctx, chain, sources...)
	if doubt := v.doubt.Load(); doubt != nil {
		gate.Doubt = *doubt
	}
	return gate, err
}

func (v *validator) AwaitNotices(ctx context.Context, after uint64) ([]api.Notice, error) {
	notices, err := v.Backend.AwaitNotices(ctx, after)
	if v.wait(); v.cutOff.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return notices, err
}

func (v *validator) Node() api.Node {
	v.wait()
	return api.Node{Ready: !v.cutOff.Load()}
}

// Halt takes effect even if its reply is held up.
func (v *validator) Halt(ctx context.Context, request api.HaltRequest) (uint64, error) {
	defer v.wait()
	return v.Backend.Halt(ctx, request)
}

type cluster struct {
	rpctest.Backend
	validators      []*validator
	urls, adminURLs []string
}

func startCluster(t testing.TB, size int) *cluster {
	c := new(cluster)
	for range size {
		v := &validator{Backend: &c.Backend}
		v.Door = rpctest.Open(rpctest.NewServer(v))
		t.Cleanup(v.Stop)
		c.validators, c.urls, c.adminURLs = append(c.validators, v), append(c.urls, v.URL), append(c.adminURLs, v.AdminURL)
	}
	return c
}

// connect returns a client that never times out, so a test that ends has not waited for a timeout.
func (c *cluster) connect(t testing.TB, options client.Options) *client.Client {
	options.Timeout = time.Hour
	belay, err := client.New(c.urls, options)
	must(t, err)
	t.Cleanup(belay.Close)
	return belay
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var valid = api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}

// checkOf returns a check whose answer is valid.
func checkOf(logIndex int) api.Check {
	return api.Check{
		AccessList: message.AccessList(rpctest.Message(85, uint32(logIndex)).Claim()),
		MinLevel:   api.CrossUnsafe,
		Executing:  api.Executing{ChainID: rpctest.Chain, Timestamp: 200, Timeout: 6},
	}
}

func requireValid(t testing.TB, belay *client.Client, logIndex int) {
	t.Helper()
	if answer, err := belay.Check(t.Context(), checkOf(logIndex)); answer != valid || err != nil {
		t.Fatalf("got %+v, %v", answer, err)
	}
}
