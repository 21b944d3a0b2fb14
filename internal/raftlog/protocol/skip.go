package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A bootstrap waits for every voter, as the others' disks may be old. An operator who knows that they are not may have it
// skip some. Those count as voters that have lost their logs. So most voters still take part, and one of them holds each
// acknowledged record. If the skipped ones still run, they are too few to confirm any answer.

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
