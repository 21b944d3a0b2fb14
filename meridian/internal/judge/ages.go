package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// "A block is buried by an age if it is posted, or if its chain's agreed head is at least that much later, by their
// timestamps. On such a route a message is valid only once its block is buried, and so is every block that it depends
// on, at any distance."

// A routeAge is a request to give a route an age, in seconds, until the next for the same route.
type routeAge struct {
	route   history.Route
	seconds uint64
	span
}

func routeAges(requests []*history.SetRoute) (ages []routeAge) {
	for r, s := range spansOf(requests, func(r *history.SetRoute) bool { return r.MinAge != nil }) {
		if *r.MinAge > 0 {
			ages = append(ages, routeAge{r.Route, *r.MinAge, s})
		}
	}
	return ages
}

// depends has, for each chain, the highest block number that a block depends on. Where a log has reappeared, the block
// may depend on any of its holders. least then has what all of them bring, and most what any does.
type depends struct{ least, most []uint64 }

// traceDependence works that out for some blocks of one timestamp, after all earlier ones.
func (f *facts) traceDependence(blocks []*block) {
	for _, b := range blocks {
		b.depends = depends{make([]uint64, len(f.chains)), make([]uint64, len(f.chains))}
		b.least[b.chain.index], b.most[b.chain.index] = b.number, b.number
	}
	for moved := true; moved; {
		moved = false
		for _, b := range blocks {
			moved = b.dependOn([]*block{b.parent}) || moved
			for _, n := range b.highestNeeds(len(f.chains)) {
				moved = b.dependOn(slices.Collect(n.blocks(n.all))) || moved
			}
		}
	}
}

// highestNeeds returns b's highest need of each chain, among those that some block meets.
func (b *block) highestNeeds(chains int) []need {
	highest := make([]need, chains)
	for _, n := range b.needs {
		if n.all != 0 && n.number >= highest[n.chain.index].number {
			highest[n.chain.index] = n
		}
	}
	return slices.DeleteFunc(highest, func(n need) bool { return n.all == 0 })
}

// dependOn notes that b depends on one of some blocks. Those of the history are final, and depend on nothing that counts.
func (b *block) dependOn(holders []*block) (moved bool) {
	if slices.ContainsFunc(holders, func(h *block) bool { return h.least == nil }) {
		return false
	}
	for c := range b.least {
		least, most := holders[0].least[c], holders[0].most[c]
		for _, h := range holders[1:] {
			least, most = min(least, h.least[c]), max(most, h.most[c])
		}
		moved = moved || least > b.least[c] || most > b.most[c]
		b.least[c], b.most[c] = max(b.least[c], least), max(b.most[c], most)
	}
	return moved
}

// judgeAgedCheck tests any answer about a message whose route surely had an age.
func (t *trial) judgeAgedCheck(found *findings, q *history.Check, a *history.Attempt, w window) {
	for _, r := range t.ages {
		if !r.holdsThrough(w) {
			continue
		}
		for i, m := range q.Messages {
			if !onRoute(r.route, m.Chain, q.Chain) {
				continue
			}
			var young *block
			if a.Answer.Verdict == api.Valid {
				young = t.youngSupport(found, m, r, a.Received, w)
			}
			t.judgeKept(found, ruleRouteAge, young == nil, window{r.sure.from, w.to}, func() (string, string) {
				return t.describe(q, a, i), fmt.Sprintf("its route has needed an age of %d s since %s, which had not buried %v",
					r.seconds, t.clock(r.sure.from), young)
			})
		}
	}
}

// youngSupport returns a block that a valid message depends on, and that the age cannot have buried during w, or nil.
// It notes when a block that was published under the age was first found old enough.
func (t *trial) youngSupport(found *findings, m history.Message, r routeAge, received moment, w window) (young *block) {
	c := t.chain(m.Chain)
	if c == nil {
		return nil
	}
	p, holders := c.holders(m)
	for b := range p.blocks(holders) {
		if young = t.unburied(b, r.seconds, w); young != nil {
			continue
		}
		if r.sure.holds(b.published) && len(b.falls) == 0 {
			keepEarliest(found.oldEnough, b, received)
		}
		return nil
	}
	return young
}

