package protocol

import (
	"slices"
	"strings"
)

// advice tells an operator how to end a wait for absent voters. It is empty unless there is such a wait.
func (e *Engine) advice() string {
	if e.now.Sub(e.ledAt) <= quorumPatience {
		return ""
	}
	ours := e.state.Membership
	isPresent := func(name string) bool { return name == e.cfg.Name || e.heard(name) != nil }
	absent := slices.DeleteFunc(names(ours.Voters), isPresent)
	start := ". Start or reconnect " + strings.Join(absent, " and ")
	hasServed := ours.History.Name != 0 && !e.state.Restored
	switch {
	case len(absent) == 0:
		return ""
	case !hasServed || !ours.HasVoter(e.cfg.Name):
		return start
	case ours.majority(isPresent) && e.cfg.IsArchived:
		return start + ". Or run `belay members skip " + strings.Join(absent, " ") + "`, " +
			"which may lose halts and notices if another voter's disk has been emptied or put back"
	case ours.majority(isPresent):
		start += ", on an empty disk if need be. `belay members skip " + strings.Join(absent, " ") + "` needs an archive"
	}
	return start + ". If they are lost for good, stop this voter and run `belay recover`, which loses what only they held"
}

// adviceOnDisks is empty unless another voter's disk is full.
func (e *Engine) adviceOnDisks() string {
	full := e.fullVoters()
	if len(full) == 0 {
		return ""
	}
	return ". The disk of " + strings.Join(full, " and ") + " is full, read-only or failing: mend that first"
}
