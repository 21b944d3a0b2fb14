package main

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// postInstead has a chain's next batch be what a fault makes, if the storm is still on and the chain is running.
func (w *world) postInstead(c *chain, batch func() []*block) bool {
	c.nextBatch = func() []*block {
		if w.storm.over || now() < c.pausedUntil {
			return nil
		}
		return batch()
	}
	return true
}

// stayOffBranch keeps a chain on its own branch for a while, whatever is settled.
func (w *world) stayOffBranch(c *chain) {
	d := w.duration(pick(w, 100*ms, 6*time.Second, 20*time.Second))
	c.offBranchUntil = max(c.offBranchUntil, now()+d)
	sched.At(d, func() { w.build(c) })
}

// postRival has a chain's next batch end in another block than it has published, or is about to. It moves to that a while later, if it still counts.
func (w *world) postRival(c *chain, fill func(rival *block)) bool {
	return w.postInstead(c, func() []*block {
		places := c.placesForRival()
		if len(places) == 0 {
			return nil
		}
		rival := w.rivalOn(pick(w, places[0], pick(w, places...)))
		fill(rival)
		return rival.above(c.settled)
	})
}

// placesForRival returns the blocks on which a chain could post one that it has not published: its settled head, and each above that.
func (c *chain) placesForRival() []*block {
	if now() < c.pausedUntil || !c.head.holds(c.settled) || c.head.backdated {
		return nil
	}
	return append([]*block{c.settled}, c.head.above(c.settled)...)
}

func (w *world) rivalOn(parent *block) *block {
	c, rival := parent.chain, w.newBlock(parent.chain, parent)
	if w.note("%s posts %v, though its head is %v", c.name, rival, c.head); parent == c.head {
		w.count("path: a batch comes before the block that it conflicts with")
	}
	// A chain that is ahead of its time makes no block until that has passed, and that is part of the fault.
	w.storm.endsAt = max(w.storm.endsAt, time.Duration(rival.Number)*c.blockTime)
	w.beforeChange(c)
	w.stayOffBranch(c)
	return rival
}

func (w *world) soundRival() bool { return w.postRival(pick(w, w.chains...), func(*block) {}) }

func (w *world) invalidRival() bool {
	return w.postRival(pick(w, w.chains...), func(rival *block) { w.forge(rival, w.sourceFor(rival)) })
}

// unservedRival posts a block that no node serves until the chain moves to it. It may never do so.
func (w *world) unservedRival() bool {
	return w.postRival(pick(w, w.chains...), func(rival *block) { rival.unserved, rival.lost = true, w.oneIn(2) })
}

// twoRivals has two chains post rivals of one timestamp at once. Each forges a log of the other, or forges or consumes one of the block that the other displaces.
func (w *world) twoRivals() bool {
	one, other := w.chains[0], w.chains[1]
	return w.postInstead(one, func() []*block {
		var pairs [][2]*block
		for _, a := range one.placesForRival() {
			for _, b := range other.placesForRival() {
				if one.timeOf(a.Number+1) == other.timeOf(b.Number+1) {
					pairs = append(pairs, [2]*block{a, b})
				}
			}
		}
		if len(pairs) == 0 {
			return nil
		}
		parents := pick(w, pairs[0], pairs[len(pairs)-1])
		first, second := w.rivalOn(parents[0]), w.rivalOn(parents[1])
		draw := w.random.IntN(3)
		for _, pair := range [][2]*block{{first, second}, {second, first}} {
			switch rival, displaced := pair[0], pair[1].chain.head.at(pair[1].Number); {
			case draw == 0 || displaced == pair[1].parent:
				w.forge(rival, pair[1])
			case draw == 1:
				w.forge(rival, displaced)
			default:
				w.consumeFrom(rival, displaced, 0)
			}
		}
		other.nextBatch = func() []*block { return second.above(other.settled) }
		return first.above(one.settled)
	})
}

// postAgain posts a second block for a height that is settled. It waits behind the first, and counts only if that proves invalid.
func (w *world) postAgain() bool {
	c := pick(w, w.chains...)
	return w.postInstead(c, func() []*block {
		if c.settled == c.anchor {
			return nil
		}
		second := w.newBlock(c, c.settled.below(1+w.random.IntN(2)))
		w.note("%s posts %v behind %v", c.name, second, c.settled.at(second.Number))
		return []*block{second}
	})
}

