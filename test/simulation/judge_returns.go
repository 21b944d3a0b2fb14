package main

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
)

// noteReturns follows the blocks that were only rolled back. Nodes: they "return only once they are posted, or agree nodes show a new block on top of them".
func (w *world) noteReturns() {
	changed := false
	for _, c := range w.chains {
		changed = w.bringBack(c.settled, false) || changed
		shown := c.agreedHead()
		for b := shown; b != nil && b.level < api.Finalized; b = b.parent {
			b.shownSince, b.shownUntil = cmp.Or(b.shownSince, now()), now()
		}
		switch {
		case shown == nil:
		case shown.returnedUnreported():
			// The new block has gone again, perhaps before Belay could record it.
			for b := shown; b.returnedUnreported(); b = b.parent {
				b.undoneUntil, changed = never, true
			}
		case !shown.undone() && shown.announcedUntil != never && c.abandonedUntil != never:
			changed = w.bringBack(shown, true) || changed
		}
	}
	if changed {
		w.reconsider()
	}
}

func (b *block) returnedUnreported() bool {
	return b.returnedAt > 0 && !b.undone() && b.levelAt < b.undoneBy && !b.chain.settled.holds(b)
}

// bringBack ends the undoing of a branch's sound blocks, and reports whether there were any.
func (w *world) bringBack(tip *block, builtUpon bool) (any bool) {
	for b := tip; b != nil && b.level < api.Finalized; b = b.parent {
		if builtUpon && b.announcedUntil == never && !b.fallen() {
			b.announcedUntil, any = now(), true
		}
		if b.undone() && !b.invalid && !b.fallen() {
			w.note("%v has returned", b)
			w.count("path: a block that a notice rolled back returns")
			b.comeBack()
			any = true
		}
	}
	return any
}

// mayHaveReturned reports whether Belay may have seen a block return, though that did not last.
func (w *world) mayHaveReturned(b *block) bool {
	var newOnTop func(*block) bool
	newOnTop = func(child *block) bool {
		return child.shownUntil >= b.undoneFrom && child.undoneBy != b.undoneBy || slices.ContainsFunc(child.children, newOnTop)
	}
	if !b.undone() || slices.ContainsFunc(b.children, newOnTop) {
		return true
	}
	// It must have been posted after it fell. A derived block may have been so before.
	postedLater := false
	for i := len(w.moments) - 1; i >= 0 && b.everPosted; i-- {
		m := w.moments[i]
		posted := w.settledBy(m.settlement, reading{at: m.at})[b.chain.index].holds(b)
		if postedLater = postedLater || posted; postedLater && (!b.chain.derived || !posted || i == len(w.moments)-1) {
			return true
		} else if m.at < b.undoneFrom {
			break
		}
	}
	return false
}
