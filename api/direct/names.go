package direct

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	lookupTimeout = 30 * time.Second
	// lookupPatience is how long a lookup may take before the last addresses serve. It is a third of the shortest dial.
	lookupPatience = 500 * time.Millisecond
)

// names remembers the addresses of each host that has been dialed. Those hosts all come from a configuration.
type names struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	mu sync.Mutex
	// latest has each host's latest lookup, which may be under way.
	latest map[string]*lookup
}

// lookup is shared by all who dial a host while it is under way.
type lookup struct {
	began time.Time
	// last is what was known when it began.
	last []netip.Addr
	// ips and err are set before done is closed. Just one of them is empty.
	done chan struct{}
	ips  []netip.Addr
	err  error
}

// resolve returns at least one address, or an error.
func (n *names) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	l := n.join(host)
	var slow <-chan time.Time
	if len(l.last) > 0 {
		slow = time.After(lookupPatience - time.Since(l.began))
	}
	select {
	case <-l.done:
		return l.ips, l.err
	case <-slow:
		return l.last, nil
	case <-ctx.Done():
		timedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
		return nil, &net.DNSError{Name: host, Err: "no name server has answered yet", UnwrapErr: ctx.Err(), IsTimeout: timedOut}
	}
}

// join returns the lookup that is under way, and begins one if there is none.
func (n *names) join(host string) *lookup {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	if before := n.latest[host]; before != nil {
		select {
		case <-before.done:
			l.last = before.ips
		default:
			return before
		}
	}
	if n.latest == nil {
		n.latest = map[string]*lookup{}
	}
	n.latest[host] = l
	go func() {
		defer close(l.done)
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		l.ips, l.err = n.lookUp(ctx, host)
		failure, _ := errors.AsType[*net.DNSError](l.err)
		if isGone := failure != nil && failure.IsNotFound; l.err != nil && !isGone && len(l.last) > 0 {
			l.ips, l.err = l.last, nil
		}
	}()
	return l
}
