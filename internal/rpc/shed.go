package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/message"
)

// A client that offers more than its share can answer has the rest refused, so that what is answered is in time.
// At five times capacity, each hundredth of an answer's cost that a refusal takes loses 4% of the answers.
// So what is refused is not decoded or kept. A sequencer is never refused. See journal/overload.md.

const (
	// A client is overloading once it has kept the validator behind for behindTooLong. A burst is over sooner.
	// A stream must also have brought [check.LeastOverload] checks in that time. Requests do not say how many they have, so
	// at first those must have queued for [check.LongestStall].
	behindTooLong = 100 * time.Millisecond
	// Such a client's frames are refused once they may have waited for frameWait, and its long requests for requestWait.
	// A frame has yet to wait in its stream's queue.
	frameWait, requestWait = 15 * time.Millisecond, 25 * time.Millisecond
	// One is taken after maxRefusedInARow in any case, as a load may be too great even to refuse.
	maxRefusedInARow = 31
	// refusalsGather is how long a stream gathers refusals. A write for each frame would cost more than reading it.
	refusalsGather = 2 * time.Millisecond
)

func (s *Server) isSequencer(key *keyholder) bool {
	if key == nil {
		return false
	}
	issued, _ := s.backend.Key(key.token)
	return issued.ChainID != message.ChainID{}
}

// isShed reports whether to refuse a request over HTTP, before its body is read.
// A short one is always answered, as that costs little more than a refusal.
func (x *exchange) isShed() bool {
	if x.caller.brief || x.server.isSequencer(x.key) {
		return false
	}
	if x.server.hasHadItsShare(x.key) {
		return true
	}
	isOverloading := time.Since(x.caller.conn.BehindSince()) >= requestWait && x.account.StaysQueued(check.LongestStall, behindTooLong)
	return isOverloading && x.server.late.Add(1)%(maxRefusedInARow+1) != 0
}

// shed refuses a request, and keeps its connection: a new one would cost more than the body does.
func (x *exchange) shed(request *fasthttp.RequestCtx) {
	x.release()
	if discard(bodyOf(request)) != nil {
		request.SetConnectionClose()
	}
	request.SetStatusCode(http.StatusServiceUnavailable)
	request.SetContentType(contentType)
	request.SetBody(overloadedReply)
}

var overloadedReply = appendError(nil, null, errOverloaded)

// lag decides when a stream refuses frames that have waited in its socket. It is passive: it is told the time.
type lag struct {
	// checks counts those that have come since behindSince, when the socket was last empty.
	behindSince     time.Time
	checks          int
	overloadedUntil time.Time
	refusedInARow   int
}

// refuses reports whether to refuse a frame of so many checks. Once it does, it goes on until the socket is empty.
func (l *lag) refuses(checks int, behindSince, now time.Time) bool {
	if !behindSince.Equal(l.behindSince) {
		l.behindSince, l.checks = behindSince, 0
	}
	l.checks += checks
	behind := now.Sub(behindSince)
	isOverloading := now.Before(l.overloadedUntil) || (behind > behindTooLong && l.checks > check.LeastOverload)
	if !isOverloading || behind < frameWait || l.refusedInARow == maxRefusedInARow {
		l.refusedInARow = 0
		return false
	}
	l.overloadedUntil = now.Add(behindTooLong)
	l.refusedInARow++
	return true
}

// shedding is the part of a [checkStream] that refuses frames.
type shedding struct {
	lag
	// refusing guards toRefuse, which has the frames whose refusals are yet to be sent.
	refusing sync.Mutex
	toRefuse checkstream.Span
	// refusalsDue is nil until the first refusal.
	refusalsDue latest.Prompt
}

// sheds reports whether the stream is too far behind for a frame, in reading or in deciding, or the validator
// is in digesting.
func (s *checkStream) sheds(frame checkstream.Span) bool {
	if s.sequencer {
		return false
	}
	return s.server.hasHadItsShare(s.key) || s.refuses(frame.Count, s.caller.conn.BehindSince(), time.Now()) || s.queue.Refuses()
}

// refuseSoon refuses a frame together with its neighbours, if those are refused too.
func (s *checkStream) refuseSoon(frame checkstream.Span) {
	if s.refusalsDue == nil {
		s.refusalsDue = latest.NewPrompt()
		s.running.Go(s.sendRefusals)
	}
	s.refusing.Lock()
	earlier := s.toRefuse
	joins := earlier.Count > 0 && earlier.ID(earlier.Count) == frame.FirstID && earlier.Count+frame.Count <= checkstream.MaxRefused
	if joins {
		s.toRefuse.Count += frame.Count
	} else {
		s.toRefuse = frame
	}
	s.refusing.Unlock()
	switch {
	case earlier.Count == 0:
		s.refusalsDue.Send()
	case !joins:
		s.refuse(s.ctx, earlier)
	}
}

// sendRefusals sends those that the reader has left, until the session ends.
func (s *checkStream) sendRefusals() {
	var turn admit.Turn
	ctx := turn.In(s.ctx)
	for {
		select {
		case <-s.refusalsDue:
		case <-ctx.Done():
			return
		}
		sleep.For(ctx, refusalsGather)
		s.refusing.Lock()
		frames := s.toRefuse
		s.toRefuse = checkstream.Span{}
		s.refusing.Unlock()
		s.refuse(ctx, frames) // It waits for no turn, and is charged afterwards.
	}
}

// refuse answers all of some frames' checks as overloaded.
func (s *checkStream) refuse(ctx context.Context, frames checkstream.Span) {
	s.server.metrics.checks.WithLabelValues(string(api.Retry), string(api.ReasonOverloaded)).Add(float64(frames.Count))
	s.write(ctx, checkstream.AppendOverloaded(nil, frames))
}

// discardBytes is enough for most frames to take one system call. [io.Discard] reads 8 KiB at a time.
const discardBytes = 32 << 10

var discards = sync.Pool{New: func() any { return new([discardBytes]byte) }}

// discard reads a body to its end, unless it is too long.
func discard(body io.Reader) error {
	buffer := discards.Get().(*[discardBytes]byte)
	defer discards.Put(buffer)
	for total := 0; total <= maxBodyBytes; {
		n, err := body.Read(buffer[:])
		if total += n; errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errBodyTooLarge
}