// postMisplaced posts a batch that is off by one, or has old hashes at new heights.
func (w *world) postMisplaced() bool {
	c := pick(w, w.chains...)
	return w.postInstead(c, func() (batch []*block) {
		blocks := c.batch(0)
		if len(blocks) < 2 || w.oneIn(2) {
			blocks = c.settled.above(c.settled.below(pick(w, 2, 30)))
		}
		for k, parent := 1, c.settled; k < len(blocks); k++ {
			parent = w.misplace(parent, blocks[k])
			batch = append(batch, parent)
		}
		w.note("%s posts %d hashes at the wrong heights", c.name, len(batch))
		return batch
	})
}

// rewindUnderBatch has a chain drop blocks whose batch is on its way, or has just landed. It may announce that.
func (w *world) rewindUnderBatch() bool { return w.underBatch(w.dropSent) }

// underBatch has a chain send a batch, and calls drop with one of its blocks just before or after that lands.
func (w *world) underBatch(drop func(first *block) bool) bool {
	c, s := pick(w, w.chains...), w.settlement
	return w.during(max(0, s.untilNextBlock()-w.between(0, 200*ms)), func() bool {
		batch := c.batch(0)
		if !c.steady() || len(batch) == 0 {
			return false
		}
		giveToBatcher(batch)
		c.nextBatch = func() []*block { return batch }
		return w.during(w.between(0, 400*ms), func() bool { return drop(pick(w, batch...)) })
	})
}

// dropPosted has a chain drop the block that it posted last.
func (w *world) dropPosted() bool {
	c := pick(w, w.chains...)
	return c.settled != c.anchor && !c.settled.mayBeFinal && w.dropSent(c.settled)
}

func (w *world) dropSent(first *block) bool {
	return w.dropSentAnd(first, func(last *block) {
		if w.oneIn(2) {
			w.announce(first, last)
		}
	})
}

func (w *world) dropSentAnd(first *block, then func(last *block)) bool {
	c, last := first.chain, first.chain.head
	if now() < c.pausedUntil || !last.holds(first) || !w.mayLeave(first) {
		return false
	}
	w.note("%s drops %v, whose batch it has sent", c.name, first)
	w.stayOffBranch(c)
	w.rewind(c, first.parent)
	c.droppedSent = first
	then(last)
	return true
}

func (w *world) withholdBatches() bool {
	c, d := pick(w, w.chains...), w.duration(30*time.Second)
	c.withholdsUntil = max(c.withholdsUntil, now()+d)
	w.note("%s posts nothing for %v", c.name, d)
	return true
}

// reorganize replaces settlement's newest blocks. The new ones have no batches, or the last has the same ones again.
func (w *world) reorganize() bool {
	s := w.settlement
	return w.reorganizeTo(s.head.below(pick(w, 1, 1, 2, 3, 20)))
}

// dropLastBatch has settlement reorganize as deep as a chain's last batch, if finality allows.
func (w *world) dropLastBatch(c *chain) bool {
	s := w.settlement.head
	for s.parent != nil && !slices.ContainsFunc(s.batches, func(batch []*block) bool { return batch[0].chain == c }) {
		s = s.parent
	}
	return w.reorganizeTo(s.below(1))
}

func (w *world) reorganizeTo(to *block) bool {
	s := w.settlement
	to = s.head.at(max(s.finalized, to.Number))
	if now() < s.pausedUntil || to == s.head {
		return false
	}
	w.note("settlement reorganizes from %v to %v", s.head, to)
	w.beforeChange(s)
	s.reorganizedAt = now()
	b, again := to, w.oneIn(6)
	var batches [][]*block
	for _, old := range s.head.above(to) {
		b, batches = w.newBlock(s, b), append(batches, old.batches...)
	}
	if again {
		b.batches = batches
	}
	w.publish(b)
	return true
}

// reorganizeAndFollow has a chain drop the blocks that settlement has dropped, a moment later.
func (w *world) reorganizeAndFollow() bool {
	was := map[*chain]*block{}
	for _, c := range w.chains {
		was[c] = c.settled
	}
	if !w.reorganize() {
		return false
	}
	losers := slices.DeleteFunc(slices.Clone(w.chains), func(c *chain) bool { return c.settled == was[c] })
	if len(losers) == 0 {
		return false
	}
	c := pick(w, losers...)
	return w.during(10*ms, func() bool {
		if c.steady() {
			w.rewind(c, c.settled)
		}
		return true
	})
}
