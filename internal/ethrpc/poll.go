package ethrpc

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// Polls are most of a validator's requests, and nearly all are answered at once, on the last one's connection.
// So a poll only sets one timer, which the connection keeps. What [ask] prepares for every call is made only if that
// timer fires: a deadline, a watch on the context, and a second request. See journal/polls.md.

// Head returns the node's latest block. The request is sent after the
// call begins, and is never shared with another call.
func (n *Node) Head(ctx context.Context) (Header, error) { return n.Poll(ctx, askTimeout) }

// Poll is [Node.Head] with a timeout. It notices that ctx is cancelled only once the reply is late.
// The timeout closes a connection, so it stands still while [repeats] cannot pay for another, for up to stallTimeout.
func (n *Node) Poll(ctx context.Context, timeout time.Duration) (Header, error) {
	if err := ctx.Err(); err != nil {
		return Header{}, err
	}
	p := poll{node: n, ctx: ctx, asked: time.Now()}
	p.deadline = p.asked.Add(timeout)
	if sooner, ok := ctx.Deadline(); ok && sooner.Before(p.deadline) {
		p.deadline = sooner
	}
	reply, err := p.send()
	if err == nil {
		n.replies.note(reply)
	}
	return reply.Header, err
}

// poll is one call of [Node.Poll].
type poll struct {
	node            *Node
	ctx             context.Context
	asked, deadline time.Time
}

func (p *poll) send() (reply headReply, err error) {
	heads := p.node.heads
	if len(heads.idle) > 1 {
		last, _ := p.node.replies.latest()
		heads.keepOnly(last.conn)
	}
	select {
	case c := <-heads.idle:
		err = heads.run(context.Background(), c, func(c *conn) (err error) {
			reply, err = p.sendOn(c)
			return err
		})
	default:
		return p.sendOnAny()
	}
	if !mayBeDead(err) || p.ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
		return reply, heads.ended(err)
	}
	heads.closeIdle()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return reply, heads.ended(err)
	}
	p.node.repeatedHeads.Add(1)
	return p.sendOnAny()
}

func (p *poll) read(c *conn) (headReply, error) {
	header, err := p.node.readHead(c)
	reply := c.headReply(header, p.asked)
	reply.cuts = p.node.heads.cuts.Load()
	return reply, err
}

func (p poll) sendOnAny() (headReply, error) {
	ctx, cancel := context.WithDeadline(p.ctx, p.deadline)
	defer cancel()
	var asked atomic.Bool
	return ask(ctx, p.node.heads, func(c *conn) (headReply, error) {
		if asked.Swap(true) {
			p.node.repeatedHeads.Add(1)
		}
		return p.read(c)
	})
}

// pollTimer is a connection's. When it fires, it begins a race for the poll, and passes that on.
type pollTimer struct {
	*time.Timer
	poll  poll
	races chan *pollRace
}

func (p *poll) sendOn(c *conn) (headReply, error) {
	heads := p.node.heads
	if c.pollTimer == nil {
		t := &pollTimer{races: make(chan *pollRace, 1)}
		t.Timer = time.AfterFunc(time.Hour, func() { t.poll.race(c, t.races) })
		c.pollTimer = t
	}
	heads.unanswered.CompareAndSwap(nil, new(p.asked))
	c.pollTimer.poll = *p
	c.pollTimer.Reset(min(heads.lateAfter(), p.deadline.Sub(p.asked)))
	reply, err := p.read(c)
	if err == nil {
		heads.noteTime(reply.answered.Sub(p.asked))
	}
	if c.pollTimer.Stop() {
		return reply, err
	}
	return (<-c.pollTimer.races).end(c, reply, err)
}

// pollRace is a late poll's second request, on a new connection.
type pollRace struct {
	// When ctx ends, the first request is interrupted, unless spareFirst has been called.
	ctx        context.Context
	cancel     context.CancelFunc
	spareFirst func() bool
	// ended is closed once the rest is set. why says what ended the race.
	ended chan struct{}
	won   bool
	reply headReply
	why   error
}

func (p poll) race(first *conn, begun chan<- *pollRace) {
	r := &pollRace{ended: make(chan struct{})}
	defer close(r.ended)
	r.ctx, r.cancel = context.WithDeadline(p.ctx, p.deadline.Add(stallTimeout))
	defer r.cancel()
	r.spareFirst = context.AfterFunc(r.ctx, first.interrupt)
	begun <- r
	late, payer := time.Now(), p.node.heads.payer()
	if !payer.await(r.ctx) {
		r.why = r.ctx.Err()
		return
	}
	ctx, cancel := context.WithDeadline(r.ctx, p.deadline.Add(time.Since(late)))
	defer cancel()
	if r.reply, r.won = p.repeat(ctx, payer); !r.won {
		<-ctx.Done()
		r.why = ctx.Err()
	}
}

// repeat sends the second request, and reports whether its reply is to be taken for the poll's.
func (p poll) repeat(ctx context.Context, payer *repeats) (_ headReply, won bool) {
	reply, err := askAnew(ctx, p.node.heads, payer, func(c *conn) (headReply, error) {
		p.node.repeatedHeads.Add(1)
		return p.read(c)
	})
	if err != nil {
		return reply, false
	}
	// A lower head shows a rewind only if it comes on the last one's connection. So that is worth waiting for.
	last, _ := p.node.replies.latest()
	provesLess := reply.Number < last.Number && !reply.follows(last)
	return reply, !provesLess || sleep.For(ctx, farRoundTrip-time.Since(p.asked))
}

// end takes the first request's outcome, and returns the poll's.
func (r *pollRace) end(first *conn, reply headReply, err error) (headReply, error) {
	interrupted := !r.spareFirst()
	first.spent = first.spent || interrupted
	r.cancel()
	<-r.ended
	switch {
	case r.won && (interrupted || err != nil):
		return r.reply, nil
	case interrupted && err != nil:
		return reply, r.why
	}
	return reply, err
}
