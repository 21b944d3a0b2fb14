package protocol

import (
	"cmp"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// election decides when a member stands. It affects only when an election begins, never who may win it.
//
// Raft has one timeout both for noticing a lost leader and for finishing an election, so a
// short one never elects anybody over a slow link. Here, as soon as a quorum of the voters
// say that they hear no leader, the one with the best log stands. One voter alone can set off nothing.
type election struct {
	ledTerm    uint64    // of the last leader heard
	ledAt      time.Time // when it was first heard
	term       uint64    // the highest that any voter has shown
	termAt     time.Time // when that was first seen
	orphanedAt time.Time // since when a quorum has heard no leader; zero otherwise
	handingAt  time.Time // when the last hand-over began
}

// role returns the member's role, and the name of its leader.
func (e *Engine) role() (Role, string) {
	m := e.member
	if m.leads() {
		// A leader that has gone deaf or dumb says so, long before raft would have it step down.
		if m.roster.quorum(func(other Member) bool {
			s := e.linked(other.Name)
			return other.ID == m.id || s != nil && s.ID == other.ID
		}) {
			return Leading, e.cfg.Name
		}
		return Orphaned, ""
	}
	if s := e.guide(m.generation); s != nil && s.Role == Leading && s.Generation == m.generation {
		return Following, s.Leader
	}
	return Orphaned, ""
}

// elect stands for election if that is due.
func (e *Engine) elect() {
	m, el := e.member, &e.member.election
	e.noteTerms()
	wait, due := e.turnToStand()
	if !due {
		el.orphanedAt = time.Time{}
		return
	}
	if el.orphanedAt.IsZero() {
		el.orphanedAt = e.now
	}
	// A new leader's entries may come before its status. And an election that is under
	// way gets longer to finish each time that one has failed.
	quietUntil := el.ledAt.Add(e.cfg.Timeout)
	if el.term > el.ledTerm {
		quietUntil = el.termAt.Add(4 * e.cfg.Timeout * time.Duration(min(el.term-el.ledTerm, 5)))
	}
	if e.now.Before(el.orphanedAt.Add(wait)) || e.now.Before(quietUntil.Add(wait)) {
		return
	}
	e.cfg.Logger.Info("agreed log: standing for election, as no leader is heard")
	el.termAt, el.orphanedAt = e.now, e.now
	must(m.raft.Campaign())
}

func (e *Engine) noteTerms() {
	m, el := e.member, &e.member.election
	note := func(term uint64, leads bool) {
		if term > el.term {
			el.term, el.termAt = term, e.now
		}
		if leads && term > el.ledTerm {
			el.ledTerm, el.ledAt = term, e.now
		}
	}
	note(m.term, m.state.Lead != raft.None)
	for _, p := range e.peers {
		if s := e.heard(p.name); s != nil && s.Generation == m.generation && e.trusts(p.name) {
			note(s.Term, s.Role == Leading)
		}
	}
}

// turnToStand says whether an election is due, and how long this member should leave it to others.
func (e *Engine) turnToStand() (wait time.Duration, due bool) {
	m := e.member
	if role, _ := e.role(); role != Orphaned || m.leads() || !m.self().Votes {
		return 0, false
	}
	due = m.roster.quorum(func(other Member) bool {
		s := e.linked(other.Name)
		switch {
		case s == nil || s.ID != other.ID:
			return other.ID == m.id
		case s.Role != Orphaned: // it is about to notice, and may have a better log
			wait += e.cfg.Timeout / 4
		case s.Votes && cmp.Or(s.Last.Compare(m.last()), strings.Compare(e.cfg.Name, other.Name)) > 0:
			wait += 3 * e.cfg.Timeout
		}
		return s.Role == Orphaned
	})
	return wait, due
}

// lead is the leader's housekeeping.
func (e *Engine) lead() {
	m := e.member
	if !m.leads() {
		return
	}
	switch former := m.roster.formerVoter(); {
	case former.ID == m.id:
		e.handOver(time.Hour)
	case former.ID != 0 && m.mayChangeRoster():
		former.Votes = false
		m.changeRoster(m.roster.with(former))
	case e.writeTime() > e.cfg.Timeout/2:
		// Commits go on without this disk, but then they wait for the slower of the others.
		e.handOver(e.writeTime() / 4)
	}
}

// HandOver passes on the leadership of a validator that is stopping. It reports whether that is still under way.
func (e *Engine) HandOver(now time.Time) bool {
	e.setTime(now)
	m := e.member
	return m != nil && m.leads() && e.handOver(time.Hour)
}

// handOver picks the voter that is furthest along, of those whose disks are quicker than a limit.
func (e *Engine) handOver(writeLimit time.Duration) (begun bool) {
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
		if fit && s.WriteMicros < uint64(writeLimit.Microseconds()) && progress.Match >= status.GetCommit() && progress.Match > furthest {
			successor, furthest = other, progress.Match
		}
	})
	// Raft takes no proposals during a hand-over, so one that has failed is not repeated at once.
	if successor.ID == 0 || e.now.Sub(m.election.handingAt) < stuckTimeouts*e.cfg.Timeout {
		return false
	}
	e.cfg.Logger.Info("agreed log: handing the leadership to " + successor.Name)
	m.election.handingAt = e.now
	m.raft.TransferLeader(successor.ID)
	return true
}
