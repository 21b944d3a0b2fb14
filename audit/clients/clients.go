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

	keys map[record.ChainID]string // each sequencer's; set before Run

	mu      sync.Mutex
	notices map[uint64]bool          // those that somebody has received
	latest  map[string]record.Status // by validator

	announcements uint64 // the last number given to one, of any chain
}

type client struct {
	*Clients
	validator     *cluster.Validator
	public, admin *rpc.Client
	keyed         *rpc.Client // of the public listener, as the first chain's sequencer
	stranger      *rpc.Client // of the admin listener, without the secret
}

// New makes the clients, but asks nothing yet.
func New(recorder *record.Recorder, w *world.World, c *cluster.Cluster) *Clients {
	cs := &Clients{recorder: recorder, world: w, notices: map[uint64]bool{}, latest: map[string]record.Status{}}
	sign := rpc.WithHTTPAuth(func(h http.Header) error {
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"iat": time.Now().Unix()}).SignedString(c.Secret[:])
		h.Set("Authorization", "Bearer "+token)
		return err
	})
	for _, v := range c.All {
		one := &client{Clients: cs, validator: v}
		one.public, one.stranger, one.admin = one.connect(v.RPC), one.connect(v.Admin), one.connect(v.Admin, sign)
		cs.all = append(cs.all, one)
	}
	cs.voters = cs.all[:len(c.Voters)]
	return cs
}

// connect gives a client of one of the validator's listeners. It has connections of its own, and opens none yet.
func (c *client) connect(address string, options ...rpc.ClientOption) *rpc.Client {
	via := rpc.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: c.dial, MaxIdleConnsPerHost: 64}})
	connected, err := rpc.DialOptions(context.Background(), "http://"+address, append(options, via)...)
	if err != nil {
		panic(err) // Only a malformed address fails.
	}
	return connected
}

// Run checks, reads and follows notices until the context ends. The rate is for each validator.
func (cs *Clients) Run(ctx context.Context, checksPerSecond int) {
	for _, c := range cs.all {
		cs.running.Go(func() { c.every(ctx, time.Second*batchSize/time.Duration(checksPerSecond), c.checkSome) })
		cs.running.Go(func() { c.every(ctx, 100*time.Millisecond, c.readStatus) })
		cs.running.Go(func() { c.every(ctx, 50*time.Millisecond, c.readSomething) })
		cs.running.Go(func() { c.subscribe(ctx) })
		cs.running.Go(func() { c.watchForStalls(ctx) })
	}
	cs.running.Go(func() { cs.watchOwnPace(ctx) })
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

// watchForStalls notes when the validator, or this process, is kept from running. On a busy machine that makes
// healthy nodes late, and no promise of speed holds. /healthz needs neither a node nor a quorum, so it tells of nothing else.
func (c *client) watchForStalls(ctx context.Context) {
	const pause, stall = 30 * time.Millisecond, 180 * time.Millisecond
	probe := &http.Client{Transport: &http.Transport{DialContext: c.dial}, Timeout: patience}
	for ctx.Err() == nil {
		call := record.Call{Validator: c.validator.Name, Sent: c.recorder.Now()}
		time.Sleep(pause)
		c.world.Now() // While the world makes a large change, none of its nodes answers.
		if reply, err := probe.Head("http://" + c.validator.Admin + "/healthz"); err == nil {
			reply.Body.Close()
		}
		if call.Received = c.recorder.Now(); call.Received-call.Sent > stall {
			c.recorder.Write(func(r *record.Record) { r.Stalls = append(r.Stalls, call) })
		}
	}
}

// watchOwnPace notes when this process is late. It serves the nodes and carries the links, so that tells a slow audit from a slow validator.
func (cs *Clients) watchOwnPace(ctx context.Context) {
	const pause, late = 10 * time.Millisecond, 60 * time.Millisecond
	for ctx.Err() == nil {
		nap := record.Call{Validator: "the audit", Sent: cs.recorder.Now()}
		time.Sleep(pause)
		if nap.Received = cs.recorder.Now(); nap.Received-nap.Sent > late {
			cs.recorder.Write(func(r *record.Record) { r.Starved = append(r.Starved, nap) })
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

// dial reaches the admin listener by its address, and the public one by any other.
func (c *client) dial(_ context.Context, _, address string) (net.Conn, error) {
	if address != c.validator.Admin {
		address = c.validator.RPC
	}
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

// read calls a public method with a key, so that it works in a flood too, and tells whether there is a result.
func (c *client) read(ctx context.Context, result any, method string, params ...any) (record.Call, bool) {
	var raw json.RawMessage
	call, err := c.timed(ctx, func(ctx context.Context) error { return c.keyed.CallContext(ctx, &raw, method, params...) })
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
