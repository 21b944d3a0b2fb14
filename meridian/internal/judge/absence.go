package judge

import (
	"slices"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// An absence is the time in which a validator has yet to finish rejoining. It ends when
// the validator is seen to answer, or else when the promised time to rejoin is up.
type absence struct {
	node string
	// kill is nil for a voter that runs on, but must leave the log for the cluster to be bootstrapped.
	kill *history.Event
	// It lasts at least until earliest. The deadline is never while the validator cannot rejoin.
	earliest, back, deadline moment
}

type absences []*absence

func (a absences) has(node string) bool {
	return slices.ContainsFunc(a, func(one *absence) bool { return one.node == node })
}

func (a absences) lostLog(node string) bool {
	return slices.ContainsFunc(a, func(one *absence) bool {
		return one.node == node && one.kill != nil && (one.kill.Disk == "empty" || one.kill.Disk == "damaged")
	})
}

// possibleEpochs counts a fault while it may have been in force, and leaves out validators that are absent.
func (t *trial) possibleEpochs() (epochs steps[*epoch]) {
	span := func(e *history.Event) window { return window{e.Start, e.End} }
	var away absences
	for at, next := moment(0), moment(0); at != never; at = next {
		faults := t.faultsAt(at, span)
		away = slices.DeleteFunc(t.withKilled(away, faults), func(a *absence) bool {
			return at >= a.earliest && at >= min(a.deadline, a.back)
		})
		e := t.newEpoch(faults, away.has)
		epochs.set(at, e)
		away = t.setDeadlines(away, e, at)
		next = t.nextChange(at, span)
		for _, a := range away {
			if end := min(a.deadline, a.back); end > at {
				next = min(next, end)
			}
		}
	}
	return epochs
}

func (t *trial) withKilled(away absences, faults []*history.Event) absences {
	for _, e := range faults {
		if e.Do == doKill && t.isValidator(e.Node) && !slices.ContainsFunc(away, func(a *absence) bool { return a.kill == e }) {
			away = append(away, &absence{e.Node, e, e.End, t.shown.back(e.Node, max(e.Applied, e.Lifted)), never})
		}
	}
	return away
}

// setDeadlines starts the clock of each validator that can rejoin, and resets that of the others.
func (t *trial) setDeadlines(away absences, e *epoch, at moment) absences {
	bootstrapping := false
	for _, a := range away {
		switch {
		case e.heard(func(v view) bool { return e.connected(a.node, v.node) }):
		case t.canBootstrap(e, a.node, away):
			bootstrapping = bootstrapping || a.deadline == never && !e.hasQuorum()
		default:
			a.deadline = never
			continue
		}
		a.deadline = min(a.deadline, at+rejoinBound)
	}
	for _, v := range t.run.Validators {
		if bootstrapping && v.Voter && !away.has(v.Name) {
			away = append(away, &absence{v.Name, nil, at, t.shown.back(v.Name, at), at + rejoinBound})
		}
	}
	return away
}

// canBootstrap reports whether a validator reaches all voters, and most of them have a log.
func (t *trial) canBootstrap(e *epoch, node string, away absences) bool {
	voters, logs := 0, 0
	for _, v := range t.run.Validators {
		if !v.Voter {
			continue
		}
		if !e.connected(node, v.Name) {
			return false
		}
		voters++
		if !away.lostLog(v.Name) {
			logs++
		}
	}
	return logs > voters/2
}
