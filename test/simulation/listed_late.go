package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

const (
	// noticedWithin is how long Belay may take to see a cause, and to wait out the nodes that trail. Only a later block is a sign of life.
	noticedWithin = time.Second + healthyWithin
	// afterSign is what is left of the 10 s when a sign of life has taken 7, beyond which the README calls a source slow.
	afterSign = 3 * time.Second
	// watchOutlasts is the longest pause that does not break a validator's watch of a low head.
	watchOutlasts = 500 * ms
	// plainRollbackTakes covers a rival or an announcement, and the 3 s in which settlement is found unreached.
	plainRollbackTakes = 5 * time.Second
	// notedWithin is how old a wait for settlement's next block must be, to outlast a restart.
	notedWithin = 1500 * ms
)

// lateness is a cascade whose clock has run out.
type lateness struct {
	*world
	concern
	began time.Duration
}

// explained returns the listed bug for which the notice may be as late as it is now, or none.
func (l lateness) explained() listedBug {
	return cmp.Or(l.awaitsSettlement(), l.afterRestart(), l.afterLostWitness(), l.afterFurtherFall(),
		l.awaitsChain(), l.behindUnreadBatch(), l.awaitsReading(), l.awaitsDerivation(), l.awaitsSafeSource(), l.awaitsChild(),
		l.awaitsSoleVoter(), l.awaitsPostedBlocksSources(), l.amongAnnouncedBlocks(), l.behindPostedTie())
}

// grows reports whether the clock ran in the last tick. If not, a lateness that was explained stays so.
func (l lateness) grows() bool { return l.clockRan(l.needs, len(l.machines[0].met)-1) }

func (l lateness) concerns(c *chain) bool { return l.needs&c.is(reached) != 0 }

// within reports whether the clock has yet to run for so long since a time, which may be never.
func (l lateness) within(long, since time.Duration) bool {
	return l.clockHasRun(l.needs, long, since) == never
}

// begunAgain returns a bug that began Belay's wait again at some time, unless the notice is late even from then.
func (l lateness) begunAgain(bug listedBug, at, takes time.Duration) listedBug {
	if at <= l.began {
		return ""
	}
	if l.began = at; l.within(takes, at) || cmp.Or(l.awaitsSettlement(), l.awaitsChain()) != "" {
		return bug
	}
	return ""
}

// awaitsSettlement covers a batch that its chain does not follow, until just after settlement's next block. A chain that goes to the batch ends the wait too.
func (l lateness) awaitsSettlement() listedBug {
	for _, c := range l.chains {
		if l.concerns(c) && c.offBranchAboveUntil > l.began && l.within(afterSign, min(l.signOfLife(l.settlement, l.began), c.offBranchAboveUntil)) {
			return bugSlowSettlement
		}
	}
	return ""
}

// awaitsReading covers a notice that must know what is posted, while settlement's nodes may hide a block. What else it
// needs of the nodes may begin only then.
func (l lateness) awaitsReading() listedBug {
	k := len(l.machines[0].met) - 1
	for k > 0 && l.clockRan(current, k) {
		k--
	}
	return l.begunAgain(bugOverdue, time.Duration(k)*tick, l.restTakes(afterReading))
}

// awaitsSoleVoter covers the notices of a sole voter, which wait for a block of settlement whenever they must know
// what is posted. That block may have to come after a rival's child, or a source's sign of life.
func (l lateness) awaitsSoleVoter() listedBug {
	if len(l.voters()) > 1 && l.changing == nil {
		return ""
	}
	l.longer += l.settlement.blockTime
	behindANotice := slices.ContainsFunc(l.fallen, (*block).needsRefuting) && l.soleVoterAwaitsSettlement()
	if l.within(cascadeWithin+l.longer, l.began) || behindANotice {
		return bugSoleVoter
	}
	return ""
}

// awaitsPostedBlocksSources covers a chain that has left a posted block, while a chain on which that block rests is not
// reached. The block cannot be found sound until it is.
func (l lateness) awaitsPostedBlocksSources() listedBug {
	var need needs
	seen := map[*block]bool{}
	var follow func(*block)
	follow = func(b *block) {
		if b.parent == nil || b.level == api.Finalized || seen[b] {
			return
		}
		seen[b], need = true, need|b.chain.is(serving)
		for _, next := range append(b.sources(), b.parent) {
			follow(next)
		}
	}
	for _, b := range l.fallen {
		if c := b.chain; c.head.holds(b) && !b.holds(c.settled) && !c.settled.holds(b) {
			follow(c.settled.at(c.settled.fork(b).Number + 1))
		}
	}
	k := len(l.machines[0].met) - 1
	for k > 0 && l.clockRan(need&^l.needs, k) {
		k--
	}
	return l.begunAgain(bugUnprovenPosted, time.Duration(k)*tick, cascadeWithin+l.longer)
}

