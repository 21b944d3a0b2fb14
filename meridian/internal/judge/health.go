package judge

import "github.com/meridian-network/belay/meridian/internal/history"

// shows reports whether the node showed b, or a block on top of it, at some moment of w.
func (n *node) shows(b *block, w window) bool {
	return !n.views.always(w, func(s *sight) bool { return !b.under(s.head) })
}

// spells returns, as faults that no event asked for, the times in which the node was frozen, and
// those in which it had not shown a block published over a second before.
func (n *node) spells() (spells []*history.Event) {
	last := map[string]*history.Event{}
	add := func(do string, from, to moment) {
		if e := last[do]; e != nil && e.End == from {
			e.Lifted, e.End = to, to
		} else if from < to {
			last[do] = &history.Event{Do: do, Node: n.name, Start: from, Applied: from, Lifted: to, End: to, TookEffect: true}
			spells = append(spells, last[do])
		}
	}
	for i, view := range n.views {
		until := never
		if i+1 < len(n.views) {
			until = n.views[i+1].at
		}
		add(spellFrozen, view.at+n.source.frozenAfter, until)
		add(spellBehind, max(view.at, view.value.outdated+healthyLag), until)
	}
	return spells
}

// mayHear reports whether a validator may have heard a node at some moment of w.
func (t *trial) mayHear(validator int, n *node, w window) bool {
	return !t.surely.always(w, func(e *epoch) bool { return e.views[validator].unheard[n] })
}
