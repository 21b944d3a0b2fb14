package protocol

import (
	"cmp"
	"maps"
	"slices"

	"github.com/meridian-network/belay/internal/config"
)

// maxHistories bounds a list of names. A history that has been forgotten counts as one that has parted.
const maxHistories = 256

// History names one stretch of the log: from a restore, or from the moment when a bootstrapped cluster begins to serve.
//
// Terms, indexes and versions order only what has one name. Say that every voter goes on from an old disk, and then
// a disk of the time that was lost turns up. Its numbers may be higher or lower, and so may its clock have been.
// So one history is the later only if it lists the other. If neither does they have parted, and an operator must choose.
type History struct {
	// Name is random. It is 0 until a new cluster serves, and in what versions up to baa0000 wrote.
	Name uint64
	// Earlier names the histories that were known when this one began, newest first. It may lack some of what they held: see review.go.
	Earlier []uint64
}

// Follows reports whether h is known to have begun after another history.
func (h History) Follows(other History) bool {
	return h.Name != other.Name && (other.Name == 0 || slices.Contains(h.Earlier, other.Name))
}

// Parted reports whether nothing shows which of two histories is the later.
func (h History) Parted(other History) bool {
	return h.Name != other.Name && h.Follows(other) == other.Follows(h)
}

// Memory is what stays true whichever history the cluster goes on from. So any two can be merged, and none is ever too old.
type Memory struct {
	// Histories have all begun. The newest are first.
	Histories []uint64
	// Revoked names validators that were shut out.
	Revoked []string
}

// Memory returns what a membership shows.
func (m Membership) Memory() Memory {
	return Memory{append([]uint64{m.History.Name}, m.History.Earlier...), m.Revoked}
}

// Memory returns what a log shows, even of a bootstrap that it does not see through.
func (l *Log) Memory() Memory {
	r := l.Roster()
	return Merge(Memory{Histories: append([]uint64{r.Generation}, r.Earlier...)}, r.Membership.Memory())
}

// Merge joins memories. If they name too many histories, it keeps the newest of each.
func Merge(memories ...Memory) (all Memory) {
	for age := range maxHistories {
		for _, m := range memories {
			if age < len(m.Histories) && m.Histories[age] != 0 && len(all.Histories) < maxHistories && !slices.Contains(all.Histories, m.Histories[age]) {
				all.Histories = append(all.Histories, m.Histories[age])
			}
		}
	}
	for _, m := range memories {
		all.Revoked = append(all.Revoked, m.Revoked...)
	}
	slices.Sort(all.Revoked)
	all.Revoked = slices.Compact(all.Revoked)
	return all
}

// Within reports whether another memory holds all of this one.
func (m Memory) Within(other Memory) bool {
	return !slices.ContainsFunc(m.Histories, func(name uint64) bool { return !slices.Contains(other.Histories, name) }) &&
		!slices.ContainsFunc(m.Revoked, func(name string) bool { return !slices.Contains(other.Revoked, name) })
}

// revoking returns the membership with some more names shut out, but for those of its voters.
func (m Membership) revoking(names []string) Membership {
	for _, name := range names {
		if !m.HasVoter(name) && !slices.Contains(m.Revoked, name) {
			m.Revoked = append(slices.Clip(m.Revoked), name)
		}
	}
	return m
}

// SameAs reports whether two memberships have one version of one history.
func (m Membership) SameAs(other Membership) bool {
	return m.History.Name == other.History.Name && m.Version == other.Version
}

// equal compares every field. It takes a nil list for an empty one, as the state file and the log give different ones.
func (m Membership) equal(other Membership) bool {
	return m.SameAs(other) && slices.Equal(m.Voters, other.Voters) && slices.Equal(m.Revoked, other.Revoked) &&
		slices.Equal(m.Removed, other.Removed) && slices.Equal(m.Familiar, other.Familiar)
}

// laterThan reports whether a membership is known to replace another.
func (m Membership) laterThan(other Membership) bool {
	return m.History.Name == other.History.Name && m.Version > other.Version || m.History.Follows(other.History) && !other.History.Follows(m.History)
}

// IsNewsTo reports whether a membership is neither one that is known, nor an earlier one.
func (m Membership) IsNewsTo(known Membership) bool {
	if m.History.Name == known.History.Name {
		return m.Version > known.Version
	}
	return !known.History.Follows(m.History)
}

// learn takes a membership that is known to be agreed, if it is the later.
func (e *Engine) learn(m Membership) {
	if m.laterThan(e.state.Membership) {
		e.take(m)
	}
}

