package protocol

import (
	"errors"
	"fmt"
	"time"
)

// Voters that start on empty disks cannot tell a new cluster from one that has lost every disk, so they wait.
// An operator may then make founders of them as they run, one at a time, unless any shows a sign of an earlier cluster.

// ErrUnreported means that a voter has yet to say what its disk holds.
var ErrUnreported = errors.New("has not reported an empty data folder")

// Blank reports whether a state is that of a validator which has never been in a cluster, nor heard of one.
func (s State) Blank() bool {
	return !s.Founding && !s.Restored && s.Promise == 0 && s.Membership.Version == 0 && len(s.Memory.Histories) == 0
}

// Found gives the operator's word that this voter begins a new cluster.
func (e *Engine) Found(now time.Time) error {
	e.setTime(now)
	const earlier = "%s has known a cluster, and one is founded only once. " +
		"A voter that has lost its disk rejoins by itself. If most have, use `belay recover` or `belay restore`"
	switch {
	case !e.state.Membership.HasVoter(e.cfg.Name):
		return errors.New("only a voter may do this")
	case e.state.Founding:
		return nil
	case e.wait == nil || e.state.Membership.Version > 0:
		return fmt.Errorf(earlier, e.cfg.Name)
	}
	reports := e.gatherReports()
	for _, name := range names(e.state.Membership.Voters) {
		switch r := reports[name]; {
		case r == nil:
			return fmt.Errorf("%s %w; start every voter first", name, ErrUnreported)
		case r.Log.Index > 0 || len(r.Memory.Histories) > 0 || len(r.Counts) > 0:
			return fmt.Errorf(earlier, name)
		}
	}
	e.state.Founding, e.disk.stateChanged, e.news = true, true, true
	return nil
}
