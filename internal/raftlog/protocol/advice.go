package protocol

import (
	"slices"
	"strings"
	"time"
)

// A validator logs that it has no quorum after warnAfter, and again at every warnEvery.
const warnAfter, warnEvery = 10 * time.Second, time.Minute

// advice tells an operator how to end a wait for absent voters. It is empty unless there is such a wait.
func (e *Engine) advice() string {
	if e.now.Sub(e.ledAt) <= quorumPatience {
		return ""
	}
	absent := strings.Join(slices.DeleteFunc(names(e.state.Membership.Voters), func(name string) bool {
		return name == e.cfg.Name || e.heard(name) != nil
	}), " and ")
	hasServed := e.state.Membership.History.Name != 0 && !e.state.Restored
	switch {
	case absent == "":
		return ""
	case !hasServed:
		return ". Start " + absent
	}
	return ". Start or reconnect " + absent + ", on an empty data folder if its disk is lost. " +
		"If that cannot be done, stop a voter that is left, list under its `voters` only those that will run, " +
		"and run `belay recover --config FILE` there. That loses what only " + absent + " held, and comes up halted"
}

func (e *Engine) warnOfNoQuorum() {
	if e.now.Sub(e.ledAt) >= warnAfter && e.now.Sub(e.warnedAt) >= warnEvery {
		e.warnedAt = e.now
		e.cfg.Logger.Warn("agreed log: there is no quorum", "problem", e.View().Problem)
	}
}
