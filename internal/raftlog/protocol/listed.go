package protocol

import (
	"slices"

	"github.com/meridian-network/belay/internal/config"
)

// A disk may be from before the voters changed, and then only the other voters can say so. So a bootstrap also waits for
// each voter that is listed off the disk. There are two such lists: the configuration's, which nobody need ever edit, and
// the membership that the validator last noted in its memory files.
//
// The note brings the configuration's list up to date. It adds the voters that came since this disk, and excuses those that
// were removed. The disk alone excuses nobody, as a restore may since have made a voter of one that it takes for removed.
// But no restored cluster starts without each of its voters, and each then replaces its note.
//
// A note may be as old as its disk, as in a snapshot, and a voter that a restore leaves out keeps its note too. So something
// else must show that no restore has brought the removed voters back. An archive does, as a bootstrap waits for it. With
// none, only the configurations can: see [Membership.Excuses].

// Excuses reports whether a voter may start without one that its configuration lists, given that m is the latest it knows.
//
// Say that every configuration lists the voters of a restored cluster. With no archive, no bootstrap may then go on from m.
// If the list has all of m's voters, none of them excuses anybody. If it lacks one, that one excuses nobody, and the others need it.
// A replacement still needs no edit: the newcomer lists itself, and no other voter lists it.
func (m Membership) Excuses(name, self string, configured []config.Voter, isArchived bool) bool {
	listed := Membership{Voters: configured}
	if m.MayVote(name) == nil || len(m.Voters) == 1 || !slices.ContainsFunc(names(m.Voters), listed.HasVoter) {
		return false
	}
	isUnlisted := func(voter string) bool { return !listed.HasVoter(voter) }
	return isArchived || (listed.HasVoter(self) && slices.ContainsFunc(names(m.Voters), isUnlisted))
}

// Configure takes the voters of a configuration that has been edited.
func (e *Engine) Configure(voters []config.Voter) {
	e.cfg.Voters, e.news = voters, true
	e.relist()
}

// relist must follow each change of the configuration's voters, the note or the membership.
func (e *Engine) relist() {
	e.listed = e.cfg.Voters
	if !e.noted.laterThan(e.state.Membership) {
		return
	}
	for _, v := range e.noted.Voters {
		if !slices.Contains(names(e.listed), v.Name) {
			e.listed = append(slices.Clip(e.listed), v)
		}
	}
}

// note takes a membership that is known to be from no old disk of this validator's.
func (e *Engine) note(m Membership) {
	e.noted = m
	e.relist()
}

// configured reports whether a voter is listed off the disk. It helps to find the cluster, even if it is excused.
func (e *Engine) configured(name string) bool { return Membership{Voters: e.listed}.HasVoter(name) }

// excused reports whether the note, or a later disk, shows that a name in the configuration is no longer a voter's.
func (e *Engine) excused(name string) bool {
	latest := e.state.Membership
	switch {
	case e.noted.Version == 0:
		return false
	case e.noted.laterThan(latest):
		latest = e.noted
	case !latest.SameAs(e.noted) && !latest.laterThan(e.noted): // They have parted.
		return false
	}
	return latest.Excuses(name, e.cfg.Name, e.cfg.Voters, e.cfg.IsArchived)
}

// unknownVoters names those that are listed as voters, though this validator's disk does not call them so.
func (e *Engine) unknownVoters() []string {
	return slices.DeleteFunc(names(e.listed), e.state.Membership.HasVoter)
}

// unexcused names the unknown voters that a bootstrap would wait for.
func (e *Engine) unexcused() []string { return slices.DeleteFunc(e.unknownVoters(), e.excused) }
