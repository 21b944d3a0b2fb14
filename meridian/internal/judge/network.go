package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// The workload's words for events and nodes.
const (
	doKill      = "kill"
	doPause     = "pause"
	doPartition = "partition"
	doSlowLink  = "slow_link"
	doBurst     = "burst"

	settlementNode = "settlement"
)

func (c *chain) node() string { return fmt.Sprintf("chain-%d", c.index) }

func isFault(e *history.Event) bool {
	return e.Do == doKill || e.Do == doPause || e.Do == doPartition || e.Do == doSlowLink
}

// An epoch is a stretch of time in which nobody's reach changed.
type epoch struct {
	faults []*history.Event
	views  []view // one for each validator
}

// A view is what one validator can reach.
type view struct {
	node string
	// quorum says that it is connected to a majority of the voters.
	quorum     bool
	settlement bool
	chains     []bool
	// whole says that it has a quorum, settlement and every chain.
	whole bool
}

// connected reports whether a can ask b and hear the answer, which a one-way
// partition prevents too. A node that is down is not connected to itself.
func (e *epoch) connected(a, b string) bool {
	side := func(sides [][]string, node string) int {
		return slices.IndexFunc(sides, func(side []string) bool { return slices.Contains(side, node) })
	}
	for _, fault := range e.faults {
		i, j := side(fault.Sides, a), side(fault.Sides, b)
		if (fault.Do == doKill || fault.Do == doPause) && (fault.Node == a || fault.Node == b) ||
			fault.Do == doPartition && i >= 0 && j >= 0 && i != j {
			return false
		}
	}
	return true
}

// heard reports whether any validator with a quorum passes the test.
func (e *epoch) heard(test func(view) bool) bool {
	return slices.ContainsFunc(e.views, func(v view) bool { return v.quorum && test(v) })
}

// newEpoch works out everyone's reach. A validator that is away counts as down.
func (t *trial) newEpoch(faults []*history.Event, away func(node string) bool) *epoch {
	e := &epoch{faults: faults}
	for _, validator := range t.run.Validators {
		v := view{node: validator.Name, settlement: e.connected(validator.Name, settlementNode)}
		for _, c := range t.chains {
			v.chains = append(v.chains, e.connected(v.node, c.node()))
		}
		v.quorum = !away(v.node) && t.hasQuorum(validator, func(a, b string) bool { return !away(b) && e.connected(a, b) })
		if !validator.Voter {
			// Voters come first. A reader does not join two of them that are cut off from each other.
			v.quorum = v.quorum && e.heard(func(other view) bool { return e.connected(v.node, other.node) })
		}
		v.whole = v.quorum && v.settlement && !slices.Contains(v.chains, false)
		e.views = append(e.views, v)
	}
	return e
}

// hasQuorum searches for a majority of voters, directly or through other voters.
func (t *trial) hasQuorum(from history.Validator, connected func(a, b string) bool) bool {
	var reached []string
	voters := 0
	for queue := []string{from.Name}; len(queue) > 0; queue = queue[1:] {
		voters = 0
		for _, v := range t.run.Validators {
			if !v.Voter {
				continue
			}
			voters++
			if !slices.Contains(reached, v.Name) && connected(queue[0], v.Name) {
				reached, queue = append(reached, v.Name), append(queue, v.Name)
			}
		}
	}
	return len(reached) > voters/2
}

// cutOff reports whether a validator surely had no majority in w, even taking all its moments
// together. No protocol can tell voters that replied in turn from voters that were there at once.
func (t *trial) cutOff(validator int, w window) bool {
	return t.surely.always(w, func(e *epoch) bool { return !e.views[validator].quorum }) &&
		!t.hasQuorum(t.run.Validators[validator], func(a, b string) bool {
			return !t.surely.always(w, func(e *epoch) bool { return !e.connected(a, b) })
		})
}

func (t *trial) faultsAt(at moment, span func(*history.Event) window) (faults []*history.Event) {
	for _, e := range t.events {
		if w := span(e); isFault(e) && w.from <= at && at < w.to {
			faults = append(faults, e)
		}
	}
	return faults
}

// nextChange returns the first moment after at when a fault begins or ends.
func (t *trial) nextChange(at moment, span func(*history.Event) window) moment {
	next := never
	for _, e := range t.events {
		for _, edge := range []moment{span(e).from, span(e).to} {
			if isFault(e) && edge > at {
				next = min(next, edge)
			}
		}
	}
	return next
}

// sureEpochs counts a fault only while it was certainly in force.
func (t *trial) sureEpochs() (epochs steps[*epoch]) {
	span := func(e *history.Event) window {
		if !e.TookEffect || e.Applied == 0 {
			return window{}
		}
		return window{e.Applied, e.Lifted}
	}
	for at := moment(0); at != never; at = t.nextChange(at, span) {
		epochs.set(at, t.newEpoch(t.faultsAt(at, span), func(string) bool { return false }))
	}
	return epochs
}

func (t *trial) isValidator(node string) bool {
	return slices.ContainsFunc(t.run.Validators, func(v history.Validator) bool { return v.Name == node })
}

// restartDuring reports whether a validator came back from a kill during w.
func (t *trial) restartDuring(w window) bool {
	return slices.ContainsFunc(t.events, func(e *history.Event) bool {
		return e.Do == doKill && w.overlaps(window{e.End, e.End}) && t.isValidator(e.Node)
	})
}

// eventDuring reports whether an event that passes the test overlaps w.
func (t *trial) eventDuring(w window, test func(*history.Event) bool) bool {
	return slices.ContainsFunc(t.events, func(e *history.Event) bool { return w.overlaps(window{e.Start, e.End}) && test(e) })
}
