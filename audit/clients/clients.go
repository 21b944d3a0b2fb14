// Package clients asks every validator everything, all the time, with
// go-ethereum's stock RPC client, and records what comes back. Whenever any of
// them learns of a notice or a halt, it at once tries every validator for a stale answer.
package clients

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/audit/cluster"
	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/world"
)

// patience outlasts every pause, so that a request queued at a paused validator is answered.
const patience = 20 * time.Second

// Clients is a client of each validator.
type Clients struct {
	recorder *record.Recorder
	world    *world.World
	all      []*client // the voters, then the reader
	voters   []*client // only they take an operator's orders
	running  sync.WaitGroup

	mu      sync.Mutex
	notices map[uint64]bool          // those that somebody has received
	latest  map[string]record.Status // by validator
}

type client struct {
	*Clients
	validator     *cluster.Validator
	public, admin *rpc.Client
	stranger      *rpc.Client // of the admin listener, without the secret
}

// New makes the clients, but asks nothing yet.
func New(recorder *record.Recorder, w *world.World, c *cluster.Cluster) (*Clients, error) {
	cs := &Clients{recorder: recorder, world: w, notices: map[uint64]bool{}, latest: map[string]record.Status{}}
	sign := rpc.WithHTTPAuth(func(h http.Header) error {
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"iat": time.Now().Unix()}).SignedString(c.Secret[:])
		h.Set("Authorization", "Bearer "+token)
		return err
	})
	for _, v := range c.All {
		one := &client{Clients: cs, validator: v}
		via := rpc.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: one.dial, MaxIdleConnsPerHost: 64}})
		var err error
		if one.public, err = rpc.DialOptions(context.Background(), "http://"+v.RPC, via); err != nil {
			return nil, err
		}
		if one.admin, err = rpc.DialOptions(context.Background(), "http://"+v.Admin, via, sign); err != nil {
			return nil, err
		}
		if one.stranger, err = rpc.DialOptions(context.Background(), "http://"+v.Admin, via); err != nil {
			return nil, err
		}
		cs.all = append(cs.all, one)
	}
	cs.voters = cs.all[:len(c.Voters)]
	return cs, nil
}

// Run checks, reads and follows notices until the context ends. The rate is for each validator.
func (cs *Clients) Run(ctx context.Context, checksPerSecond int) {
	for _, c := range cs.all {
		cs.running.Go(func() { c.every(ctx, time.Second*batchSize/time.Duration(checksPerSecond), c.checkSome) })
		cs.running.Go(func() { c.every(ctx, 100*time.Millisecond, c.readStatus) })
		cs.running.Go(func() { c.every(ctx, 50*time.Millisecond, c.readSomething) })
		cs.running.Go(func() { c.subscribe(ctx) })
	}
	cs.running.Wait()
}

// every does not wait for answers, up to a bound, so that requests pile up at a validator that is stuck.
func (c *client) every(ctx context.Context, period time.Duration, ask func(context.Context)) {
	inFlight := make(chan struct{}, 128)
	for ticks := time.Tick(period); ctx.Err() == nil; <-ticks {
		select {
		case inFlight <- struct{}{}:
			c.running.Go(func() { ask(ctx); <-inFlight })
		default:
		}
	}
}

// everywhere runs f for every validator at once, and waits.
func (cs *Clients) everywhere(f func(*client)) { atEach(cs.all, f) }

func atEach(clients []*client, f func(*client)) {
	var all sync.WaitGroup
	for _, c := range clients {
		all.Go(func() { f(c) })
	}
	all.Wait()
}

func (c *client) dial(_ context.Context, _, address string) (net.Conn, error) {
	return c.validator.Dial(address)
}

func (c *client) timed(ctx context.Context, do func(context.Context) error) (record.Call, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	call := record.Call{Validator: c.validator.Name, Sent: c.recorder.Now()}
	err := do(ctx)
	call.Received = c.recorder.Now()
	return call, err
}

// read calls a public method, and tells whether there is a result.
func (c *client) read(ctx context.Context, result any, method string, params ...any) (record.Call, bool) {
	var raw json.RawMessage
	call, err := c.timed(ctx, func(ctx context.Context) error { return c.public.CallContext(ctx, &raw, method, params...) })
	return call, err == nil && c.decode(call, method, raw, result)
}

func (c *client) decode(call record.Call, method string, raw json.RawMessage, result any) bool {
	err := json.Unmarshal(raw, result)
	if err != nil {
		garbled := fmt.Sprintf("%s (%v): %v in %.300s", method, call, err, raw)
		c.recorder.Write(func(r *record.Record) { r.Garbled = append(r.Garbled, garbled) })
	}
	return err == nil
}
