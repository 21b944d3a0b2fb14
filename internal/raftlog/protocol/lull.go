package protocol

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Once a voter is known to be removed, no bootstrap looks at its disk. A record that was agreed with its help
// could then be on one disk that counts. So a removal is proposed only when most of the voters that stay
// hold every record, and no record is taken from then until the removal is agreed.

// A lull lasts at most lullTimeouts. One that has failed is not repeated for restTimeouts, so that records go on beside a voter that lags.
const lullTimeouts, restTimeouts = resendTimeouts, 4 * resendTimeouts

// lull is a time in which the leader takes no records, so that a busy log comes to rest for a removal.
type lull struct {
	id           RequestID
	change       Change
	began, until time.Time
}

func (e *Engine) beginLull(id RequestID, c Change) {
	if m := e.member; e.now.Sub(m.lull.began) >= (lullTimeouts+restTimeouts)*e.cfg.Timeout {
		m.lull = lull{id: id, change: c, began: e.now, until: e.now.Add(lullTimeouts * e.cfg.Timeout)}
	}
}

// settledAmong reports whether most of a roster's voters have all of the leader's log on their disks.
func (m *member) settledAmong(next Roster) bool {
	last, holds := m.last().Index, map[string]bool{}
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := next.withID(id)
		holds[member.Name] = member.Votes && progress.Match >= last
	})
	return len(m.proposed) == 0 && next.Membership.majority(func(name string) bool { return holds[name] })
}

// holdsRecordsBack holds in a lull, and while a removal is yet to be agreed. A new leader may have found one in its log.
func (e *Engine) holdsRecordsBack() bool {
	m := e.member
	if m.applied.Term == m.term {
		return e.now.Before(m.lull.until) || m.changing && m.removing
	}
	return slices.ContainsFunc(m.entries(m.applied.Index, m.last().Index, math.MaxUint64), func(entry *raftpb.Entry) bool {
		roster, _ := RosterIn(entry)
		return roster.Removing != ""
	})
}

// hurryRecords has this validator's records sent again without delay. The leader has dropped those that it held back.
func (e *Engine) hurryRecords() {
	for _, r := range e.requests {
		if r.proposal != nil && r.proposal.Change == nil {
			r.sent.at, r.sent.queuedOn = time.Time{}, ""
		}
	}
}
