package main

import (
	"cmp"
	"slices"
	"time"
)

// "Only proof, the chain's own word or an operator's decree makes a block invalid." Until then it is at most in doubt.
// This file says when a doubt ends, and so when a cascade's clock starts.

// doubt is what the judge knows of how a block left its chain's branch.
type doubt struct {
	// rewoundAt, unless zero, is when its chain dropped it and showed only a lower head.
	// dropHeardAt is when a validator last heard that head, under a second after one had heard the block.
	rewoundAt, dropHeardAt time.Duration
	// sidesteppedAt, unless zero, is when its chain left it for a branch that a notice had replaced, or for a
	// sibling on its way back to it. leftUntold: it owed no rebuild then, so the promises do not start the clock later.
	sidesteppedAt time.Duration
	leftUntold    bool
	// madeBefore counts the blocks that there were by then. A chain may build another in the same instant.
	madeBefore int
	// merelyLeftFor, unless nil, is the head for which it did, if that surely proves nothing.
	merelyLeftFor *block
	// droppedAfterBreak: the sequencer's node shows a lower head, and answered no validator for a second between the
	// two.
	droppedAfterBreak bool
	// departures counts the times that its chain has left it, and leftAt is the last.
	departures int
	leftAt     time.Duration
	// servedSince, unless zero, is when a node first served its header after it was posted.
	servedSince time.Duration
}

// heardHead is a node's head, as a validator heard it in reply to a request of some time.
type heardHead struct {
	*block
	askedAt time.Duration
}

// noteHeard follows the heads that any validator hears of a node.
func (n *node) noteHeard(head heardHead) {
	last := n.lastHeard
	n.lastHeardAt = now()
	if head.askedAt < last.askedAt {
		return
	}
	n.lastHeard = head
	if last.block != nil && n == n.chain.nodes[0] && now()-last.askedAt < breakLasts && last.holds(head.block) {
		for _, b := range last.above(head.block) {
			b.dropHeardAt = now()
		}
	}
}

// noteReturn is called as a chain goes back to a branch. If a notice had rolled that back, "the blocks that replaced
// them are in doubt".
func (w *world) noteReturn(tip *block) {
	head := tip.chain.head
	fork := tip.fork(head)
	first := tip.at(fork.Number + 1)
	if !first.undone() || first.invalid {
		return
	}
	for _, b := range head.above(fork) {
		w.noteSidestep(b)
		if tip.undone() && !w.mayHaveReturned(first) {
			b.merelyLeftFor = tip
		}
	}
}

func (w *world) noteSidestep(left *block) {
	left.sidesteppedAt, left.madeBefore, left.leftUntold = now(), len(w.blocks), false
}

// noteDeparture is called as a chain moves to another head.
func (c *chain) noteDeparture(to *block) {
	for _, b := range c.head.above(c.head.fork(to)) {
		b.departures, b.leftAt = b.departures+1, now()
	}
}

// noteServed is called at each tick.
func (c *chain) noteServed() {
	for b := c.settled; b.level == 0 || b.undone(); b = b.parent {
		if b.servedSince == 0 && b.served() {
			b.servedSince = now()
		}
	}
	if rival := c.head.postedRival(); rival != nil && rival.headerServedSince() == never {
		c.deadRivalAt = now()
	}
}

// provedSince returns when the first of a doomed block's causes ceased to be a mere doubt, or never.
func (w *world) provedSince(k concern) time.Duration {
	proved := map[*block]time.Duration{}
	since := func(b *block) time.Duration {
		if _, known := proved[b]; !known {
			proved[b] = w.ownFaultProved(b)
		}
		return proved[b]
	}
	for changed := true; changed; {
		changed = false
		for _, b := range slices.Backward(k.fallen) {
			first := min(since(b), since(b.parent))
			for _, u := range b.consumed {
				if u.forged {
					first = min(first, b.fallenSince)
				}
				for _, source := range u.carriers() {
					if since(source) < first {
						first = min(first, max(since(source), w.lateConsumerWaitsUntil(b, source)))
					}
				}
			}
			changed = changed || first < proved[b]
			proved[b] = first
		}
	}
	return proved[k.fallen[0]]
}

