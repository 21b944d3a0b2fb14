package judge

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A replay works out the truth. It takes the chains' and settlement's records in
// order of time, and after each one applies the rules of docs/guarantees/promises.md until nothing moves.
type replay struct {
	*trial
	// script has what is yet to happen, in order.
	script []cue
	now    moment
	// since is when this step's falls are dated. It is now, except where a notice
	// chooses an outcome that has been allowed since earlier.
	since  moment
	ledger ledger
	// following is the notice that is being followed, if any.
	following *notice
	// shaken is the earliest timestamp of any block that has fallen since the last
	// look. Nothing earlier can depend on it.
	shaken uint64
	// unsettled says that the settled blocks must be worked out again.
	unsettled bool
}

const unshaken = math.MaxUint64

func (t *trial) replayTruth() {
	r := &replay{trial: t, shaken: unshaken, ledger: newLedger()}
	for _, c := range t.chains {
		c.start()
	}
	for r.writeScript(); len(r.script) > 0; {
		cue := r.script[0]
		r.script, r.now, r.since = r.script[1:], cue.at, cue.at
		cue.do()
		r.resolve()
	}
	for _, c := range t.chains {
		for _, b := range c.canonical {
			b.trunk = true
		}
	}
	for _, c := range t.cascades {
		t.dateEvidence(c)
		if c.cause == api.CauseSettlementConflict && c.rivalBlock != nil && c.falls[0].over != never && c.falls[0].over > c.falls[0].at+cascadeBound {
			t.longDisplaced = append(t.longDisplaced, c.falls[0])
		}
	}
	t.traceSupport()
	if len(t.ages) > 0 {
		t.noteHeadChanges()
	}
	t.dateFinality()
}

// start makes the anchor, and all below it, final from the beginning of time.
func (c *chain) start() {
	c.canonical = make([]*block, c.anchor.number-c.base+1)
	for b := c.anchor; b != nil; b = b.parent {
		c.canonical[b.number-c.base] = b
		b.appeared, b.posted, b.concurred = 0, 0, 0
		b.setLevel(api.Finalized)
		b.levels[0].value = api.Finalized
	}
	c.published, c.settled, c.settledFinally, c.final = c.anchor, c.anchor, c.anchor, c.anchor.number
	c.record(0)
}

type cue struct {
	at moment
	do func()
}