func (e *Engine) take(m Membership) {
	e.state.Membership, e.disk.stateChanged, e.news = m, true, true
	e.state.Memory = Merge(m.Memory(), e.state.Memory)
	e.state.Memory.Revoked = slices.DeleteFunc(e.state.Memory.Revoked, m.HasVoter)
	e.relist()
}

// learnFrom takes the membership of a voter's status, if it is the later.
func (e *Engine) learnFrom(s *Status) {
	ours, theirs := e.state.Membership, s.Membership
	if !theirs.laterThan(ours) {
		return
	}
	if m := e.member; m != nil && m.admitted() && theirs.History.Name != ours.History.Name && theirs.History.Name != m.generation {
		if e.led() && !s.runsItsHistory() {
			return // A cluster that serves is replaced by no disk.
		}
		e.stop("a voter knows of a later history")
	}
	if ours.Version == 0 && e.noted.Version == 0 { // With no disk to be old, it leaves that care to those who have one.
		e.note(theirs)
	}
	e.take(theirs)
}

// runsItsHistory reports whether a validator runs in the generation that began its history. A bootstrap needs every
// voter's report. So a voter that still runs in an earlier history was skipped, started twice, or given up by a restore.
func (s *Status) runsItsHistory() bool {
	return s.Role != Waiting && s.Generation == s.Membership.History.Name
}

// awaitsItsRestore reports whether this voter holds a restored log that it would lose by following a guide.
func (e *Engine) awaitsItsRestore(guide *Status) bool {
	theirs, ours := guide.Membership.History, e.state.Membership.History
	// One that has no vote may yet have to learn which history it is joining.
	return e.state.Restored && (!guide.Votes || theirs.Name != ours.Name && !theirs.Follows(ours))
}

// dropHearsay takes the membership of a history that has parted from this validator's, if it has only heard of
// its own, and all of that one's voters have reported without a log of it. There is then nothing to choose between.
func (e *Engine) dropHearsay() {
	ours, reports := e.state.Membership, map[string]*Report{e.cfg.Name: e.report()}
	var rivals []Membership
	for _, name := range append(names(ours.Voters), e.unknownVoters()...) {
		if s := e.heard(name); s != nil && s.Report != nil {
			reports[name], rivals = s.Report, append(rivals, s.Membership)
		}
	}
	held := func(h History) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(reports)), func(r *Report) bool { return r.History.Name == h.Name || r.History.Follows(h) })
	}
	if held(ours.History) || slices.ContainsFunc(ours.Voters, func(v config.Voter) bool { return reports[v.Name] == nil }) {
		return
	}
	for _, m := range rivals {
		// Of two that no log is of, either will do, so long as all take the same.
		if m.History.Parted(ours.History) && (held(m.History) || m.History.Name > ours.History.Name) {
			e.take(m)
			return
		}
	}
}

// partedVoter names a voter whose membership neither replaces this validator's, nor is replaced by it.
func (e *Engine) partedVoter() string {
	ours := e.state.Membership
	for _, name := range append(names(ours.Voters), e.unknownVoters()...) {
		if s := e.heard(name); s != nil && s.Report != nil && s.Membership.History.Parted(ours.History) {
			return name
		}
	}
	return ""
}

// parted says what to do about two voters' folders.
func parted(one, other string) string {
	return "the folders of " + min(one, other) + " and " + max(one, other) + " are from histories that have parted, and nothing shows which is the later; " +
		"stop every voter, move `log` out of each data folder that is out of date, and start them again. After a restore that is every folder but the restored one. Leave `index`, as it may have logs that no node has"
}

// compare orders two voters' logs. ok is false if they have parted.
func (r *Report) compare(other *Report) (order int, ok bool) {
	switch a, b := r.History, other.History; {
	case r.Log.Index == 0 || other.Log.Index == 0:
		return cmp.Compare(r.Log.Index, other.Log.Index), true
	case a.Name == b.Name:
		return r.Log.Compare(other.Log), true
	case a.Parted(b):
		return 0, false
	case a.Follows(b):
		return 1, true
	}
	return -1, true
}

// Restored returns the log and the state of a voter that goes on from a backup. They begin a history that
// follows all that are known, and has the membership's voters. Its indexes count on from epoch.
func Restored(m Membership, known Memory, name, epoch uint64, checkpoint []byte, records [][]byte) (*Log, State) {
	m = m.revoking(known.Revoked)
	m.Version, m.History = epoch, History{name, known.Histories}
	return NewLog(Position{RestoredTerm(epoch), epoch}, m, checkpoint, records), State{Membership: m, Restored: true, Memory: m.Memory()}
}
