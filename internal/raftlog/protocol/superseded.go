package protocol

// A member that has crashed or stopped may run again if a running voter vouches for it: see revive.go and resume.go.
// But that voter may have been skipped while it was only cut off, and a snapshot of this voter's machine may have taken
// part in that bootstrap. Neither this voter nor its witness would know. If both ran on, they would be a quorum of a
// history that has ended. So the member first needs one more source, which would know of a later history:
//
//   - a majority of the voters, not counting itself, as every bootstrap has had one of those; or else
//   - the archive, in which a bootstrap notes that it skips a voter before it begins.
//
// With no archive there is no such source, so the review of a start lets no voter be skipped.
// See spec/skipped_voter.pml.

// knowsOfLaterHistory reports whether this voter remembers, or has heard of, a history that its log lacks.
func (e *Engine) knowsOfLaterHistory() bool {
	return !(Memory{Histories: e.state.Memory.Histories}).Within(e.wait.log.Memory())
}

// mayRunAgain reports whether either source has been heard. It asks for a look at the archive if one is due.
func (e *Engine) mayRunAgain() bool {
	isHeard := func(name string) bool { return name != e.cfg.Name && e.heard(name) != nil }
	if !e.cfg.IsArchived || e.state.Membership.majority(isHeard) {
		return true
	}
	last := &e.wait.lookAtArchive
	return e.passes(last, last.asked == nil, func() *Review { return &Review{Log: e.wait.log, IsReturn: true} })
}
