package raftlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	attemptLimit = 5 * time.Second
	maxPatience  = time.Second
	retryPause   = 10 * time.Millisecond
)

var errRouteClosed = errors.New("etcd has stopped")

// endpoint is one etcd server.
type endpoint struct {
	kv    clientv3.KV
	watch pb.WatchClient
	// leader names etcd's leader, as this server knows it.
	leader func(context.Context) (string, error)
}

// route is the way to the log: a voter's own etcd, or a connection to each voter's.
type route struct {
	endpoints []endpoint
	// patience is the least that a request is given before a second is sent beside it.
	patience time.Duration
	// newLeader, where it can be known, signals that requests under way are lost.
	newLeader func() <-chan struct{}
	release   func()

	preferred atomic.Int64 // the endpoint that answered last
	latency   atomic.Int64 // how long it took

	life context.Context
	end  context.CancelCauseFunc
	// busy is read-locked by each request: an embedded etcd must not close its database under one.
	busy sync.RWMutex
}

func newRoute(patience time.Duration, endpoints ...endpoint) *route {
	r := &route{endpoints: endpoints, patience: patience, newLeader: func() <-chan struct{} { return nil }, release: func() {}}
	r.life, r.end = context.WithCancelCause(context.Background())
	return r
}

// close ends all requests, and waits for them.
func (r *route) close() {
	if r.life.Err() != nil {
		return
	}
	r.end(errRouteClosed)
	r.busy.Lock()
	defer r.busy.Unlock()
	r.release()
}

// request is something asked of etcd. It may run several times, even at once.
type request[T any] func(context.Context, endpoint) (T, error)

// attempt runs a request once.
func attempt[T any](ctx context.Context, r *route, e endpoint, req request[T]) (value T, err error) {
	r.busy.RLock()
	defer r.busy.RUnlock()
	if r.life.Err() != nil {
		return value, errRouteClosed
	}
	ctx, leave := within(ctx, r.life)
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	return req(ctx, e)
}

// race repeats a request until it is answered. A slow attempt is not given up when
// the next begins, so a short patience costs a duplicate and never a delay.
func race[T any](ctx context.Context, r *route, req request[T]) (T, error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := within(ctx, r.life)
	defer cancel()
	results := make(chan result)
	try := func(i int64) {
		began := time.Now()
		value, err := attempt(ctx, r, r.endpoints[i], req)
		select {
		case results <- result{value, err}:
			if err == nil {
				r.preferred.Store(i)
				r.latency.Store(int64(time.Since(began)))
			}
		case <-ctx.Done():
		}
	}
	var last result
	first, count := r.preferred.Load(), int64(len(r.endpoints))
	patience := max(r.patience, min(2*time.Duration(r.latency.Load()), maxPatience))
	for n := int64(0); ctx.Err() == nil; n++ {
		newLeader := r.newLeader()
		go try((first + n) % count)
		select {
		case last = <-results:
			if last.err == nil || hopeless(last.err) {
				return last.value, last.err
			}
			if n >= count { // every endpoint has had its turn
				sleep.Unless(ctx, retryPause, newLeader)
			}
		case <-time.After(patience):
			patience = min(2*patience, max(patience, maxPatience))
		case <-newLeader:
		case <-ctx.Done():
		}
	}
	if last.err != nil {
		return last.value, fmt.Errorf("%w (after: %v)", context.Cause(ctx), last.err)
	}
	return last.value, context.Cause(ctx)
}

// hopeless reports whether asking again would get the same error.
func hopeless(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, rpctypes.ErrCompacted) ||
		errors.Is(err, rpctypes.ErrNoSpace) || errors.Is(err, rpctypes.ErrRequestTooLarge)
}

// awaitRoute waits until the validator may use the log.
func (l *Log) awaitRoute(ctx context.Context) (*route, error) {
	for {
		r, changed := l.route.Watch()
		if r != nil && r.life.Err() == nil {
			return r, nil
		}
		select {
		case <-changed:
		case <-l.life.Done():
			return nil, ErrClosed
		case <-ctx.Done():
			return nil, fmt.Errorf("%w (%s)", context.Cause(ctx), l.Problem())
		}
	}
}

// ask gets a request answered, through failovers and rejoins.
func ask[T any](ctx context.Context, l *Log, req request[T]) (value T, err error) {
	for {
		r, err := l.awaitRoute(ctx)
		if err != nil {
			return value, err
		}
		if value, err = race(ctx, r, req); !errors.Is(err, errRouteClosed) {
			return value, err
		}
	}
}

// txn is a request for a transaction: ops, if all of the conditions hold.
func txn(conditions []clientv3.Cmp, ops ...clientv3.Op) request[*clientv3.TxnResponse] {
	return func(ctx context.Context, e endpoint) (*clientv3.TxnResponse, error) {
		return e.kv.Txn(ctx).If(conditions...).Then(ops...).Commit()
	}
}
