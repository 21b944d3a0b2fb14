package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
)

// idleHeartbeat keeps a proxy from closing a stream that is not in use.
const idleHeartbeat = 20 * time.Second

var errNotReady = errors.New("it has stopped showing that it has a quorum")

// read takes the validator's frames until the connection fails, or one makes no sense.
func (s *stream) read() error {
	var frame bytes.Buffer
	var in incoming
	for {
		frame.Reset()
		_, body, err := s.conn.Reader(context.Background())
		if err == nil {
			_, err = frame.ReadFrom(body)
		}
		if err != nil {
			return s.unreachable(err)
		}
		if err := s.hear(frame.Bytes(), &in); err != nil {
			return fmt.Errorf("%w: %w", errBadReply, err)
		}
	}
}

// incoming is what one frame brought. Its lists are reused.
type incoming struct {
	results []checkstream.Result
	// ready is set if the frame says that the validator has a quorum.
	ready bool
	// reports are the results that were awaited. replied has the flights that now have a result for each check.
	reports []report
	replied []*flight
}

func (s *stream) hear(frame []byte, in *incoming) error {
	if err := in.decode(frame); err != nil {
		return err
	}
	beganHolding, err := s.flights.match(in)
	if beganHolding {
		wake(s.holding)
	}
	s.deliver(s.setCrowdAside(in.reports))
	for _, f := range in.replied {
		close(f.replied)
	}
	clear(in.reports)
	clear(in.replied)
	return err
}

func (in *incoming) decode(frame []byte) error {
	*in = incoming{results: in.results[:0], reports: in.reports[:0], replied: in.replied[:0]}
	r, kind := checkstream.Open(frame)
	switch kind {
	case checkstream.Results:
		for r.More() {
			in.results = append(in.results, r.Result())
		}
	case checkstream.Overloaded:
		refused, overloaded := r.Span(), api.Answer{Verdict: api.Retry, Reason: api.ReasonOverloaded}
		for i := range refused.Count {
			in.results = append(in.results, checkstream.Result{ID: refused.ID(i), Answer: overloaded})
		}
	case checkstream.Pong:
		in.ready = r.Ready()
	default:
		return checkstream.ErrBadFrame
	}
	return r.End()
}

// deliver shows each report to the observer, and goes on with the calls that were this stream's to finish.
func (s *stream) deliver(reports []report) { s.deliverAsOf(reports, time.Now()) }

func (s *stream) deliverAsOf(reports []report, received time.Time) {
	c, won := s.client, 0
	for i := range reports {
		r := &reports[i]
		c.observe(s.to, r.call, r.sent, received, r.outcome)
		// A validator with no room to hold a check says retry at once. To reward that would let such checks repeat without limit.
		notHeld := r.released && r.answer.Verdict == api.Retry
		if r.endedPass && r.call.repeated.Load() && !notHeld {
			won++
		}
		if r.released {
			c.goOn(r.call, r.outcome, r.sent, received)
		}
	}
	c.retries.reward(won)
}

// beat pings the validator, often while it holds checks. It takes those back once the validator has been silent, or
// without a quorum, for too long. The connection is kept for longer, as a new one is hard to get in a flood.
func (s *stream) beat() {
	var pinged time.Time // It is the earliest ping that nothing has followed.
	for {
		interval := idleHeartbeat
		if s.flights.anyHeld() || s.flights.silentSince(pinged) {
			interval = holdHeartbeat
		}
		select {
		case <-s.life.Done():
			return
		case <-s.holding:
			sleep(s.life, holdHeartbeat)
		case <-time.After(interval):
		}
		maxSilence := s.to.maxHoldSilence()
		s.deliver(s.flights.releaseIfUnready(maxSilence, s.unreachable(errNotReady)))
		switch {
		case s.flights.silentSince(pinged):
			if time.Since(pinged) > max(maxSilence, s.client.options.Timeout) {
				s.fail(os.ErrDeadlineExceeded)
			}
		case s.flights.anyHeld() || time.Since(pinged) >= idleHeartbeat:
			pinged = time.Now()
			s.to.streamer.running.Go(s.ping) // A write may be stuck.
		}
	}
}

func (s *stream) ping() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.write([]byte{byte(checkstream.Ping)})
}
