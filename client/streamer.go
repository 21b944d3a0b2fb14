package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A stream that is declined or doubted is dialled again after minRedial. That doubles each time that it is declined.
const minRedial, maxRedial = time.Second, time.Minute

// errNoStream means that checks must go as JSON. The options may say so, or a proxy may pass no WebSockets.
var errNoStream = errors.New("belay: the check stream is not available")

// streamer keeps a check stream open to one URL.
type streamer struct {
	// life ends all its streams. running counts their goroutines.
	life    context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup

	mu sync.Mutex
	// current is nil until a stream is first needed. next is nil, or takes its place once it is open.
	current, next *stream
	// dialledAt is when the latest was begun, and redial is how much later another may be.
	dialledAt time.Time
	redial    time.Duration
}

// streamTo returns the validator's stream, which may have yet to open, or may have been declined.
// Only a goroutine that [Client.Close] waits for may call it.
func (c *Client) streamTo(v *validator) *stream {
	st := &v.streamer
	st.mu.Lock()
	defer st.mu.Unlock()
	st.promote()
	switch s := st.current; {
	case s == nil || (s.life.Err() != nil && !s.declined()):
		st.current, st.redial = c.newStream(v), minRedial
	case st.next == nil && (s.declined() || s.doubted.Load()) && time.Since(st.dialledAt) >= st.redial:
		st.next = c.newStream(v)
	}
	return st.current
}

// promote makes the next stream current if it has opened, and forgets it if it has failed.
func (st *streamer) promote() {
	switch next := st.next; {
	case next == nil:
	case next.declined():
		st.next, st.redial = nil, min(2*st.redial, maxRedial)
	case next.life.Err() != nil:
		st.next = nil
	case next.isOpen():
		st.running.Go(st.current.endWhenIdle)
		st.current, st.next, st.redial = next, nil, minRedial
	}
}

// newStream is called with the streamer's lock held.
func (c *Client) newStream(v *validator) *stream {
	s := &stream{client: c, to: v, opened: make(chan struct{}), dialledAt: time.Now(), holding: make(chan struct{}, 1)}
	s.life, s.end = context.WithCancelCause(v.streamer.life)
	v.streamer.dialledAt = s.dialledAt
	v.streamer.running.Go(s.run)
	return s
}

// doubt notes that a stream's validator is unsure. A client's only URL may be a load balancer,
// and a new connection is then its only way to another validator.
func (s *stream) doubt() {
	if len(s.client.validators) == 1 {
		s.doubted.Store(true)
		s.client.streamTo(s.to)
	}
}

func (s *stream) declined() bool { return errors.Is(context.Cause(s.life), errNoStream) }

func (s *stream) isOpen() bool {
	select {
	case <-s.opened:
		return true
	default:
		return false
	}
}

func (s *stream) endWhenIdle() {
	for sleep(s.life, minRedial) && !s.flights.idle() {
	}
	s.fail(errors.New("the stream was replaced"))
}

// close ends the streams, and returns once their checks have been given back.
func (st *streamer) close() {
	st.end(ErrClosed)
	st.running.Wait()
}
