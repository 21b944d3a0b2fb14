package judge

import (
	"slices"
	"strings"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// The workload's words for events and nodes.
const (
	doKill      = "kill"
	doPause     = "pause"
	doPartition = "partition"
	doSlowLink  = "slow_link"
	doBurst     = "burst"
	doFreeze    = "freeze"
	doLag       = "lag"
	doLie       = "lie"
	doReset     = "reset"
	doFlood     = "flood"
	doFlap      = "flap"
	// A spell is a fault that follows from what a node showed, whatever the reason.
	spellFrozen = "(frozen)"
	spellBehind = "(behind)"

	settlementNode = "settlement"
)

func isFault(e *history.Event) bool {
	return slices.Contains([]string{
		doKill, doPause, doPartition, doSlowLink, doFreeze, doLag, doLie, doReset, doFlood, doFlap,
	}, e.Do)
}

// gatherFaults lists what can change who reaches whom. A freeze or a lag does so only through its spells.
func (f *facts) gatherFaults() {
	for _, e := range f.events {
		if e.Do == doKill || e.Do == doPause || e.Do == doPartition || e.Do == doLie || e.Do == doReset {
			f.faults = append(f.faults, e)
		}
	}
	for _, c := range f.sources() {
		for _, n := range c.nodes {
			f.faults = append(f.faults, n.spells()...)
		}
	}
}

// gatherDisturbances allows a validator as long as a cascade to get over each.
func (t *trial) gatherDisturbances() {
	for _, e := range t.events {
		switch {
		case isAgent(e.Node):
		case e.Do == doFlood:
			t.floods = append(t.floods, window{e.Start, e.End})
		case e.Do == doFlap:
			t.flaps = append(t.flaps, window{e.Start, e.End})
		case e.Do == doKill && t.isValidator(e.Node):
			t.disturbed = append(t.disturbed, window{e.Start, e.End + rejoinBound})
		case t.isSpareAndSlow(e):
			t.slow, t.disturbed = append(t.slow, e), append(t.disturbed, window{e.Start, max(e.Start, e.Applied) + slowBound})
		case e.Do == doBurst, e.Do == doSlowLink, t.isValidator(e.Node) && isFault(e), t.partsValidators(e):
			t.disturbed = append(t.disturbed, window{e.Start, e.End + cascadeBound})
		}
	}
}

// An epoch is a stretch of time in which nobody's reach changed.
type epoch struct {
	faults []*history.Event
	// ofNode has those that are of one node, by its name, and partitions the rest.
	ofNode     map[string][]*history.Event
	partitions []*history.Event
	views      []view // one for each validator
	// nodeTrouble says that some node is behind, lies, or does not answer some validator that is up.
	// One that is frozen, but not behind, only stands still because its chain did.
	nodeTrouble bool
}

// A view is what one validator can reach.
type view struct {
	node  string
	voter bool
	// quorum says that it is connected to a majority of the voters.
	quorum bool
	// hears and reaches say, for each chain and then settlement, whether agree nodes are heard, and healthy.
	hears, reaches []bool
	// unheard has the nodes that are frozen, or do not answer it.
	unheard map[*node]bool
	// whole says that it has a quorum, settlement and every chain.
	whole bool
}

// connected reports whether a can ask b and hear the answer, which a one-way
// partition prevents too. A node that is down is not connected to itself.
func (e *epoch) connected(a, b string) bool {
	side := func(sides [][]string, node string) int {
		return slices.IndexFunc(sides, func(side []string) bool { return slices.Contains(side, node) })
	}
	for _, fault := range e.partitions {
		if i, j := side(fault.Sides, a), side(fault.Sides, b); i >= 0 && j >= 0 && i != j {
			return false
		}
	}
	return !e.ails(a, doKill, doPause) && !e.ails(b, doKill, doPause)
}

func (e *epoch) ails(node string, dos ...string) bool {
	return slices.ContainsFunc(e.ofNode[node], func(f *history.Event) bool { return slices.Contains(dos, f.Do) })
}

// heard reports whether any validator with a quorum passes the test.
func (e *epoch) heard(test func(view) bool) bool {
	return slices.ContainsFunc(e.views, func(v view) bool { return v.quorum && test(v) })
}

func (e *epoch) hasQuorum() bool { return e.heard(func(view) bool { return true }) }

// reaches reports whether any validator with a quorum has agree healthy nodes of a chain, or of settlement.
func (e *epoch) reaches(c *chain) bool {
	return e.heard(func(v view) bool { return v.reaches[c.index] })
}

func (e *epoch) voterHears(c *chain) bool {
	return e.heard(func(v view) bool { return v.voter && v.hears[c.index] })
}

// reachesDeciders reports whether the nodes that can show a rollback by staying low answer a validator with a quorum.
func (e *epoch) reachesDeciders(c *chain) bool {
	return e.heard(func(v view) bool {
		return count(c.deciders, func(n *node) bool { return e.connected(v.node, n.name) }) >= c.decidersNeed
	})
}

// look works out which nodes a validator hears, and which of them are healthy.
func (e *epoch) look(v *view, sources []*chain) {
	for _, c := range sources {
		var heard, healthy int
		for _, n := range c.nodes {
			if !e.connected(v.node, n.name) || e.ails(n.name, spellFrozen) {
				v.unheard[n] = true
			} else if heard++; !e.ails(n.name, spellBehind, doLie, doReset) {
				healthy++
			}
			faulty := !e.connected(v.node, n.name) || e.ails(n.name, spellBehind, doLie, doReset)
			e.nodeTrouble = e.nodeTrouble || faulty && e.connected(v.node, v.node)
		}
		v.hears, v.reaches = append(v.hears, heard >= c.agree), append(v.reaches, healthy >= c.agree)
	}
}

// newEpoch works out everyone's reach. A validator that is away counts as down.
func (t *trial) newEpoch(faults []*history.Event, away func(node string) bool) *epoch {
	e := &epoch{faults: faults, ofNode: map[string][]*history.Event{}}
	for _, f := range faults {
		if f.Do == doPartition {
			e.partitions = append(e.partitions, f)
		} else {
			e.ofNode[f.Node] = append(e.ofNode[f.Node], f)
		}
	}
	for _, validator := range t.run.Validators {
		v := view{node: validator.Name, voter: validator.Voter, unheard: map[*node]bool{}}
		// With no partition, all validators that are up see the same.
		up := func(v view) bool { return len(e.partitions) == 0 && e.connected(v.node, v.node) }
		if k := slices.IndexFunc(e.views, up); k >= 0 && up(v) {
			v.hears, v.reaches, v.unheard = e.views[k].hears, e.views[k].reaches, e.views[k].unheard
		} else {
			e.look(&v, t.sources())
		}
		v.quorum = !away(v.node) && t.hasQuorum(validator, func(a, b string) bool { return !away(b) && e.connected(a, b) })
		if !validator.Voter {
			// Voters come first. A reader does not join two of them that are cut off from each other.
			v.quorum = v.quorum && e.heard(func(other view) bool { return e.connected(v.node, other.node) })
		}
		v.whole = v.quorum && !slices.Contains(v.reaches, false)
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
	for _, e := range t.faults {
		if w := span(e); w.from <= at && at < w.to {
			faults = append(faults, e)
		}
	}
	return faults
}

// nextChange returns the first moment after at when a fault begins or ends.
func (t *trial) nextChange(at moment, span func(*history.Event) window) moment {
	next := never
	for _, e := range t.faults {
		for _, edge := range []moment{span(e).from, span(e).to} {
			if edge > at {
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

func isAgent(node string) bool { return strings.HasPrefix(node, "agent-") }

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
