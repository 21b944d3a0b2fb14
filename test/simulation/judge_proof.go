package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// This file forbids what a mere doubt does not justify. A notice may be true, and yet have had no proof.

// servedHead is the last head that a node has served to any validator.
type servedHead struct {
	*block
	// answeredAt is when the node last answered anything. broken is set if it has had a break since it served that
	// head.
	answeredAt time.Duration
	broken     bool
}

// noteAnswer is called as a node answers. The head is nil unless that was asked for.
func (n *node) noteAnswer(head *block) {
	last := &n.lastServed
	last.broken = last.broken || now()-last.answeredAt >= breakLasts
	last.answeredAt = now()
	if head == nil || n != n.chain.nodes[0] {
		return
	}
	if last.block != nil {
		fork := head.fork(last.block)
		for _, b := range head.above(fork) {
			b.droppedAfterBreak = false
		}
		for _, b := range last.above(fork) {
			b.droppedAfterBreak = last.broken && fork == head
		}
	}
	last.block, last.broken = head, false
}

// judgeProof holds that a notice invalidates no block which was only in doubt.
func (w *world) judgeProof(k claim) {
	for _, f := range k.falls {
		b, rule := f.first, ""
		switch isNews := b == k.fault && !b.undone(); {
		case isNews && k.cause == api.CauseRollback:
			rule = w.whyUnproved(b)
		case isNews && k.cause == api.CauseSettlementConflict && f.sendsToUnreadRival():
			rule = "a batch displaces blocks before any node has served its header"
		case k.cause != api.CauseVoided && w.awaitsIdleSource(b):
			rule = "a consumer that came after the notice falls before its source has moved"
		}
		if rule != "" {
			w.violate("containment", rule, "%v", b)
		}
	}
}

// whyUnproved returns the rule that forbids a rollback of a block, if its chain has done only what proves nothing.
func (w *world) whyUnproved(b *block) string {
	c := b.chain
	builtSince := nextBlockAmong(w.blocks[b.madeBefore:], c, b.sidesteppedAt) != never
	postedSince := c.head.firstPostedAt > b.sidesteppedAt // Settlement may have dropped that batch again.
	switch {
	case b.departures != 1 || b.announcedAt > 0 || b.postedRival() != nil:
	case b.merelyLeftFor == c.head && !builtSince && !postedSince && !b.isAboveLastingLowHead():
		return "a block falls for a sibling or a return that has no child, and is not posted"
	case b.droppedAfterBreak && b.holds(c.head) && w.nextBlockAfter(c, b.leftAt) == never:
		return "a block falls for a low head after a break"
	}
	return ""
}

// isAboveLastingLowHead reports whether the sequencer's node has stayed for 8 s on an ancestor of a block that it had
// shown. "That is a rollback, whatever the truth."
func (b *block) isAboveLastingLowHead() bool {
	low := b.chain.nodes[0].lastServed.block
	return b.disownedAt > b.leftAt && low != nil && b.parent.holds(low)
}

// judgeAnnouncement holds a reply to what the call did. "The call rolls back those blocks that are unposted, even if it
// is taken back, unless a sound child of last was reported before the notice."
func (m *machine) judgeAnnouncement(first, last *block, call api.Announcement, reply api.AnnounceReply) {
	m.count("path: an announcement's outcome is " + string(reply.Outcome))
	wasReported := last.level > 0 && !last.reportedOnlyOnItsReturn()
	isTrue := func() bool {
		switch reply.Outcome {
		case api.OutcomePassed:
			return first.chain.lastAnnouncement > call.Number
		case api.OutcomePosted:
			return first.everPosted && (!call.Unsent || first.batchServed)
		case api.OutcomeBuiltUpon:
			return slices.ContainsFunc(last.children, func(child *block) bool {
				return child.everPublished || child.everPosted
			})
		case api.OutcomeRolledBack:
			return !wasReported || last.undoneUntil > 0 || first.undoneUntil > 0
		}
		return false
	}
	judge := func() *breach {
		if isTrue() {
			return nil
		}
		return &breach{"nodes", "an announcement's reply says what it did not do"}
	}
	m.holdAgainst(judge, true, func() string {
		return fmt.Sprintf("%s says %+v of %v to %v", m.name, reply, first, last)
	})
}