// amongAnnouncedBlocks covers a chain that is back on a block which it has announced, and whose batch is skipped. It
// shows nothing new for as long as it announces each block that it builds there.
func (l lateness) amongAnnouncedBlocks() listedBug {
	var until time.Duration
	for _, b := range l.fallen {
		if b.announcedUntil != never || !b.everPosted || b.chain.settled.holds(b) || !b.chain.head.holds(b) {
			continue
		}
		above := b.chain.head.above(b)
		if k := slices.IndexFunc(above, func(later *block) bool { return later.announcedAt == 0 }); k >= 0 {
			until = max(until, above[k].born)
		} else {
			until = now()
		}
	}
	return l.begunAgain(bugOldBranch, until, cascadeWithin+l.longer)
}

// restTakes returns how long a notice may take after some wait: a plain time, unless it then needs a sign of life.
func (l lateness) restTakes(plain time.Duration) time.Duration {
	needsSignOfLife := func(b *block) bool { return b.needsRefuting() || b.chain.offBranchAboveUntil > l.began }
	if slices.ContainsFunc(l.fallen, needsSignOfLife) {
		return cascadeWithin + l.longer
	}
	return plain
}

// awaitsChain covers the bugs in which Belay waits for a slow chain's next block.
func (l lateness) awaitsChain() listedBug {
	for _, b := range l.fallen {
		c, further := b.chain, b.chain.settled.firstPostedAt
		sentBack := b.offSince != never && c.head.holds(b) && !c.head.holds(c.settled)
		if sentBack && further > max(l.began, c.offBranchSince) && l.within(afterSign, l.signOfLife(c, further)) {
			return bugFurtherBatch
		}
		idle := b.announcedUntil == never && c.nodes[0].faultyUntil > l.began && slices.ContainsFunc(l.fallen, (*block).needsRefuting)
		if idle && l.within(afterSign, l.signOfLife(c, l.began)) {
			return bugIdleSource
		}
		if b.mayBeHidden() && l.within(afterSign, l.signOfLife(c, l.began)) {
			return bugSlowChain
		}
	}
	return ""
}

// signOfLife returns when a source first moved, once Belay had had time to notice a cause. It is never if it has not.
func (l lateness) signOfLife(c *chain, caused time.Duration) time.Duration {
	head := func(m moment) *block {
		if c == l.settlement {
			return m.settlement
		}
		return m.heads[c.index]
	}
	noticed := l.clockHasRun(l.needs, noticedWithin, caused)
	for i := 1; i < len(l.moments); i++ {
		if m, last := l.moments[i], l.moments[i-1]; m.at > noticed && !head(last).holds(head(m)) {
			return m.at
		}
	}
	return never
}

// mayBeHidden reports whether a fallen block's chain is on an old or disputed branch: its nodes would show the same if they had frozen.
func (b *block) mayBeHidden() bool {
	c := b.chain
	if b.offSince == never {
		return b.invalid // It has yet to obey.
	}
	rival := c.head.at(c.head.fork(b).Number + 1)
	return !b.holds(rival) && (rival.born < b.publishedAt || rival.undoneUntil > 0 || b.everPosted || c.faultyUntil > b.offSince)
}

// afterRestart covers a notice that was due when every validator that could make it restarted or paused, or when its low head went unwatched.
func (l lateness) afterRestart() listedBug {
	at, takes := now(), plainRollbackTakes
	for _, m := range l.machines {
		if m.process != nil && m.hadQuorumLately() {
			at = min(at, max(m.startedAt, m.wokeAt))
		}
	}
	offBranch := func(b *block) bool { return b.chain.offBranchAboveUntil > l.began }
	switch ended := l.lowHeadUntil(); {
	case ended > l.began:
		at, takes = max(at, min(ended, l.root.chain.unwatchedAt)), cascadeWithin+l.longer
	case slices.ContainsFunc(l.fallen, (*block).needsRefuting):
		takes = cascadeWithin + l.longer // It waits for a sign of life.
	case !slices.ContainsFunc(l.fallen, offBranch):
	case !slices.ContainsFunc(l.machines, l.resumesWait):
		takes = cascadeWithin + l.longer
	case !l.within(takes, at) && (lateness{l.world, l.concern, at}).awaitsChain() == "":
		return "" // It must not wait for a further block of settlement.
	}
	return l.begunAgain(bugRestart, at, takes)
}

