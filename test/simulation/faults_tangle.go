package main

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// In these seeds of every million, two chains leave, post and consume each other's blocks of one timestamp. So two
// judgments can wait for each other, and one of them must end all the same.
const firstTangleSeed, tangleSeeds = 600_000, 100_000

// tangledWithin bounds the block times of those chains, and the wait for their batches.
const tangledWithin = 2 * time.Second

// staysOff is how long a chain stays off a posted block that is tied. That outlasts a cascade's time.
const staysOff = 18 * time.Second

var tangleFaults = []fault{
	{"tangle: two chains leave posted blocks that wait for each other", (*world).leaveTied},
	{"tangle: two chains drop blocks that their rivals rest on", (*world).dropCrosswise},
}

func (w *world) drawsTangles() bool {
	return w.seed%1_000_000 >= firstTangleSeed && w.seed%1_000_000 < firstTangleSeed+tangleSeeds
}

func (w *world) drawTangles() {
	if mix := wanted(tangleFaults); w.drawsTangles() && len(mix) > 0 {
		w.every(time.Second, func() { w.begin(pick(w, mix...)) })
	}
}

// inOneSlot has two chains each make a block of one timestamp. fill gives them their messages, and may publish them.
func (w *world) inOneSlot(fill func(a, b *block)) bool {
	two := few(w, w.chains, 2)
	one, other := two[0], two[1]
	pace := max(one.blockTime, other.blockTime)
	if pace > tangledWithin || !one.followed || !other.followed {
		return false
	}
	return w.during(pace-now()%pace, func() bool {
		for _, c := range two {
			busy := now() < max(c.pausedUntil, c.withholdsUntil, c.offBranchUntil) || c.nextBatch != nil
			if busy || c.head.Number+1 != c.due() || !c.head.holds(c.settled) || c.head.backdated || c.head.doubted() {
				return false
			}
		}
		if w.settlement.untilNextBlock() > tangledWithin {
			return false
		}
		fill(w.newBlock(one, one.head), w.newBlock(other, other.head))
		return true
	})
}

// publishTogether publishes blocks of two chains at one moment.
func (w *world) publishTogether(a, b *block) {
	a.publishedAt, b.publishedAt = now(), now()
	a.chain.head, a.chain.evident, b.chain.head, b.chain.evident = a, a, b, b
	w.publish(a)
	w.publish(b)
}

// postNext has a chain's next batches end in some blocks, one each. Each begins where the first does.
func (w *world) postNext(ends ...*block) {
	c := ends[0].chain
	base := c.settled.fork(ends[0].parent)
	var next func() []*block
	next = func() []*block {
		batch := ends[0].above(base)
		if ends = ends[1:]; len(ends) > 0 {
			c.nextBatch = next
		}
		return batch
	}
	c.nextBatch = next
}

// leaveTied has one chain name an unbuilt block of another, at its own timestamp. That chain's block consumes from it, or
// does the same. Both are posted, and their chains leave them before they build again.
func (w *world) leaveTied() bool {
	return now()+staysOff < w.storm.lasts && w.inOneSlot(func(a, b *block) {
		nameUnbuilt := func(consumer, source *block) {
			w.forge(consumer, source).BlockNumber += 1000
			consumer.consumed[0].farAhead = true
		}
		nameUnbuilt(a, b)
		leaving := []*block{b, a}
		if w.oneIn(2) {
			nameUnbuilt(b, a)
		} else {
			w.consumeFrom(b, a, 0)
			leaving = leaving[:pick(w, 1, 2)]
		}
		w.publishTogether(a, b)
		idle := w.settlement.untilNextBlock() + w.between(50*ms, 500*ms)
		w.storm.endsAt = max(w.storm.endsAt, now()+idle)
		for _, posted := range []*block{a, b} {
			w.postNext(posted)
			posted.chain.pausedUntil = now() + idle
		}
		sched.At(idle, func() {
			for _, left := range leaving {
				if !w.storm.over && w.dropSentAnd(left, func(*block) {}) {
					left.chain.offBranchUntil = max(left.chain.offBranchUntil, now()+staysOff)
					w.storm.endsAt = max(w.storm.endsAt, now()+staysOff)
					w.count("path: a chain leaves a posted block that is tied")
				}
			}
			w.demandEndOfTie(leaving, a, b, now())
		})
	})
}

// dropCrosswise has two chains replace their blocks at once. Each of the four may consume from either of the other
// chain's, and either or both may then be posted, in any order. Perhaps no validator hears the chains meanwhile.
func (w *world) dropCrosswise() bool {
	return w.inOneSlot(func(a, b *block) {
		w.consumeFrom(a, b, 0)
		if w.oneIn(2) {
			w.consumeFrom(b, a, 0)
		}
		replaced := w.between(10*ms, min(a.chain.blockTime, b.chain.blockTime)/2)
		for _, c := range few(w, []*chain{a.chain, b.chain}, w.random.IntN(3)) {
			w.cut(c, w.machines, w.duration(3*time.Second))
		}
		w.publishTogether(a, b)
		w.during(replaced, func() bool {
			if a.chain.head != a || b.chain.head != b || a.everPosted || b.everPosted {
				return false
			}
			rivalA, rivalB := w.newBlock(a.chain, a.parent), w.newBlock(b.chain, b.parent)
			w.consumeFrom(rivalA, pick(w, b, rivalB), 0)
			w.consumeFrom(rivalB, pick(w, a, rivalA), 0)
			for _, pair := range [][]*block{{a, rivalA}, {b, rivalB}} {
				dropped, rival := pair[0], pair[1]
				if c := dropped.chain; !w.oneIn(4) {
					w.rewind(c, dropped.parent)
					c.rewound = false
					w.publish(rival)
					w.stayOffBranch(c)
				}
				w.postNext(few(w, pair, pick(w, 1, 2, 2))...)
			}
			w.count("path: two chains drop blocks crosswise")
			return true
		})
	})
}

// demandEndOfTie holds that one of two posted blocks that wait for each other is judged in time, for as long as the
// chains stay off those that they have left. The cascade's own clock stands still while a source is off its branch.
func (w *world) demandEndOfTie(left []*block, a, b *block, since time.Duration) {
	need := w.settlement.is(reached|unthrottled) | current | timely
	for _, posted := range []*block{a, b} {
		c := posted.chain
		skipped := !c.head.holds(posted) && c.head.Number >= posted.Number && c.head.at(posted.Number).level >= api.CrossUnsafe
		if posted.invalid || skipped || c.derived || !c.settled.holds(posted) || c.abandonedUntil > 0 {
			return
		}
		need |= c.is(reached | unfrozen | punctual | readable | ordered)
	}
	for _, posted := range left {
		if head := posted.chain.head; head.fork(posted) != posted.parent || posted.parent.doubted() {
			return
		}
	}
	began := max(since, w.storm.clusterTroubledUntil, w.settlement.reorganizedAt, w.restoration.readAt)
	if w.clockHasRun(need, cascadeWithin+2*w.settlement.blockTime, began) != never {
		w.violate("cascade", "two posted blocks wait for each other", "%v and %v, left at %.4f", a, b, since.Seconds())
		return
	}
	sched.At(tick, func() { w.demandEndOfTie(left, a, b, since) })
}
