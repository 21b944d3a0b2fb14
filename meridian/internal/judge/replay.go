package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A replay works out the truth. It takes the chains' and settlement's records in
// order of time, and after each one applies the rules of docs/promises.md until nothing moves.
type replay struct {
	*facts
	now moment
	// since is when this step's falls are dated. It is now, except where a notice
	// chooses an outcome that has been allowed since earlier.
	since    moment
	ledger   ledger
	cascades []*cascade
	// shaken is the earliest timestamp of any block that has fallen since the last
	// look. Nothing earlier can depend on it.
	shaken uint64
	// unsettled says that the settled blocks must be worked out again.
	unsettled bool
}

const unshaken = math.MaxUint64

func replayTruth(f *facts, notices noticeLog) ([]*cascade, error) {
	r := &replay{facts: f, shaken: unshaken, ledger: newLedger()}
	for _, c := range f.chains {
		c.start()
	}
	script, err := r.script(notices)
	if err != nil {
		return nil, err
	}
	for _, cue := range script {
		r.now, r.since = cue.at, cue.at
		cue.do()
		r.resolve()
	}
	for _, c := range f.chains {
		for _, b := range c.canonical {
			b.trunk = true
		}
	}
	f.traceSupport()
	return r.cascades, nil
}

// start makes the anchor, and all below it, final from the beginning of time.
func (c *chain) start() {
	c.canonical = make([]*block, c.anchor.number-c.base+1)
	for b := c.anchor; b != nil; b = b.parent {
		c.canonical[b.number-c.base] = b
		b.appeared, b.posted, b.level = 0, 0, api.Finalized
		b.levels[0].value = api.Finalized
	}
	c.published, c.settled, c.settledFinally, c.final = c.anchor, c.anchor, c.anchor, c.anchor.number
	c.record(0)
}

type cue struct {
	at moment
	do func()
}

// script orders all that happens, and notes on each block when it comes and goes.
func (r *replay) script(notices noticeLog) (script []cue, _ error) {
	for n := range notices.all() {
		script = append(script, cue{n.issued, func() { r.follow(n) }})
	}
	for i, record := range r.settlement {
		r.ledger.learn(record, r.facts)
		if i+1 == len(r.settlement) || r.settlement[i+1].At != record.At {
			script = append(script, cue{record.At, func() { r.ledger.move(record); r.unsettled = true }})
		}
	}
	last := map[*chain]*block{}
	for _, record := range r.heads {
		c := r.chain(record.Chain)
		if c == nil || c.find(&record.Block) == nil {
			return nil, fmt.Errorf("chain %d's head %v is not recorded", record.Chain, record.Block)
		}
		if head := c.find(&record.Block); head.number >= c.anchor.number {
			noteMove(cmp.Or(last[c], c.anchor), head, record.At)
			last[c] = head
			script = append(script, cue{record.At, func() { r.publish(head, record.Move) }})
		}
	}
	slices.SortStableFunc(script, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
	return script, nil
}

func noteMove(from, to *block, at moment) {
	shared := fork(from, to)
	for ; from != shared; from = from.parent {
		from.left = append(from.left, at)
	}
	for ; to != shared; to = to.parent {
		to.lastArrival, to.published = max(to.lastArrival, at), min(to.published, at)
	}
}

func (r *replay) publish(head *block, move history.Move) {
	head.chain.published = head
	cause, known := api.CauseRollback, len(r.cascades)
	if move == history.Switch {
		cause = api.CauseSettlementConflict
	}
	r.rebranch(head.chain, cause)
	for _, c := range r.cascades[known:] {
		c.needless = move == history.Obey
	}
}

// rebranch makes canonical the settled blocks, and what is published on top of them.
func (r *replay) rebranch(c *chain, cause api.Cause) {
	tip := c.published
	if !c.settled.under(tip) {
		tip = c.settled
	}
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
		b.appeared = min(b.appeared, r.now)
		r.drop(b, api.CauseSettlementConflict)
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
	if !b.invalid {
		b.fallen, b.level, b.open = false, api.LocalUnsafe, slices.Clone(b.needs)
	}
}

// resolve applies the rules until nothing more falls, then lets blocks rise.
func (r *replay) resolve() {
	resettled := false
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
	r.raise(api.CrossUnsafe)
	if resettled {
		r.raise(api.CrossSafe)
		r.raise(api.Finalized)
	}
	for _, c := range r.chains {
		c.record(r.now)
	}
}

// record notes the levels that the chain's blocks now have.
func (c *chain) record(now moment) {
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
