package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// This file has what a chain's own word makes true, and what Belay then owes: announcements and declarations.
// An agent has no such word. "What it infers itself binds no chain, and is judged as Belay's own act."

const (
	// unsentBound is how soon the notice of unsent blocks comes "from a healthy, near quorum".
	unsentBound = 300 * history.Millisecond
	// nearDelay is the longest one-way delay at which the judge calls a quorum near.
	nearDelay = 10 * history.Millisecond
)

// An announcement is a call of belay_announceRewind.
type announcement struct {
	*history.Announce
	first, last *block
	// until is the last moment at which it can have taken effect: when it, or a later one, was acknowledged.
	until moment
}

func (a *announcement) names(b *block) bool { return a.first.under(b) && b.under(a.last) }

// A declaration is a call of belay_declareLinks.
type declaration struct {
	sent, acked moment
	nextNotice  uint64
	sources     []*block
}

// gatherAnnouncements gives each chain its calls, in order. It must follow buildChains.
func (f *facts) gatherAnnouncements(records []*history.Announce) error {
	slices.SortStableFunc(records, func(a, b *history.Announce) int { return int(a.Sent - b.Sent) })
	for _, r := range records {
		c := f.chain(r.Chain)
		if c == nil || c.find(&r.First) == nil || c.find(&r.Last) == nil {
			return fmt.Errorf("chain %d announced %v to %v, which are not recorded", r.Chain, r.First, r.Last)
		}
		c.announced = slices.DeleteFunc(c.announced, func(a *announcement) bool { return a.Sent == r.Sent })
		c.announced = append(c.announced, &announcement{r, c.find(&r.First), c.find(&r.Last), never})
		for _, a := range c.announced {
			a.until = min(a.until, orNever(r.Acked))
		}
	}
	return nil
}

// gatherDeclarations notes each on its block. It must follow buildChains.
func (f *facts) gatherDeclarations(records []*history.Declare) {
	for _, r := range records {
		b := f.chains[r.Block.Chain].byHash[r.Block.Hash]
		if b.declared == nil {
			b.declared = &declaration{sent: r.Sent, nextNotice: r.NextNotice}
		}
		b.declared.acked = orNever(r.Acked)
		for _, link := range r.Links {
			// If the run is still going, its source may be newer than the blocks that were read.
			if source := f.chains[link.Chain].byHash[link.Hash]; source != nil {
				b.declared.sources = append(b.declared.sources, source)
			}
		}
	}
}

// invalidatesByWord reports whether a notice may roll b back for an announcement: "The call rolls back those blocks that are
// unposted, even if it is taken back, unless a sound child of last was reported before the notice."
func (t *trial) invalidatesByWord(n *notice, b *block) bool {
	return n.Cause == api.CauseRollback && slices.ContainsFunc(b.chain.announced, func(a *announcement) bool {
		if !a.first.under(b) || !t.mayHaveCaused(a, n) || t.wasBuiltUpon(a, n) {
			return false
		}
		// "They then count as unposted unless Belay has already read their batch, even if that word is false."
		return t.mayBeUnposted(b, n.issued) || (a.Unsent && !t.hadReadBatch(b, n))
	})
}

// mayHaveCaused goes by the reply, if there was one: "Its reply says what it did, and the judge follows the reply."
func (t *trial) mayHaveCaused(a *announcement, n *notice) bool {
	inTime := a.Sent <= n.issued+t.run.ClockError
	if a.Reply.Outcome == "" {
		return inTime && t.recentEnough(n, a.first.chain, a.until)
	}
	return inTime && a.Reply.Outcome == api.OutcomeRolledBack && a.Reply.Notice == n.Number
}

// wasBuiltUpon reports whether a status from before a notice showed a sound child of an announcement's last block.
func (t *trial) wasBuiltUpon(a *announcement, n *notice) bool {
	return slices.ContainsFunc(t.shown.heads[a.Chain][api.LocalUnsafe], func(s step[mark]) bool {
		head := s.value.head
		isAbove := s.value.notice < uint64(n.Number) && head.number > a.last.number && a.last.under(head)
		return isAbove && branch(a.last, head)[0].fallBy(n.issued) == nil
	})
}

// hadReadBatch reports whether a status from before a notice showed b as posted, by the batch that settles it.
func (t *trial) hadReadBatch(b *block, n *notice) bool {
	since := b.settledSince(n.issued)
	return slices.ContainsFunc(t.shown.heads[b.chain.index][postedHead], func(s step[mark]) bool {
		return s.at >= since && s.value.notice < uint64(n.Number) && b.under(s.value.head)
	})
}

// heardAt returns when Belay could have had an announcement, or never. The reply may wait for the notice, so it is
// only a last resort.
func (t *trial) heardAt(a *announcement) moment {
	if a.Acked != 0 && t.reachesAll(a.first.chain, window{a.Sent, a.Acked}) {
		return a.Sent
	}
	return orNever(a.Acked)
}