func (t *trial) unburied(b *block, seconds uint64, w window) *block {
	for c, number := range b.least {
		rivals := t.chains[c].rivals(number)
		mayBeBuried := func(b *block) bool { return t.mayBeBuried(b, seconds, w) }
		if number > t.chains[c].anchor.number && !slices.ContainsFunc(rivals, mayBeBuried) {
			return rivals[0]
		}
	}
	return nil
}

// mayBeBuried takes any block for the agreed head, from when it appears until a notice that undid it has been received.
func (t *trial) mayBeBuried(b *block, seconds uint64, w window) bool {
	if min(b.posted, b.batched) <= w.to {
		return true
	}
	buries := func(head *block) bool {
		if head.timestamp < b.timestamp+seconds || head.appeared > w.to || !b.under(head) {
			return false
		}
		f := head.staleFall(w)
		return f == nil || t.undoneAt(f, api.LocalUnsafe, w) >= w.from
	}
	for number := b.number + 1; number <= b.chain.highest.before(w.to+1).value; number++ {
		if slices.ContainsFunc(b.chain.rivals(number), buries) {
			return true
		}
	}
	return false
}

// mayNeedAge returns the longest age that a check's message may have needed, from some moment until the check was done.
func (t *trial) mayNeedAge(q *history.Check, m history.Message, w window) (seconds uint64) {
	w.to = max(w.to, q.Done)
	for _, r := range t.ages {
		if r.possible.overlaps(w) && onRoute(r.route, m.Chain, q.Chain) {
			seconds = max(seconds, r.seconds)
		}
	}
	return seconds
}

// buriedAt reports whether, by the truth of one moment, an age buried b and all that it may depend on.
func (t *trial) buriedAt(b *block, seconds uint64, at moment) bool {
	for i, number := range b.most {
		c := t.chains[i]
		if number <= c.anchor.number || number <= c.settledHeads.before(at+1).value.number {
			continue
		}
		head := c.heads[api.LocalUnsafe].before(at + 1).value
		if slices.ContainsFunc(c.rivals(number), func(b *block) bool { return head.timestamp < b.timestamp+seconds }) {
			return false
		}
	}
	return true
}

// firstWhen returns the first moment of w at which b was buried, or was not, or else never.
func (t *trial) firstWhen(b *block, seconds uint64, buried bool, w window) moment {
	for _, change := range t.headChanges.during(w) {
		if at := max(change.at, w.from); t.buriedAt(b, seconds, at) == buried {
			return at
		}
	}
	return never
}

// noteHeadChanges lists the moments at which any block can have become buried, or ceased to be.
func (t *trial) noteHeadChanges() {
	moments := []moment{0}
	for _, c := range t.chains {
		for _, change := range slices.Concat(c.heads[api.LocalUnsafe], c.settledHeads) {
			moments = append(moments, change.at)
		}
	}
	slices.Sort(moments)
	for _, at := range moments {
		t.headChanges.set(at, at)
	}
}

// routedTruth is [chain.truth] for one of a check's messages, with all that its route may have demanded.
func (t *trial) routedTruth(q *history.Check, m history.Message, least api.Level, w window) api.Verdict {
	c := t.chains[m.Chain]
	truth, seconds := c.truth(m, max(least, t.mayNeed(q, m, w)), w), t.mayNeedAge(q, m, w)
	if truth != api.Valid || seconds == 0 {
		return truth
	}
	p, holders := c.holders(m)
	for b := range p.blocks(holders) {
		if lowest, _ := b.levelRange(w); lowest >= api.CrossSafe || (lowest > 0 && t.firstWhen(b, seconds, false, w) == never) {
			return api.Valid
		}
	}
	return api.Retry
}

// oldEnoughAt returns the first moment of w at which b surely had the age that its message may have needed, or never.
func (t *trial) oldEnoughAt(b *block, q *history.Check, m history.Message, w window) moment {
	seconds := t.mayNeedAge(q, m, window{w.from, w.from})
	if seconds == 0 || w.from > w.to {
		return w.from
	}
	return t.firstWhen(b, seconds, true, w)
}

// ageWaits times each block that was published under an age, until a check of it was first valid.
func (t *trial) ageWaits(found *findings) Latency {
	waits := newHistogram()
	for b, at := range found.oldEnough {
		if at < t.run.Stop {
			waits.observe(at - b.published)
		}
	}
	return waits.latency()
}
