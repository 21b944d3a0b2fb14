package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A bootstrap waits for every voter, as the others' disks may be old. An operator who knows that they are not may have it
// skip some. Those count as voters that have lost their logs. So most voters still take part, and one of them holds each
// acknowledged record. If the skipped ones still run, they are too few to confirm any answer, and nobody joins them.

const skippedAQuorum = "the skipped voters were a quorum while others were rejoining, so they may hold records " +
	"that no other has; start one of them or, if they are lost for good, stop this voter and run `belay recover`"

const skippedWitnesses = "a voter stopped while only skipped ones ran, so a copy of its disk could serve beside them; " +
	"start one of them or, if they are lost for good, stop this voter and run `belay recover`"

// Skip gives the operator's word for some voters, in place of any given before. With none, it takes that back.
func (e *Engine) Skip(now time.Time, voters []string) error {
	e.setTime(now)
	ours := e.state.Membership
	for _, name := range voters {
		switch {
		case !ours.HasVoter(e.cfg.Name):
			return errors.New("only a voter may do this")
		case !ours.HasVoter(name):
			return fmt.Errorf("there is no voter named %q", name)
		case name == e.cfg.Name || e.heard(name) != nil:
			return fmt.Errorf("%s is running", name)
		}
	}
	if !ours.majority(func(name string) bool { return !slices.Contains(voters, name) }) {
		return errors.New("most voters must take part; to go on with fewer, use `belay recover`")
	}
	e.skips, e.news = voters, true
	return nil
}

// isSkipped reports whether a voter is silent, and the operator's word for it was given here or at another voter.
func (e *Engine) isSkipped(name string) bool {
	skips := func(v string) bool {
		s := e.heard(v)
		return s != nil && slices.Contains(s.Skips, name)
	}
	hasWord := slices.Contains(e.skips, name) || slices.ContainsFunc(names(e.state.Membership.Voters), skips)
	return hasWord && name != e.cfg.Name && e.heard(name) == nil
}

// skipsAQuorum reports whether the skipped voters could have agreed a record alone, by this voter's log.
// Voters that are rejoining have no vote, and a cluster serves so long as most have one. So two of five can be a quorum.
func (e *Engine) skipsAQuorum() bool {
	log, voters := e.wait.log, names(e.state.Membership.Voters)
	fewestVotes := len(voters)/2 + 1
	skipped := slices.DeleteFunc(voters, func(name string) bool { return !e.isSkipped(name) })
	if log == nil || 2*len(skipped) <= fewestVotes {
		return false
	}
	isSkipped := func(m Member) bool { return slices.Contains(skipped, m.Name) }
	return log.Roster().quorum(isSkipped) || log.agreedRoster().quorum(isSkipped)
}

// skipsWitnesses reports whether the skipped voters gave most of the tickets for some voter's clean stop.
// If they still run, they would let a copy of that voter's disk resume, and could then have a quorum again.
func skipsWitnesses(reports map[string]*Report) bool {
	takesPart := func(name string) bool { return reports[name] == nil || !reports[name].isOfSkipped() }
	return slices.ContainsFunc(slices.Collect(maps.Values(reports)), func(r *Report) bool {
		skipped := slices.DeleteFunc(slices.Clone(r.Witnesses), takesPart)
		return 2*len(skipped) > len(r.Witnesses)
	})
}

const skippedInARestore = "a restored cluster skips no voter; start each, or else take it out of `voters`, stop the restored voter, and run `belay recover` there"

// skipsInARestore reports whether a voter would miss the start of a restored cluster. Its note may excuse the others,
// and it would then go on without them when it came back. See listed.go.
func skipsInARestore(reports map[string]*Report) bool {
	all := slices.Collect(maps.Values(reports))
	return slices.ContainsFunc(all, (*Report).isOfSkipped) && slices.ContainsFunc(all, func(r *Report) bool { return r.Restored })
}

func (r *Report) isOfSkipped() bool { return r.Wait == 0 }

// A skipped voter may have begun a bootstrap of its own, and lead a cluster of one. The later claim must win.

// promisedToShun reports whether a voter runs in an unfinished bootstrap, earlier than one that this voter has agreed to.
func (e *Engine) promisedToShun(s *Status) bool {
	return !s.runsItsHistory() && e.state.Promise > s.Term
}

// hadNoPartIn reports whether a voter runs in an unfinished bootstrap, and this voter has granted no claim in its wait.
// It must not join then: its disk may have been emptied or put back, and so have lost the promise to a later bootstrap.
func (e *Engine) hadNoPartIn(s *Status) bool {
	waitsAsVoter := e.wait != nil && s.Membership.HasVoter(e.cfg.Name)
	return !s.runsItsHistory() && waitsAsVoter && e.wait.granted.Term == 0
}

// cannotFinish reports whether too few voters may join the member's bootstrap, and all are there to begin another.
func (e *Engine) cannotFinish() bool {
	m, ours := e.member, e.state.Membership
	if !m.roster.Bootstrapping {
		return false
	}
	isAwaited := func(name string) bool { return name != e.cfg.Name && e.heard(name) == nil && !e.isSkipped(name) }
	mayJoin := func(name string) bool {
		s := e.heard(name)
		if s == nil {
			return name == e.cfg.Name
		}
		return s.Generation == m.generation || (s.Report != nil && s.Report.Granted.Term != 0)
	}
	return !slices.ContainsFunc(names(ours.Voters), isAwaited) && !ours.majority(mayJoin)
}

// isOutbid reports whether the member's bootstrap is unfinished, and a voter has agreed to a later one.
func (e *Engine) isOutbid() bool {
	m := e.member
	return m.roster.Bootstrapping && slices.ContainsFunc(names(e.state.Membership.Voters), func(name string) bool {
		switch s := e.heard(name); {
		case s == nil || s.Generation == m.generation:
			return false
		case s.Report != nil:
			return s.Report.Term > m.term
		default:
			return s.Term > m.term
		}
	})
}
