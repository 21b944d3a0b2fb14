package main

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// postedTie returns two posted blocks that wait for each other, if later batches keep Belay from judging either.
func (w *world) postedTie() []*block {
	if !w.drawsTangles() {
		return nil
	}
	var unjudged []*block
	for _, c := range w.chains {
		for b := c.settled; b.parent != nil && b.level < api.CrossUnsafe; b = b.parent {
			if b.fallen() && !b.matched && !b.invalid {
				unjudged = append(unjudged, b)
			}
		}
	}
	for _, a := range unjudged {
		for _, b := range unjudged {
			if a.chain != b.chain && w.mayNeedStandIn(a, b) && w.mayNeedStandIn(b, a) {
				return []*block{a, b}
			}
		}
	}
	return nil
}

// mayNeedStandIn reports whether a block names a posted one's height, and a sibling in a later batch has that log or
// cannot be read. Validators with small horizons keep too few batches to know, even of a height far above it.
func (w *world) mayNeedStandIn(consumer, posted *block) bool {
	return slices.ContainsFunc(consumer.consumed, func(u *consumption) bool {
		keepsWaiting := func(b *block) bool {
			isStandIn := b.parent == posted.parent && b != posted && b.everPosted && !b.invalid
			return isStandIn && (b == u.source || !b.served())
		}
		if u.farAhead {
			return u.source == posted && w.nearsighted()
		}
		names := u.source.parent == posted.parent && u.source != posted
		return names && (w.nearsighted() || slices.ContainsFunc(w.blocks, keepsWaiting))
	})
}

// noteTie is called at each tick.
func (w *world) noteTie() {
	for _, b := range w.postedTie() {
		b.chain.tiedUntil = now()
	}
}

// endsTie reports whether a block is the one of such a tie that an operator voids.
func (w *world) endsTie(b *block) bool {
	tied := w.postedTie()
	return tied != nil && tied[0] == b
}

// behindPostedTie covers a notice that concerns one of its chains, until the tie has ended.
func (l lateness) behindPostedTie() (bug listedBug) {
	for _, c := range l.chains {
		if bug == "" && l.concerns(c) {
			bug = l.begunAgain(bugPostedTie, c.tiedUntil, cascadeWithin+l.longer)
		}
	}
	return bug
}
