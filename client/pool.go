package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"
)

// maxIdle is below the time after which a validator closes an idle connection.
const maxIdle = 90 * time.Second

// pool has the connections to one validator. fasthttp's own makes a request wait for the
// connection that it began to dial, though an open one may be free a moment later. In a flood of
// connections, dialling takes seconds, while those that are open with a key are served at once.
type pool struct {
	dial func(ctx context.Context) (net.Conn, error)
	// slots has an element for each connection that is open, or being dialled.
	slots chan struct{}
	idle  chan *connection
	// A connection of an earlier generation is not used again. renewing spaces the starts of new ones.
	generation atomic.Int64
	renewing   rate.Sometimes
	// unansweredAt, unless nil, is when a request was sent that got no byte in reply. A NAT may have forgotten its
	// connection, and then the others too. So one that has shown no life since is not used again.
	unansweredAt atomic.Pointer[time.Time]

	closing context.Context
	stop    context.CancelFunc
}

type connection struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
	// aliveAt is when it was opened, or last brought a reply. used is set once it has.
	aliveAt    time.Time
	used       bool
	generation int64
}

func newPool(dial func(ctx context.Context) (net.Conn, error)) *pool {
	return newPoolOf(maxConnections, dial)
}

func newPoolOf(size int, dial func(ctx context.Context) (net.Conn, error)) *pool {
	p := &pool{dial: dial, slots: make(chan struct{}, size), idle: make(chan *connection, size)}
	p.renewing.Interval = minRedial
	p.closing, p.stop = context.WithCancel(context.Background())
	return p
}

// do makes one exchange. If a connection proves to have been closed while it was idle, it takes another.
func (p *pool) do(request *fasthttp.Request, response *fasthttp.Response, deadline time.Time) error {
	for {
		c, err := p.take(deadline)
		if err != nil {
			return err
		}
		if p.isStale(c) {
			p.discard(c)
			continue
		}
		sentAt := time.Now()
		if err = c.send(request, deadline); err != nil {
			p.discard(c)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				p.unansweredAt.Store(new(sentAt))
			} else if c.used {
				continue
			}
			return err
		}
		if err = response.ReadLimitBody(c.in, maxResponseBytes); err != nil || response.ConnectionClose() {
			p.discard(c)
			return err
		}
		c.aliveAt, c.used = time.Now(), true
		p.put(c)
		return nil
	}
}

func (p *pool) isStale(c *connection) bool {
	unanswered := p.unansweredAt.Load()
	mayBeForgotten := unanswered != nil && c.aliveAt.Before(*unanswered)
	return mayBeForgotten || (c.used && time.Since(c.aliveAt) > maxIdle) || c.generation < p.generation.Load()
}

// send returns once the reply has begun.
func (c *connection) send(request *fasthttp.Request, deadline time.Time) error {
	err := cmp.Or(c.SetDeadline(deadline), request.Write(c.out), c.out.Flush())
	if err == nil {
		_, err = c.in.Peek(1)
	}
	return err
}

// take returns whichever comes first: a connection that another request is done with, or a new one.
func (p *pool) take(deadline time.Time) (*connection, error) {
	select {
	case c := <-p.idle:
		return c, nil
	default:
	}
	expired, dialled := time.After(time.Until(deadline)), make(chan error, 1)
	for slots := p.slots; ; {
		select {
		case c := <-p.idle:
			return c, nil
		case slots <- struct{}{}:
			slots = nil
			go func() { dialled <- p.grow(deadline, 0) }()
		case err := <-dialled:
			if err != nil {
				return nil, err
			}
			return p.take(deadline) // Another request may have taken it.
		case <-expired:
			return nil, os.ErrDeadlineExceeded
		}
	}
}

// renew dials a connection that, once it is open, takes the place of all the others.
func (p *pool) renew(timeout time.Duration) {
	p.renewing.Do(func() {
		if len(p.slots) == cap(p.slots) {
			select {
			case c := <-p.idle:
				p.discard(c)
			default:
			}
		}
		select {
		case p.slots <- struct{}{}:
			go func() { _ = p.grow(time.Now().Add(timeout), 1) }() // If it fails, the others stay.
		default:
		}
	})
}

// grow adds a connection, which is so many generations later than the others.
func (p *pool) grow(deadline time.Time, generations int64) error {
	ctx, cancel := context.WithDeadline(p.closing, deadline)
	defer cancel()
	conn, err := p.dial(ctx)
	if err != nil {
		<-p.slots
		return err
	}
	// A batch then goes out in one write.
	p.put(&connection{
		Conn: conn, in: bufio.NewReaderSize(conn, 16<<10), out: bufio.NewWriterSize(conn, 32<<10),
		aliveAt: time.Now(), generation: p.generation.Add(generations),
	})
	return nil
}

func (p *pool) discard(c *connection) {
	_ = c.Close()
	<-p.slots
}

func (p *pool) put(c *connection) {
	if p.idle <- c; p.closing.Err() != nil {
		p.close()
	}
}

// close closes the idle connections now, and the others as they become so.
func (p *pool) close() {
	for p.stop(); ; {
		select {
		case c := <-p.idle:
			p.discard(c)
		default:
			return
		}
	}
}
