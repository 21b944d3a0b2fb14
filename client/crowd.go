package client

import (
	"sync"
	"time"
)

const (
	// leastCrowd is how many held checks one frame must end, for those to be set aside.
	leastCrowd = 256
	// While new checks are being made, each frame of a crowd is followed by a rest of crowdRests times as long as it took,
	// up to maxCrowdRest. What the callbacks set off needs the cores too, and so does whoever makes the new checks.
	crowdRests, maxCrowdRest = 3, 20 * time.Millisecond
)

// crowd has the last results of checks that were held, when many end together, as after a halt. Their callbacks may take
// a second in all. So another goroutine runs those, and the stream's reader goes on to the results of new checks.
// It is bounded by the checks that were held.
type crowd struct {
	mu sync.Mutex
	// frames is oldest first. While it has any, a goroutine is delivering the first.
	frames []crowdFrame
}

type crowdFrame struct {
	reports  []report
	received time.Time
}

func (r *report) endsHold() bool { return r.released && !r.endedPass }

// setCrowdAside returns the rest of a frame's reports, in the same memory.
func (s *stream) setCrowdAside(reports []report) (rest []report) {
	count := 0
	for i := range reports {
		if reports[i].endsHold() {
			count++
		}
	}
	if count < leastCrowd {
		return reports
	}
	aside, rest := make([]report, 0, count), reports[:0]
	for i := range reports {
		if reports[i].endsHold() {
			aside = append(aside, reports[i])
		} else {
			rest = append(rest, reports[i])
		}
	}
	s.crowd.mu.Lock()
	defer s.crowd.mu.Unlock()
	if s.crowd.frames = append(s.crowd.frames, crowdFrame{aside, time.Now()}); len(s.crowd.frames) == 1 {
		first := s.crowd.frames[0]
		s.to.streamer.running.Go(func() { s.deliverCrowd(first) })
	}
	return rest
}

func (s *stream) deliverCrowd(frame crowdFrame) {
	for {
		began := time.Now()
		s.deliverAsOf(frame.reports, frame.received)
		var more bool
		if frame, more = s.crowd.next(); !more {
			return
		}
		if s.flights.anySentSince(began.Add(-maxCrowdRest)) {
			sleep(s.life, min(crowdRests*time.Since(began), maxCrowdRest))
		}
	}
}

// next drops the frame that has been delivered, and returns the one after it.
func (c *crowd) next() (_ crowdFrame, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frames[0] = crowdFrame{}
	if c.frames = c.frames[1:]; len(c.frames) == 0 {
		return crowdFrame{}, false
	}
	return c.frames[0], true
}
