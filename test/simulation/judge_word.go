package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// This file judges what a chain's word allows, and what it demands.

// countsAsUnposted applies "unsent" to the newest notice. The blocks "count as unposted unless Belay has already read
// their batch, even if that word is false". Belay has read a batch if a status from before that notice showed it.
func (w *world) countsAsUnposted(b, settlement *block) bool {
	readBefore := func(s *block) bool { return s.posts(b) && s.recorded && s.recordedAsOf < w.judge.latest() }
	return b.calledUnsent && !slices.ContainsFunc(settlement.above(w.settlement.anchor), readBefore)
}

// posts reports whether a block of settlement has a batch with another block.
func (b *block) posts(posted *block) bool {
	return slices.ContainsFunc(b.batches, func(batch []*block) bool { return slices.Contains(batch, posted) })
}

// healthySince reports whether all validators have been one healthy, near quorum since some time.
func (w *world) healthySince(at time.Duration) bool {
	unwell := func(m *machine) bool { return !m.retired && (!m.works() || m.lackedQuorumAt+caughtUpWithin > at) }
	return w.storm.clusterTroubledUntil < at-caughtUpWithin && w.changing == nil && w.restoration.count == 0 &&
		!slices.ContainsFunc(w.machines, unwell)
}

// demandQuickNotice is called as a validator is told that blocks are unsent. Their notice "comes within 300 ms from a
// healthy, near quorum, except while Belay catches up after an outage or a restore".
func (w *world) demandQuickNotice(first, last *block, number uint64) {
	c, sent := first.chain, now()
	if first.level == 0 || first.undoneUntil > 0 {
		return // Belay may not have the blocks, and then gives no notice.
	}
	sched.At(unsentNoticeWithin, func() {
		// A chain must have "one call under way". A sound child of the last block spares them all.
		overtaken := c.lastAnnouncement != number || c.announcesUntil+time.Second > sent
		if overtaken || len(last.children) > 0 || first.batchServed || first.wasSafe || !w.healthySince(sent) {
			return
		}
		w.count("path: the notice of unsent blocks is timed")
		if first.undoneUntil == 0 {
			w.violate("cascade", "unsent blocks have no notice within 300 ms", "%v, announced at %.4f", first, sent.Seconds())
		}
	})
}

// demandFallAtOnce is called once a declaration is acknowledged. If its nextNotice "or a later one undoes a declared
// source, the block is invalid at once". Belay may see the block as late as a healthy node shows it.
func (w *world) demandFallAtOnce(b *block, links []api.ChainBlock) {
	c, acknowledged := b.chain, now()
	overtakes := func(link api.ChainBlock) bool {
		source := w.byName[link.Block]
		return b.overtakenBy(source) && source.undoneAt < acknowledged+tick && !w.mayHaveReturned(source)
	}
	sched.At(healthyWithin+unsentNoticeWithin, func() {
		// Rolled-back blocks "return only once agree nodes show a new block on top", which Belay must first prove.
		// The cascade's 10 s still time that new block.
		kept := (b.departures == 0 || b.told) && b.parent.undoneUntil < b.publishedAt
		plainlyShown := kept && b.parent.level > 0 && b.onBranchSince() == b.publishedAt &&
			b.holds(c.settled) && c.abandonedUntil == 0 && !b.backdated && c.faultyUntil < b.publishedAt
		reached := w.clockRanSince(c.is(reached), healthyWithin) >= acknowledged
		// The declaration binds only "before Belay has the block's digest or batch".
		mayBeMatched := slices.ContainsFunc(b.consumed, func(u *consumption) bool { return len(u.carriers()) > 1 })
		binds := !b.everPosted && len(b.declared) == 0 && !mayBeMatched && slices.ContainsFunc(links, overtakes)
		if !binds || !plainlyShown || !reached || !w.healthySince(acknowledged) {
			return
		}
		w.count("path: the fall of an overtaken block is timed")
		if b.undoneUntil == 0 {
			w.violate("cascade", "a block stands though a notice overtook its declaration", "%v", b)
		}
	})
}

// askWhetherLive holds that a block is not reported live once its cascade's clock has run out. That clock starts at
// its first publication, however often its chain shows it again.
func (w *world) askWhetherLive(b *block) {
	source := b.consumed[0].source
	if !b.everPublished || !b.fallen() || source.twins != nil || source.departures != 1 || w.mayHaveReturned(source) {
		return
	}
	concern := w.concernedIn(b)
	began := max(source.undoneAt, b.firstPublishedAt, w.nextBlockAfter(source.chain, source.leftAt))
	if w.clockRanSince(concern.needs, cascadeWithin+concern.longer) <= began {
		return
	}
	w.count("path: a flapping consumer is looked up after 10 s")
	w.anyMachine().client(func(m *machine) {
		report, err := m.validator.Block(context.Background(), b.chain.id, &b.Number, nil)
		if err == nil && report.Block == b.Block() && report.Standing == api.Live {
			detail := fmt.Sprintf("%v, on a clock that began at %.4f", b, began.Seconds())
			w.judgeLate(lateness{w, concern, began}, "a doomed block of a chain that flaps is reported live", detail)
		}
	})
}