// writeScript orders all that happens.
func (r *replay) writeScript() {
	add := func(at moment, do func()) { r.script = append(r.script, cue{at, do}) }
	for n := range r.notices.all() {
		add(n.issued, func() { r.follow(n) })
	}
	for i, record := range r.settlement {
		r.ledger.learn(record, r.facts)
		if i+1 == len(r.settlement) || r.settlement[i+1].At != record.At {
			add(record.At, func() { r.ledger.move(record); r.unsettled = true })
		}
	}
	for _, record := range r.heads {
		if c := r.chains[record.Chain]; record.Block.Number >= c.anchor.number {
			add(record.At, func() { r.publish(c.find(&record.Block), record.Move) })
		}
	}
	for _, b := range r.blocks {
		if len(b.parent.named) > 0 && b.concurred != never {
			add(b.concurred, func() { r.publish(b.chain.published, history.Publish) }) // Its parent may return.
		}
		withItsParent := b.parent != b.chain.anchor && b.parent.calledSafe == b.calledSafe
		if b.calledSafe != never && !withItsParent {
			add(b.calledSafe, func() { r.unsettled = true })
		}
	}
	slices.SortStableFunc(r.script, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
}

// schedule adds to the script, once the replay has begun.
func (r *replay) schedule(at moment, do func()) {
	if i := sort.Search(len(r.script), func(i int) bool { return r.script[i].at > at }); at != never {
		r.script = slices.Insert(r.script, i, cue{at, do})
	}
}

func (r *replay) publish(head *block, move history.Move) {
	left := branch(fork(head.chain.published, head), head.chain.published)
	head.chain.published = head
	c := &cascade{cause: api.CauseRollback, chain: head.chain, needless: move == history.Obey, flap: move == history.Flap}
	c.byBatch = move == history.Switch
	if c.byBatch && !head.chain.Derived {
		c.cause = api.CauseSettlementConflict
	}
	if head.chain.Derived && (len(left) > 0 || head.batched <= r.now) {
		r.unpost(head.chain)
	}
	r.rebranch(head.chain, c)
	for _, b := range left {
		if b.level == 0 {
			r.drop(b, c) // It may have been waiting for its chain to return, and never have been canonical.
		}
	}
}

// rebranch makes canonical the settled blocks, and what stands on top of them. Any others fall in that cascade.
func (r *replay) rebranch(c *chain, cause *cascade) {
	tip := r.standing(c)
	shared := fork(c.tip(), tip)
	kept := shared.number - c.base + 1
	for _, b := range c.canonical[kept:] {
		r.drop(b, cause)
	}
	c.canonical = c.canonical[:kept]
	for _, b := range branch(shared, tip) {
		c.canonical = append(c.canonical, b)
		r.join(b)
	}
	for _, b := range branch(fork(tip, c.published), c.published) {
		if b.appeared = min(b.appeared, r.now); !tip.under(c.published) {
			r.drop(b, &cascade{cause: api.CauseSettlementConflict, chain: c})
		} else if b.parent.invalid && !b.invalid {
			r.condemn(&fall{block: b, because: b.parent.fallBy(never)}, "")
		}
	}
}

// branch lists the blocks above base, up to head.
func branch(base, head *block) (blocks []*block) {
	for ; head != base; head = head.parent {
		blocks = append(blocks, head)
	}
	slices.Reverse(blocks)
	return blocks
}

func (r *replay) join(b *block) {
	if b.appeared == never {
		b.appeared = r.now
		b.builtOnDoomed = slices.ContainsFunc(b.needs, func(n need) bool {
			lost := n.lost()
			return lost != nil && n.source() == nil && lost.fallBy(never).cascade.isRollback()
		})
	}
	if b.held = false; !b.invalid {
		if b.fallen {
			b.fallBy(never).over = r.now
		}
		b.fallen, b.open = false, slices.Clone(b.needs)
		b.setLevel(api.LocalUnsafe)
	}
}

// resolve applies the rules until nothing more falls, then lets blocks rise.
func (r *replay) resolve() {
	resettled := r.fall()
	r.revive()
	if r.unsettled {
		resettled = r.fall() || resettled
	}
	r.raise(api.CrossUnsafe)
	if resettled {
		r.raise(api.CrossSafe)
		r.raise(api.Finalized)
	}
	for _, c := range r.chains {
		c.record(r.now)
	}
}

// fall lets blocks fall until no more do, and reports whether the settled ones were worked out again.
func (r *replay) fall() (resettled bool) {
	for again := true; again; again = r.shaken != unshaken {
		if r.unsettled {
			r.unsettled, resettled = false, true
			r.settle()
		}
		r.doubt()
		for b := range r.at(api.LocalUnsafe) {
			r.examine(b)
		}
		if r.shaken == unshaken {
			r.findCycles()
		}
	}
	return resettled
}

// record notes the levels that the chain's blocks now have.
func (c *chain) record(now moment) {
	c.settledHeads.set(now, c.settled)
	stands := outline{c.tip(), c.published}
	if stands == c.recorded {
		return
	}
	c.recorded = stands
	var heads [api.Finalized + 1]*block
	for level := range heads {
		heads[level] = c.canonical[c.final-c.base]
	}
	for _, b := range c.unfinalized() {
		b.levels.set(now, b.level)
		for level := range b.level + 1 {
			heads[level] = b
		}
	}
	for level, head := range heads {
		c.heads[level].set(now, head)
	}
	c.final = heads[api.Finalized].number
	c.highest.set(now, max(c.highest.before(never).value, c.tip().number, c.published.number))
	c.latest.set(now, max(c.latest.before(never).value, c.tip().timestamp, c.published.timestamp))
}
