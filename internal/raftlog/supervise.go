package raftlog

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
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
	errDeaf     = errors.New("the leader answers, but nothing comes from it by raft")
	errNoQuorum = errors.New("no voter has a quorum, and one is waiting for all to stop")
)

// supervise returns when a member must stop, with the reason. Stopping is always safe.
// It is put off as long as the cluster may recover without, for then no seat need wait for all.
func (s *seat) supervise(ctx context.Context, m *member, e *election) error {
	var stuck stall
	var deaf deafness
	for sleep.Unless(ctx, superviseInterval, m.server.StoppingNotify()) {
		select {
		case <-m.server.StoppingNotify():
			return errRemoved
		default:
		}
		if r, ok := s.probe(ctx, m); ok {
			stuck, deaf = stall{}, deafness{}
			s.dismissUnseated(ctx, m, e, r.seats)
			s.shrinkIfSparse(m)
			continue
		}
		reports := s.survey(ctx)
		reports[s.cfg.Name] = s.describe()
		_, led := reports.leader()
		switch {
		case reports.disown(m.id()):
			return errRemoved
		case deaf.observe(time.Now(), led && s.log.Serving(), m.server.CommittedIndex()) > stuckLimit:
			return errDeaf
		case !reports.deadlocked(s.seats()):
			stuck = stall{}
		case !m.members().quorum(reports.running) || stuck.observe(time.Now()) > stuckLimit:
			return errNoQuorum
		}
	}
	return context.Cause(ctx)
}

// stall is an unbroken series of surveys that found the seats deadlocked.
type stall struct{ first, last time.Time }

// observe adds a survey, and returns how long the stall has been seen to last. Time that this
// process slept through does not count: the others may have lacked nothing but its vote.
func (s *stall) observe(now time.Time) time.Duration {
	if now.Sub(s.last) > superviseInterval+probeLimit+callLimit {
		s.first = now
	}
	s.last = now
	return now.Sub(s.first)
}

// deafness is a stall in which the others have a leader, and this member learns nothing from it.
// After a partition etcd can wait half a minute on a dead connection, and a new member has new ones.
type deafness struct {
	stall
	committed uint64
}

// observe adds a survey, and returns how long the member has been seen to be deaf.
func (d *deafness) observe(now time.Time, led bool, committed uint64) time.Duration {
	if !led || committed != d.committed {
		*d = deafness{committed: committed}
		return 0
	}
	return d.stall.observe(now)
}

// probe reports whether the member passes a linearizable read.
func (s *seat) probe(ctx context.Context, m *member) (roster, bool) {
	if m.server.Lead() == 0 || s.pulse.Load() == pulseOrphaned || m.members().withID(m.id()).ID == 0 {
		return roster{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	r, err := race(ctx, m.route, s.log.keys.readRoster)
	return r, err == nil
}