// reachesAll reports whether a chain's sequencer reached every validator all through w, and each had a quorum.
func (t *trial) reachesAll(c *chain, w window) bool {
	return t.maybe.always(w, func(e *epoch) bool {
		return !slices.ContainsFunc(e.views, func(v view) bool { return !v.quorum || !e.connected(v.node, c.name) })
	})
}

// boundFrom returns when Belay may have had, and surely had, a declaration by which b falls with a source: "If that
// or a later notice undoes a declared source, the block is invalid at once." Both are never if there is none.
func (b *block) boundFrom(source *block) (maybe, surely moment) {
	d := b.declared
	if d == nil || d.nextNotice == 0 {
		return never, never
	}
	isDeclared := func(link *block) bool { return link.chain == source.chain && source.under(link) }
	unseen := func(n *notice) bool { return uint64(n.Number) >= d.nextNotice }
	if slices.ContainsFunc(d.sources, isDeclared) && slices.ContainsFunc(source.named, unseen) {
		return d.sent, d.acked
	}
	return never, never
}

func (t *trial) judgeAnnouncements(found *findings) {
	for _, c := range t.chains {
		for _, a := range c.announced {
			if a.Reply.Outcome != "" && a.Acked <= t.lastMoment()-unseenFor {
				t.judgeReply(found, a)
			}
			if a.Unsent {
				t.judgeUnsent(found, a)
			}
		}
	}
}

func (t *trial) judgeReply(found *findings, a *announcement) {
	if why := t.whyNotReply(a); !found.holds(ruleReply, why == "") {
		answer := fmt.Sprintf("the announcement of %v to %v got the reply %q, with notice %d",
			a.first, a.last, a.Reply.Outcome, uint64(a.Reply.Notice))
		found.explain(ruleReply, a.Acked, answer, "%s", why)
	}
}

// whyNotReply says what is false in the reply to an announcement, or nothing.
func (t *trial) whyNotReply(a *announcement) string {
	by := a.Acked + t.run.ClockError
	switch a.Reply.Outcome {
	case api.OutcomePosted:
		if a.first.batched > by {
			return "no batch had named them"
		}
	case api.OutcomeBuiltUpon:
		isChild := func(b *block) bool { return b.parent == a.last && min(b.published, b.batched) <= by }
		if !slices.ContainsFunc(a.last.chain.rivals(a.last.number+1), isChild) {
			return "nothing had been built on them"
		}
	case api.OutcomeRolledBack:
		n := t.notices[uint64(a.Reply.Notice)]
		takesThem := func(b *block) bool { return b.chain == a.last.chain && b.under(a.last) }
		if n != nil && !slices.ContainsFunc(n.replaced, takesThem) {
			return "that notice replaced none of them"
		}
		if a.Reply.Notice != 0 && uint64(a.Reply.Notice) > t.shown.latest.before(never).value {
			return "there never was such a notice"
		}
	case api.OutcomePassed:
	}
	return ""
}

// judgeUnsent holds that the notice of unsent blocks "comes within 300 ms from a healthy, near quorum".
func (t *trial) judgeUnsent(found *findings, a *announcement) {
	w := window{a.Sent, a.Sent + unsentBound + t.run.ClockError}
	if t.run.LinkDelay > nearDelay || w.to > t.lastMoment() || !t.mustInvalidate(a, w) {
		return
	}
	issued := never
	if len(a.first.named) > 0 {
		issued = a.first.named[0].issued
	}
	kept := issued <= w.to
	unhealthy := t.anyDisturbed(w) || !t.reachesAll(a.first.chain, window{w.from - cascadeBound, w.to})
	if found.standsAside(ruleUnsent, asideDisturbed, unhealthy) ||
		found.standsAside(ruleUnsent, asideOutage, !kept && t.catchesUp(w)) ||
		found.standsAside(ruleUnsent, asideBusy, !kept && t.stalls.overlap(w)) {
		return
	}
	if !found.holds(ruleUnsent, kept) {
		answer := fmt.Sprintf("there was no notice for %v until %s", a.first, t.clock(min(issued, t.lastMoment())))
		found.explain(ruleUnsent, w.to, answer, "it was announced as unsent at %s, to a healthy quorum", t.clock(a.Sent))
	}
}

// mustInvalidate reports whether an announcement surely needed a notice all through w: Belay had shown its first block, no
// notice had replaced that, no batch named it, and nothing was built on its last.
func (t *trial) mustInvalidate(a *announcement, w window) bool {
	replaced := len(a.first.named) > 0 && a.first.named[0].issued < w.from
	builtUpon := slices.ContainsFunc(a.last.chain.rivals(a.last.number+1), func(b *block) bool {
		return b.parent == a.last && b.published <= w.to
	})
	return t.wasShown(a.first, api.LocalUnsafe, w.from) && !replaced && a.first.batched > w.to && !builtUpon
}

// catchesUp reports whether Belay may have been catching up with settlement "after an outage" during w.
func (t *trial) catchesUp(w window) bool {
	reached := func(e *epoch) bool { return e.reaches(t.settler) }
	return !t.maybe.always(t.lately(w), reached) && t.surely.first(t.lately(w), reached) != never
}