// resumesWait reports whether a validator's last process had waited long enough to note that, and the present one has the note.
// A note is too old once settlement's nodes could have moved and then frozen.
func (l lateness) resumesWait(m *machine) bool {
	stopped := m.disk.stoppedAt
	watchedFrom := stopped - noticedWithin - notedWithin
	if m.process == nil || !m.hadQuorumLately() || watchedFrom < l.began || m.bootedAt >= stopped || max(m.startedAt, m.wokeAt)-stopped > 3*l.settlement.blockTime {
		return false
	}
	return !slices.ContainsFunc(m.met[watchedFrom/tick:stopped/tick], func(met needs) bool { return met&l.needs != l.needs })
}

// needsRefuting reports whether a fallen block is on its branch, and Belay has not been seen to link it to its sources.
func (b *block) needsRefuting() bool { return b.offSince == never && !b.matched && !b.invalid }

func (m *machine) hadQuorumLately() bool {
	lately := m.met[max(0, len(m.met)-int(afterSign/tick)):]
	return slices.ContainsFunc(lately, func(met needs) bool { return met != 0 })
}

// lowHeadUntil returns until when the cause showed only as a low head. It is zero if it never did.
func (l lateness) lowHeadUntil() time.Duration {
	switch root := l.root; {
	case root == nil || root.announcedUntil == never && !slices.ContainsFunc(l.fallen, (*block).needsRefuting):
		return 0
	case root.chain.rewound && root.Number > root.chain.head.Number:
		return never
	}
	return l.root.dipEndedAt
}

// afterLostWitness covers a low head whose higher blocks were shown only to validators that stopped before any had reported them.
func (l lateness) afterLostWitness() listedBug {
	if l.root == nil || len(l.root.shownTo) == 0 || len(l.root.witnesses) > 0 {
		return ""
	}
	return l.begunAgain(bugLostWitness, l.lowHeadUntil(), cascadeWithin+l.longer)
}

// behindUnreadBatch covers any notice for a chain that has posted a rival, or a misplaced block, whose header no node serves.
func (l lateness) behindUnreadBatch() listedBug {
	var last time.Duration
	for _, b := range l.fallen {
		last = max(last, b.chain.deadRivalAt) // The rival may have been voided since.
		if rival := b.postedRival(); rival != nil {
			last = max(last, b.chain.misledUntil)
			if served := rival.headerServedSince(); served > rival.settledAt+tick {
				last = max(last, served)
			}
		}
	}
	return l.begunAgain(bugDeadRival, last, cascadeWithin+l.longer)
}

// awaitsChild covers a block while its chain's head is a sibling of it that is not posted.
func (l lateness) awaitsChild() listedBug {
	until := now()
	for _, m := range slices.Backward(l.moments) {
		onSibling := func(b *block) bool {
			head := m.heads[b.chain.index]
			unposted := !head.everPosted || head.firstPostedAt > m.at
			return b.offSince != never && head != b && head.parent == b.parent && unposted
		}
		if until <= l.began || slices.ContainsFunc(l.fallen, onSibling) {
			break
		}
		until = m.at
	}
	return l.begunAgain(bugChildlessRival, until, l.restTakes(plainRollbackTakes))
}

// afterFurtherFall covers a wrong message whose source replaces more blocks, or has them displaced, while it waits for its proof.
func (l lateness) afterFurtherFall() listedBug {
	var sources []*chain
	for _, b := range l.fallen {
		for _, u := range b.consumed {
			if b.needsRefuting() && (u.forged || u.source.fallen()) {
				sources = append(sources, u.source.chain)
			}
		}
	}
	var last time.Duration
	for _, b := range l.blocks {
		obeyed, replaced := b.invalid && b.invalidAt <= b.offSince, !b.holds(b.chain.head) || !b.chain.head.holds(b.chain.settled)
		if b.everPublished && b.offSince != never && replaced && !obeyed && slices.Contains(sources, b.chain) {
			last = max(last, b.offSince)
		}
	}
	return l.begunAgain(bugWaitsInARow, last, cascadeWithin+l.longer)
}

// noteUnwatched is called at each tick.
func (w *world) noteUnwatched() {
	for _, c := range w.chains {
		watches := func(m *machine) bool { return m.process != nil && !m.process.Paused() && m.linkedTo(c) }
		if !slices.ContainsFunc(w.machines, watches) {
			c.unwatchedAt = now()
		}
	}
}

// loseWitness is called as a validator stops.
func (m *machine) loseWitness() {
	for _, b := range m.blocks {
		if b.level == 0 {
			b.witnesses = slices.DeleteFunc(b.witnesses, func(other *machine) bool { return other == m })
		}
	}
}
