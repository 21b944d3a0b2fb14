package protocol

import (
	"maps"
	"slices"
	"strings"
)

// A bootstrap needs every voter's report, so that no process of the last generation still runs. But a voter that reports from
// a new address may be a second process, while its first is only paused or cut off. A majority of those would wake, and
// answer without all that was agreed since. So may a majority that is made up with skipped voters. And one process that still
// runs can vouch for the return of the others. So a bootstrap waits until none of those former addresses has one.

// probeTimeouts is the pause between looks at a former address.
const probeTimeouts = 10

// Vacated says that nothing listens at an address.
func (e *Engine) Vacated(address string) {
	if w := e.wait; w != nil && !slices.Contains(w.vacated, address) {
		w.vacated, e.news = append(w.vacated, address), true
	}
}

// leftBehind returns the former addresses at which voters may still run, if most voters have left theirs or are skipped.
func (e *Engine) leftBehind(reports map[string]*Report) []string {
	if e.wait.log == nil {
		return nil
	}
	roster, vacated := e.wait.log.Roster(), slices.Clone(e.wait.vacated)
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		vacated = append(vacated, reports[name].Peer)
	}
	// The log may end with a change of the voters that those processes never heard of.
	for _, list := range []Membership{roster.Membership, e.state.Membership} {
		var addresses []string
		for _, v := range list.Voters {
			if former := roster.Named(v.Name).Peer; former != "" && reports[v.Name] != nil && reports[v.Name].Peer != former {
				addresses = append(addresses, former)
			}
		}
		if 2*len(addresses) > len(list.Voters) {
			return slices.DeleteFunc(addresses, func(former string) bool { return slices.Contains(vacated, former) })
		}
	}
	return nil
}

// awaitsVacancy reports whether a bootstrap from this voter's log must wait for that, and asks for a look if one is due.
func (e *Engine) awaitsVacancy(reports map[string]*Report) bool {
	addresses := e.leftBehind(reports)
	if len(addresses) == 0 {
		return false
	}
	if w := e.wait; e.now.Sub(w.probedAt) >= probeTimeouts*e.cfg.Timeout {
		w.probedAt, e.out.Probe = e.now, addresses
	}
	e.enter("most voters have new addresses, or are skipped, and their first processes may still run at " + strings.Join(addresses, " and ") +
		"; stop those, and any proxy that listens there for them, or, if you are sure that their machines are off, stop " + e.cfg.Name + " and run `belay recover` there")
	return true
}
