package protocol

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// handOverTimeouts is how long a hand-over may take. Raft takes no proposals meanwhile, and would give it ten.
const handOverTimeouts = 2

// lead is the leader's housekeeping.
func (e *Engine) lead() {
	m := e.member
	if !m.leads() {
		return
	}
	if m.raft.BasicStatus().LeadTransferee != raft.None && e.now.Sub(m.handingAt) > handOverTimeouts*e.cfg.Timeout {
		m.raft.TransferLeader(m.id) // which calls it off
	}
	switch {
	case m.roster.Bootstrapping:
		stores := func(name string) bool { return m.roster.Named(name).Votes && (name != e.cfg.Name || !e.disk.full()) }
		if next := m.roster; m.mayChangeRoster() && next.Membership.majority(stores) {
			next.Bootstrapping, next.Membership.History, next.Earlier = false, History{next.Generation, next.Earlier}, nil
			m.changeRoster(next)
		}
	case m.roster.Removing != "" && m.mayChangeRoster():
		next := m.roster
		next.Removing = ""
		m.changeRoster(next)
	case e.now.Before(m.lull.until) && m.mayChangeRoster():
		if e.considerChange(m.lull.id, m.lull.change) != "" {
			m.lull.until = time.Time{} // The request is sent again, and gets the refusal then.
		}
	case e.now.Before(m.leaveUntil):
		e.handOver(2*handOverTimeouts, writesWithin(time.Hour))
	case e.writeTime() > e.cfg.Timeout/2:
		// Commits go on without this disk, but then they wait for the slower of the others.
		e.handOver(stuckTimeouts, writesWithin(e.writeTime()/4))
	case e.resignIfLagging():
	default:
		e.handOverIfDistant()
	}
}

// HandOver passes on the leadership of a validator that is stopping. It reports whether that is still under way.
func (e *Engine) HandOver(now time.Time) bool {
	e.setTime(now)
	m := e.member
	return m != nil && m.leads() && e.handOver(2*handOverTimeouts, writesWithin(time.Hour))
}

func writesWithin(limit time.Duration) func(*Status) bool {
	return func(s *Status) bool { return s.WriteMicros < uint64(limit.Microseconds()) }
}

// handOver picks the voter that is furthest along, of those that suit.
func (e *Engine) handOver(repeatTimeouts time.Duration, suits func(*Status) bool) (begun bool) {
	m := e.member
	status := m.raft.BasicStatus()
	if status.LeadTransferee != raft.None {
		return true
	}
	var successor Member
	var furthest uint64
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		other := m.roster.withID(id)
		s := e.linked(other.Name)
		fit := other.Votes && m.roster.Membership.HasVoter(other.Name) && s != nil && s.ID == id && s.Votes
		if fit && suits(s) && progress.Match >= status.GetCommit() && progress.Match > furthest {
			successor, furthest = other, progress.Match
		}
	})
	// A hand-over holds up every proposal, so one that has failed is not repeated at once.
	if successor.ID == 0 || e.now.Sub(m.handingAt) < repeatTimeouts*e.cfg.Timeout {
		return false
	}
	e.cfg.Logger.Info("agreed log: handing the leadership to " + successor.Name)
	m.handingAt = e.now
	m.raft.TransferLeader(successor.ID)
	return true
}