// ownFaultProved is that for the causes that lie in the block itself.
func (w *world) ownFaultProved(b *block) time.Duration {
	first := never
	if b.circular {
		first = b.born
	}
	if b.invalid {
		first = min(first, b.invalidAt)
	}
	if b.offSince != never {
		first = min(first, max(b.offSince, w.doubtEnded(b)))
	}
	return first
}

// doubtEnded returns when it was proved that a block is off its branch. It is zero if that was never in doubt.
func (w *world) doubtEnded(b *block) time.Duration {
	c, ended := b.chain, never
	if b.undone() {
		ended = b.undoneAt
	}
	// A conflict's "10 s run from when it is on settlement and a node serves the header of its first differing block".
	rival := b.postedRival()
	if rival != nil {
		ended = min(ended, max(rival.settledAt, rival.headerServedSince()))
	}
	if c.surelyAbandoned || (rival == nil && c.evident.holds(b)) {
		return 0
	} else if c.evident.holds(b) {
		return ended
	}
	doubted := max(b.sidesteppedAt, b.lowAfterBreakAt())
	if doubted == 0 || b.leftUntold && doubted == b.sidesteppedAt {
		return 0
	}
	if b.announcedAt >= doubted {
		ended = min(ended, b.announcedAt)
	}
	return min(ended, nextBlockAmong(w.blocks[b.madeBefore:], c, doubted))
}

// postedRival returns the first block at which the settled branch differs from the block's own, or nil.
func (b *block) postedRival() *block {
	settled := b.chain.settled
	if b.holds(settled) || settled.holds(b) {
		return nil
	}
	return settled.at(settled.fork(b).Number + 1)
}

// headerServedSince is zero for a block that Belay has reported, as it has that header.
func (b *block) headerServedSince() time.Duration {
	if b.level > 0 && !b.undone() {
		return b.servedSince
	}
	return cmp.Or(b.servedSince, never)
}

// lowAfterBreakAt returns when a rewind dropped the block, if the node "may have been unheard" for a second between
// the two heads. Such a rollback "starts its clock at the first rival block". It is zero otherwise.
func (b *block) lowAfterBreakAt() time.Duration {
	if b.dropHeardAt >= b.rewoundAt {
		return 0
	}
	return b.rewoundAt
}

// nextBlockAfter returns when a chain first made a block that it has published or posted, from some time on, or never.
func (w *world) nextBlockAfter(c *chain, at time.Duration) time.Duration {
	return nextBlockAmong(w.blocks, c, at)
}

func nextBlockAmong(blocks []*block, c *chain, at time.Duration) time.Duration {
	first := never
	for _, b := range slices.Backward(blocks) {
		if b.born < at {
			break
		}
		if b.chain == c && !b.misplaced && (b.everPublished || c.settled.holds(b)) {
			first = b.born
		}
	}
	return first
}

// lateConsumerWaitsUntil applies the rule that "a consumer that is published after the notice is retry until its source
// builds a new block or is abandoned". Belay sees a consumer as late as its nodes show it. It is zero for any other.
func (w *world) lateConsumerWaitsUntil(consumer, source *block) time.Duration {
	shown := consumer.publishedAt + consumer.chain.trail(consumer.publishedAt) + tick
	c := source.chain
	neverLeft := source.invalid && c.head.holds(source)
	if !source.undone() || neverLeft || c == consumer.chain || consumer.matched || shown < source.undoneAt {
		return 0
	}
	if source.hasHadRivalSince(consumer.publishedAt) {
		return 0
	}
	until := w.nextBlockAfter(c, consumer.publishedAt)
	if c.abandonedUntil > consumer.publishedAt {
		until = min(until, c.abandonedAt)
	}
	return until
}

// hasHadRivalSince reports whether a block's chain had built another in its place by some time, and still shows that.
func (b *block) hasHadRivalSince(at time.Duration) bool {
	shown := b.chain.head.at(b.Number)
	return shown.Number == b.Number && shown.born >= b.leftAt && shown != b && shown.publishedAt <= at
}
