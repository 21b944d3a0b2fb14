package main

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// These faults of derived chains take several steps, which chance seldom puts in order.

// leaveSafeSource has a derived chain leave a block on which another chain's cross-safe one rests. Either nobody hears
// the chain meanwhile, or it comes back a little later.
func (w *world) leaveSafeSource() bool {
	source, consumer := w.safeLink()
	if source == nil {
		return false
	}
	c, tip := source.chain, source.chain.head
	if !w.dropSentAnd(source, func(*block) {}) {
		return false
	}
	d := w.duration(6 * time.Second)
	c.withholdsUntil = max(c.withholdsUntil, now()+d)
	if w.oneIn(2) {
		w.cut(c, w.machines, d)
	} else {
		w.during(d-ms, func() bool { return w.returnTo(tip) })
	}
	w.repeat(d+time.Second, healthyWithin/4, func() { w.askAll(consumer) })
	return true
}

// safeLink returns the newest cross-safe consumer of a block that a derived chain may leave, with that block, or nils.
func (w *world) safeLink() (source, consumer *block) {
	for _, b := range slices.Backward(w.blocks) {
		if b.level != api.CrossSafe || b.doubted() {
			continue
		}
		for _, source := range b.sources() {
			if source.chain.derived && source.chain != b.chain && source.twins == nil && w.mayLeave(source) {
				return source, b
			}
		}
	}
	return nil, nil
}

// postConsumerOfTwin has a derived chain post a block that fell with a log which has since reappeared. Nobody hears
// the source by then, and the log may have gone again.
func (w *world) postConsumerOfTwin() bool {
	const step = 3 * healthyWithin
	c, from := w.anyDerived(), w.steadyChain()
	if from == nil || from == c || !from.followed || now()+c.blockTime+6*step > w.storm.lasts {
		return false
	}
	return w.atNextBlock(c, func(b *block) {
		source := from.head
		if !from.steady() || source.doubted() || source.backdated || source.Time > b.Time {
			return
		}
		w.consumeFrom(b, source, 0)
		from.withholdsUntil = max(from.withholdsUntil, now()+3*step)
		c.withholdsUntil, c.deafUntil = max(c.withholdsUntil, now()+2*step), max(c.deafUntil, now()+5*step)
		sched.At(step/3, func() { w.replaceAt(from, source.Number, true) })
		sched.At(3*step/2, func() {
			if w.cut(from, w.machines, 3*step); w.oneIn(2) {
				w.replaceAt(from, source.Number, false)
			}
			w.repeat(3*step, healthyWithin/2, func() { w.askAll(b) })
		})
	})
}

// replaceAt has a chain replace its block at a height, if that is unposted. The rival may have the same first log.
func (w *world) replaceAt(c *chain, number uint64, sameLog bool) {
	old := c.head.at(number)
	if !c.steady() || c.settled.holds(old) || old.forged || old.backdated {
		return
	}
	w.rewind(c, old.parent)
	rival := w.newBlock(c, old.parent)
	if c.rewound = false; sameLog {
		rival.emitAgain(old)
	}
	w.publish(rival)
}
