package judge

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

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

// trailing widens w back to the oldest truth about a source that a validator may still go by:
// that of its healthy nodes if it has enough, and else that of any which it may hear.
func (t *trial) trailing(validator int, c *chain, w window) window {
	if !t.knows(validator) {
		return w
	}
	enough := t.maybe.always(window{w.from - healthyLag, w.from}, func(e *epoch) bool { return e.views[validator].reaches[c.index] })
	from := w.from
	if len(c.nodes) > 1 {
		from -= t.run.NodeLag // A view cannot say how old it is if its chain has moved away and back.
	}
	for _, n := range c.nodes {
		seen := n.views.before(w.from).value
		if seen != nil && seen.superseded != 0 && t.mayHear(validator, n, window{w.from, w.from}) && (!enough || w.from <= seen.outdated+healthyLag) {
			from = min(from, seen.superseded-t.run.ClockError)
		}
	}
	return window{from, w.to}
}

// levelWindow returns the moments of which a level that a validator gives in w may be true.
// Only cross-safe can be lost by settlement alone, so only it may trail settlement's nodes.
func (t *trial) levelWindow(validator int, level api.Level, w window) window {
	if level != api.CrossSafe {
		return w
	}
	return t.trailing(validator, t.settler, w)
}

// mayHear reports whether a validator may have heard a node at some moment of w.
func (t *trial) mayHear(validator int, n *node, w window) bool {
	return !t.surely.always(w, func(e *epoch) bool { return e.views[validator].unheard[n] })
}
