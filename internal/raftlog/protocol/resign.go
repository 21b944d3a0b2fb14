package protocol

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// A leader whose own link is narrow holds up every validator. A hand-over would wait for all that is queued on that link.
// So it resigns, and costs no more than a dead one would: the others elect one of themselves, and send it their records.
//
// Only that shows whether the others' links are any wider. If the next leader lags too, they are not, and it stays.

// These are no multiples of the timeout, as what a slow validator may cost the others is not.
const (
	// A leader lags once records have waited leastLag, and lagTrips of the others' round trips, in which TCP gets up to speed.
	leastLag, lagTrips = 500 * time.Millisecond, 4
	// The others' disks are not why, if they write within quickWrite. A write that has taken leastLag so far counts as more.
	quickWrite = leastLag / 20
	// It stands in no election for abstainFor, as long as the others can do without it.
	abstainFor = 2 * time.Second
	// The next leader gets the records that had waited. If it has not lagged within firstTrialFor, its link was wide enough.
	firstTrialFor = 3 * time.Second
	// After a second resignation the trial takes trialFor, lest the leadership go round. A leader that lags on trial stays for stayFor.
	// The first after an outage stays for stayAfterOutage, as any would lag behind that backlog.
	trialFor, stayFor, stayAfterOutage = 10 * time.Second, time.Minute, 10 * time.Second
)

// resignations is what a validator knows of them.
type resignations struct {
	// own is when it last resigned, and others when it last heard that another had.
	own, others time.Time
	// latest is when it learnt of the last one, whoever's that was, and previous of the one before.
	latest, previous time.Time
	stayUntil        time.Time
}

// note follows each sign of a resignation. Many statuses tell of the same one.
func (r *resignations) note(now time.Time) {
	if now.Sub(r.latest) >= firstTrialFor {
		r.previous, r.latest = r.latest, now
	}
}

func (r *resignations) isTrial(now time.Time) bool {
	return now.Sub(r.others) < trialFor && (now.Sub(r.latest) < firstTrialFor || now.Sub(r.previous) < stayFor)
}

// uncommitted is an entry that the leader is timing. It is zero while all are committed.
type uncommitted struct {
	index uint64
	since time.Time
}

// lag returns about how long the oldest record has waited that the leader has taken.
func (e *Engine) lag() (lag time.Duration) {
	b, committed := &e.member.backlog, e.member.raft.BasicStatus().GetCommit()
	if committed >= b.uncommitted.index {
		b.uncommitted = uncommitted{}
		if last := e.member.last().Index; last > committed {
			b.uncommitted = uncommitted{last, e.now}
		}
	} else {
		lag = e.now.Sub(b.uncommitted.since)
	}
	if len(b.waiting) > 0 {
		lag = max(lag, e.now.Sub(b.waiting[0].since))
	}
	return lag
}

// waited returns how long this member's oldest record has waited for the present leader. It may still be on its way there.
func (e *Engine) waited() (longest time.Duration) {
	for _, r := range e.requests {
		if r.proposal != nil && r.proposal.Change == nil {
			longest = max(longest, e.now.Sub(r.began))
		}
	}
	return min(longest, e.now.Sub(e.member.backlog.began))
}

// waitedAt is that of another voter. Its next status may be behind the same record.
func (e *Engine) waitedAt(name string) time.Duration {
	s := e.linked(name)
	if s == nil || s.WaitedMicros == 0 || s.Term != e.member.term {
		return 0
	}
	return micros(s.WaitedMicros) + e.now.Sub(e.peer(name).heardAt)
}

// resignIfLagging reports whether the leader has resigned.
func (e *Engine) resignIfLagging() bool {
	m, r, lag := e.member, &e.resignations, e.lag()
	if e.now.Before(r.stayUntil) || m.raft.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	longest := lag
	for _, other := range m.roster.Members {
		if other.Votes {
			longest = max(longest, e.waitedAt(other.Name))
		}
	}
	if longest < leastLag {
		return false
	}
	own := e.quorumMicros(slices.Max[[]uint64])
	wouldKeepUp := func(s *Status) bool {
		// One voter's records may wait for its own link. They do not, if even this one's nearest quorum has become far.
		trip := micros(s.QuorumMicros)
		waits := max(lag, e.waitedAt(e.nameOf(s.ID))) >= leastLag+lagTrips*trip || isMuchNearer(s, own) && longest >= leastLag+trip
		return waits && s.Term == m.term && trip != 0 && writesWithin(quickWrite)(s)
	}
	if !e.othersAreAQuorum(wouldKeepUp) {
		return false
	}
	if r.isTrial(e.now) {
		r.stayUntil = e.now.Add(stayFor)
		return false
	}
	e.cfg.Logger.Info("agreed log: giving up the leadership, as records wait for this voter's link")
	r.own = e.now
	r.note(e.now)
	e.takeTerm(&Status{Term: m.term + 1})
	return true
}

// abstains reports whether this voter has just resigned, and leaves the election to the others.
func (e *Engine) abstains() bool {
	return e.now.Sub(e.resignations.own) < abstainFor && e.othersAreAQuorum(func(*Status) bool { return true })
}

// othersAreAQuorum reports whether one other voter hears enough more to do without this one, all of which pass a test.
func (e *Engine) othersAreAQuorum(test func(*Status) bool) bool {
	m := e.member
	statusOf := func(other Member) *Status {
		if s := e.linked(other.Name); other.ID != m.id && s != nil && s.ID == other.ID && s.Votes && test(s) {
			return s
		}
		return nil
	}
	return slices.ContainsFunc(m.roster.Members, func(hub Member) bool {
		said := statusOf(hub)
		return said != nil && m.roster.quorum(func(other Member) bool {
			s := statusOf(other)
			return other.ID == hub.ID || s != nil && slices.Contains(said.Hears, other.Name) && slices.Contains(s.Hears, hub.Name)
		})
	})
}
