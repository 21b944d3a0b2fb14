package consensus

import (
	"context"
	"errors"
	"time"
)

const (
	superviseInterval = 100 * time.Millisecond
	// probeLimit bounds the read that tells whether a member has a quorum.
	probeLimit = 1500 * time.Millisecond
	// stuckLimit is how long enough running members may fail to make a quorum while a seat waits.
	stuckLimit = 5 * time.Second
)

var (
	errRemoved  = errors.New("etcd has gone on without this member")
	errNoQuorum = errors.New("no voter has a quorum, and one is waiting for all to stop")
)

// supervise returns when a member must stop, with the reason. Stopping is always safe.
// It is put off as long as the cluster may recover without, for then no seat need wait for all.
func (s *seat) supervise(ctx context.Context, m *member, e *election) error {
	hopeful := time.Now()
	for pauseUnless(ctx, superviseInterval, m.server.StoppingNotify()) {
		select {
		case <-m.server.StoppingNotify():
			return errRemoved
		default:
		}
		if r, ok := s.probe(ctx, m); ok {
			hopeful = time.Now()
			s.dismissUnseated(ctx, m, e, r.seats)
			continue
		}
		reports := s.survey(ctx)
		reports[s.cfg.Name] = s.describe()
		switch {
		case reports.disown(m.id()):
			return errRemoved
		case !reports.deadlocked(s.seats()):
			hopeful = time.Now()
		case !m.members().quorum(reports.running) || time.Since(hopeful) > stuckLimit:
			return errNoQuorum
		}
	}
	return context.Cause(ctx)
}

// probe reports whether the member passes a linearizable read.
func (s *seat) probe(ctx context.Context, m *member) (roster, bool) {
	if m.server.Lead() == 0 || s.pulse.get() == pulseOrphaned || m.members().withID(m.id()).ID == 0 {
		return roster{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	r, err := race(ctx, m.route, s.log.keys.readRoster)
	return r, err == nil
}