// reportedOnlyOnItsReturn reports whether a block was first reported after it was announced, and posted or built on.
// A reply may tell of a moment before Belay had it, when no notice was needed.
func (b *block) reportedOnlyOnItsReturn() bool {
	cameFirst := func(at time.Duration) bool { return at > 0 && max(at, b.announcedSince) < b.reportedSince }
	return cameFirst(b.firstPostedAt) || slices.ContainsFunc(b.children, func(child *block) bool {
		return child.everPublished && cameFirst(child.born)
	})
}

func (f fall) sendsToUnreadRival() bool {
	return f.on != nil && !f.first.holds(f.on) && f.on.at(f.on.fork(f.first).Number+1).headerReadAt == 0
}

// awaitsIdleSource reports whether all that is against a block is that it consumes from rolled-back blocks after their
// notice, and that their chains have neither built since, nor been abandoned. A declaration would bind it.
func (w *world) awaitsIdleSource(b *block) (awaits bool) {
	if b.forged || b.invalid || b.backdated || b.chain.declares || b.parent.doubted() ||
		b.departures > 0 || b.offSince != never ||
		b.disownedAt > 0 || b.chain.abandonedUntil > 0 {
		return false
	}
	for _, u := range b.consumed {
		for _, source := range u.carriers() {
			if source.doubtedUntil <= source.born {
				continue
			}
			c := source.chain
			idle := source.holds(c.head) && c.abandonedUntil == 0 && w.nextBlockAfter(c, source.leftAt) == never
			idle = idle && !w.hasShownRivalSince(source, b.born)
			rolledBack := source.undone() && !source.invalid && !source.afresh
			if !idle || !rolledBack || source.undoneAt >= b.born || source.postedRival() != nil {
				return false
			}
			awaits = true
		}
	}
	return awaits
}

// hasShownRivalSince reports whether a chain that is back on a block has had another in its place since some time.
// It has then built a new block, even if it did so before it last left this one.
func (w *world) hasShownRivalSince(b *block, at time.Duration) bool {
	return slices.ContainsFunc(w.blocks, func(other *block) bool {
		isRival := other.chain == b.chain && other.Number == b.Number && other != b
		// Going back to a block that a notice had rolled back is only a doubt. An invalid one stays on the branch.
		wasDropped := other.undone() && !other.invalid && other.undoneAt < at
		return isRival && other.leftAt >= at && !wasDropped
	})
}

// followsOwedRebuild reports whether a block has always stood, and all others at its height and above had been replaced
// by some time, with an order to rebuild. Nodes that trail can then show Belay only a chain that still owes it.
func (w *world) followsOwedRebuild(b *block, at time.Duration) bool {
	if b.doubtedUntil > b.born {
		return false
	}
	return !slices.ContainsFunc(w.blocks, func(other *block) bool {
		if other.chain != b.chain || other.madeUp || other.holds(b) || b.holds(other) {
			return false
		}
		first := other.at(other.fork(b).Number + 1)
		owed := first.told && first.invalid && first.invalidAt < min(at, first.leftAt)
		return !owed && (other.Number >= b.Number || other.Time > b.Time)
	})
}

// sightings are the heads that one validator has heard, by its own clock.
type sightings struct {
	heads map[*node]*block
	// movedAt is when one of a chain's last changed.
	movedAt map[*chain]time.Duration
}

func (m *machine) noteHead(n *node, head *block) {
	if m.heads[n] != head {
		m.heads[n], m.movedAt[n.chain] = head, m.clock()
	}
}

// whyUnvouched returns the rule by which an unposted block is retry even beside healthy replicas, or nil.
func (m *machine) whyUnvouched(q question) *breach {
	c := q.block.chain
	own, still := c.nodes[0], q.sentByOwnClock-m.movedAt[c]
	head := m.heads[own]
	isLow := head != nil && head != q.block && q.block.holds(head) && head.holds(c.settled) &&
		!q.block.at(head.Number+1).everPosted
	switch {
	case !c.marked:
	case still > dipLasts+tick && own.lastHeardAt+dipLasts+tick < q.known.sent:
		return &breach{"nodes", "valid though the sequencer's node has been unheard, and the chain still, for 8 s"}
	case still > cascadeWithin && isLow && len(q.block.carriers(q.log)) == 1:
		return &breach{"nodes", "valid though the sequencer's node has been below the block for 10 s"}
	}
	return nil
}
