package ethrpc

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A node that comes back on a lower head after a restart has rolled nothing back. A validator times the break in the
// node's answers, but its clocks may stand still while it is suspended. So a restart must also be ruled out by
// something that does not stop with the validator:
//
//   - Over HTTP, the server's own clock, in the Date header, has run no further than the validator's.
//   - Without that header, both heads came on one connection, which a restart would have closed.
//
// A restart may also be too quick for any clock to show. So a head on a new connection is after a break if any call
// since the last head has found its connection cut, or refused. A proxy keeps its connections open meanwhile, and
// words its errors as it likes. So any head is after a break if a poll has been answered with anything else, unless
// that only said to slow down.
//
// See journal/doubts.md.

const (
	// dateResolution is that of the Date header.
	dateResolution = time.Second
	// dateJitter allows for servers that format the header from a clock which they read only now and then.
	dateJitter = 100 * time.Millisecond
)

// headReply is a head, and how it came.
type headReply struct {
	Header
	conn            *conn
	asked, answered time.Time
	// date is the Date header, or zero. The server's clock came to it after datedAfter, by the validator's.
	date, datedAfter time.Time
	// cuts is its pool's count when it came.
	cuts uint64
}

// isCut reports whether a call has failed as it does while a node restarts. A slow node only causes a timeout.
func isCut(err error) bool {
	if refused, ok := errors.AsType[*refusal](err); ok {
		return refused.status >= http.StatusBadGateway
	}
	timedOut := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
	return mayBeDead(err) && !timedOut && !errors.Is(err, context.Canceled) && !errors.Is(err, ErrThrottled)
}

// countCut notes how a call or a dial has ended.
func (p *pool) countCut(err error) {
	if isCut(err) {
		p.cuts.Add(1)
	}
}

func (c *conn) headReply(header Header, asked time.Time) headReply {
	reply := headReply{Header: header, conn: c, asked: asked, answered: time.Now()}
	if c.date != "" {
		reply.date, _ = http.ParseTime(c.date) // One that cannot be read counts as none.
	}
	return reply
}

// follows reports whether the node cannot have restarted since an earlier reply, but in the time that the validator saw pass.
func (r headReply) follows(last headReply) bool {
	if r.date.IsZero() || last.date.IsZero() {
		return r.conn == last.conn
	}
	uncut := r.conn == last.conn || r.cuts == last.cuts
	return uncut && r.date.Sub(last.date) <= r.answered.Sub(last.datedAfter)+dateJitter
}

// headReplies keeps a node's last reply, and counts the breaks between its replies.
type headReplies struct {
	mu     sync.Mutex
	last   headReply
	breaks uint64
	// erred counts those breaks that were an answer.
	erred atomic.Uint64
}

func (h *headReplies) note(reply headReply) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !reply.follows(h.last) {
		h.breaks++
	}
	reply.datedAfter = reply.asked.Add(-dateResolution)
	known := h.last.datedAfter
	if reply.date.After(h.last.date) {
		known = h.last.asked
	}
	if !h.last.date.IsZero() && known.After(reply.datedAfter) {
		reply.datedAfter = known
	}
	h.last = reply
}

// noteNoHead counts a break if a request for the head, in a form that the node offers, was answered with anything else.
func (h *headReplies) noteNoHead(err error) {
	if err == nil || !Answered(err) || errors.Is(err, ErrThrottled) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.breaks++
	h.erred.Add(1)
}

func (h *headReplies) latest() (last headReply, breaks uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.last, h.breaks
}

// Breaks counts the replies to [Node.Head] before which the node may have restarted, whatever the validator's clocks say.
func (n *Node) Breaks() uint64 {
	_, breaks := n.replies.latest()
	return breaks
}

// Errors counts those breaks in which a poll was answered with an error. Unlike the others, such a break cannot be only
// the validator's own, or its network's.
func (n *Node) Errors() uint64 { return n.replies.erred.Load() }

// keepOnly leaves the pool one idle connection at most. That is kept, if the pool has it.
func (p *pool) keepOnly(kept *conn) {
	for range len(p.idle) - 1 {
		select {
		case c := <-p.idle:
			if c == kept {
				p.closeIdle()
				p.release(c)
				return
			}
			c.close()
		default:
		}
	}
}
