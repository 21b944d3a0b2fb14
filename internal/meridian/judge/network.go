package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/internal/meridian/history"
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
		v.quorum = !away(v.node) && t.hasQuorum(e, validator, away)
		v.whole = v.quorum && v.settlement && !slices.Contains(v.chains, false)
		e.views = append(e.views, v)
	}
	return e
}

// hasQuorum searches for a majority of voters, directly or through other voters.
func (t *trial) hasQuorum(e *epoch, from history.Validator, away func(string) bool) bool {
	var reached []string
	voters := 0
	for queue := []string{from.Name}; len(queue) > 0; queue = queue[1:] {
		voters = 0
		for _, v := range t.run.Validators {
			if !v.Voter {
				continue
			}
			voters++
			if !slices.Contains(reached, v.Name) && !away(v.Name) && e.connected(queue[0], v.Name) {
				reached, queue = append(reached, v.Name), append(queue, v.Name)
			}
		}
	}
	return len(reached) > voters/2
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

// possibleEpochs counts a fault while it may have been in force. A killed validator
// is away until it is seen to answer, or until the contract's time to rejoin is up.
func (t *trial) possibleEpochs() (epochs steps[*epoch]) {
	span := func(e *history.Event) window { return window{e.Start, e.End} }
	deadlines := map[*history.Event]moment{} // the kills whose validators are away
	away := func(node string) bool {
		for kill := range deadlines {
			if kill.Node == node {
				return true
			}
		}
		return false
	}
	for at, next := moment(0), moment(0); at != never; at = next {
		faults := t.faultsAt(at, span)
		for _, fault := range faults {
			if fault.Do == doKill && t.isValidator(fault.Node) {
				deadlines[fault] = never
			}
		}
		for kill, deadline := range deadlines {
			if at >= kill.End && at >= min(deadline, t.backAfter(kill)) {
				delete(deadlines, kill)
			}
		}
		e := t.newEpoch(faults, away)
		epochs.set(at, e)
		next = t.nextChange(at, span)
		for kill := range deadlines {
			if t.canRejoin(e, kill.Node, deadlines) {
				deadlines[kill] = min(deadlines[kill], at+rejoinBound)
			} else {
				deadlines[kill] = never
			}
			if back := min(deadlines[kill], t.backAfter(kill)); back > at {
				next = min(next, back)
			}
		}
	}
	return epochs
}

func (t *trial) backAfter(kill *history.Event) moment {
	if at, ok := t.shown.back[kill]; ok {
		return at
	}
	return never
}

// canRejoin reports whether the others have a quorum, or all voters are up and most have a log.
func (t *trial) canRejoin(e *epoch, node string, away map[*history.Event]moment) bool {
	if e.heard(func(v view) bool { return e.connected(node, v.node) }) {
		return true
	}
	voters, logs := 0, 0
	for _, v := range t.run.Validators {
		if !v.Voter {
			continue
		}
		if !e.connected(node, v.Name) {
			return false
		}
		hasLog := true
		for kill := range away {
			hasLog = hasLog && (kill.Node != v.Name || kill.Disk != "empty" && kill.Disk != "damaged")
		}
		voters++
		if hasLog {
			logs++
		}
	}
	return logs > voters/2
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
