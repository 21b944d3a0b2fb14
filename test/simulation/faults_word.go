package main

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// firstWordSeed is the first seed in which chains say that blocks are unsent.
const firstWordSeed = 8_000_000

// wordFaults aim at the notices that do not wait for settlement.
var wordFaults = []fault{
	{"word: rollback of unposted blocks", (*world).rollBackAndSaySo},
	{"word: false", (*world).giveFalseWord},
	{"word: rollback of sent blocks", (*world).rewindUnderBatch},
	{"word: brief rival", (*world).showRivalBriefly},
	{"word: consumer sealed as its source falls", (*world).sealAsSourceFalls},
	{"word: consumer flaps", (*world).flapAsSourceFalls},
}

// drawWords has some sequencers say unsent.
func (w *world) drawWords() {
	if w.seed < firstWordSeed {
		return
	}
	for _, c := range w.chains {
		c.saysUnsent = w.oneIn(2)
		c.declares = c.declares || c.saysUnsent
		w.note("%s says unsent: %t", c.name, c.saysUnsent)
	}
	if mix := few(w, wanted(wordFaults), pick(w, 2, 4, len(wordFaults))); len(mix) > 0 {
		w.every(pick(w, time.Second, 3*time.Second), func() { w.begin(pick(w, mix...)) })
	}
}

// dropUnposted has a steady chain drop some blocks.
func (w *world) dropUnposted(c *chain) (last *block) {
	last = c.head
	w.dropFrom(pick(w, c.head.above(c.settled)...))
	return last
}

// dropFrom also announces the blocks, if their chain is one that says unsent.
func (w *world) dropFrom(first *block) {
	c, last := first.chain, first.chain.head
	w.note("%s rolls back by itself", c.name)
	w.rewind(c, first.parent)
	if c.saysUnsent {
		w.announce(first, last)
	}
}

func (w *world) rollBackAndSaySo() bool {
	c := w.steadyChain()
	if c != nil {
		w.dropUnposted(c)
	}
	return c != nil
}

// giveFalseWord has a chain call blocks unsent whose batch is on its way, or has just landed.
func (w *world) giveFalseWord() bool {
	return w.underBatch(func(first *block) bool {
		return w.dropSentAnd(first, func(last *block) {
			w.count("path: a word is false")
			w.announceAs(first, last, true)
		})
	})
}

// showRivalBriefly has a chain go back to blocks that it has just replaced.
func (w *world) showRivalBriefly() bool {
	c := w.steadyChain()
	if c != nil {
		last := w.dropUnposted(c)
		w.returnAndPost(last, w.between(0, pick(w, 200*ms, 600*ms)))
	}
	return c != nil
}

// returnAndPost has a chain go back to a branch after a time, and send it to settlement at once.
func (w *world) returnAndPost(tip *block, after time.Duration) {
	c := tip.chain
	w.during(after, func() bool {
		return w.returnTo(tip) && w.postInstead(c, func() []*block { return c.batch(0) })
	})
}

// withFreshConsumer makes a chain's next block when it is due, with a message from another chain's unposted head.
func (w *world) withFreshConsumer(then func(consumer, source *block)) bool {
	pair := few(w, w.chains, 2)
	c, from := pair[0], pair[1]
	return c.followed && from.followed && w.during(c.untilNextBlock(), func() bool {
		due := now() >= c.pausedUntil && c.head.Number+1 == c.due() && c.head.holds(c.settled)
		if !due || c.head.backdated || !from.steady() || from.head.backdated || from.head.Time > c.timeOf(c.due()) {
			return false
		}
		consumer := w.newBlock(c, c.head)
		w.consumeFrom(consumer, from.head, 0)
		then(consumer, from.head)
		return true
	})
}

// sealAsSourceFalls has a chain seal a block, and publish it just before or after the notice of its source's rollback.
// That source may then build nothing.
func (w *world) sealAsSourceFalls() bool {
	return w.withFreshConsumer(func(consumer, source *block) {
		c, delay := consumer.chain, w.between(0, pick(w, 5*ms, 100*ms))
		if c.declares {
			consumer.nextNotice = w.judge.latest() + 1
		}
		c.withholdsUntil = max(c.withholdsUntil, now()+w.duration(6*time.Second))
		sched.At(delay, func() {
			if c.head == consumer.parent {
				w.count("path: a consumer is published as its source falls")
				w.publish(consumer)
				w.declare(consumer)
			}
		})
		w.pauseChain(c, delay+ms)
		w.rewind(source.chain, source.parent)
		w.announceAs(source, source, !source.sent)
		if w.oneIn(2) {
			w.pauseChain(source.chain, w.duration(6*time.Second))
		}
	})
}

// flapAsSourceFalls has a chain flap between two newest blocks, of which one or both lose their source meanwhile.
func (w *world) flapAsSourceFalls() bool {
	return w.withFreshConsumer(func(consumer, source *block) {
		c, d := consumer.chain, w.duration(pick(w, 3*time.Second, 30*time.Second))
		shown, hidden := w.newBlock(c, c.head), consumer
		if w.oneIn(2) {
			w.consumeFrom(shown, source, 0)
		}
		w.note("%s flaps between %v and %v for %v", c.name, shown, hidden, d)
		w.count("path: a consumer flaps")
		w.pauseChain(c, d)
		if w.oneIn(2) {
			shown, hidden = hidden, shown
		}
		c.rewound = false
		w.publish(shown)
		w.declare(shown)
		announces := c.saysUnsent && w.oneIn(2)
		w.repeat(d, pick(w, 50*ms, 300*ms, 1200*ms), func() {
			if c.head != shown || !hidden.holds(c.settled) {
				return
			}
			isNew := !hidden.everPublished
			shown, hidden = hidden, shown
			w.noteReturn(shown)
			w.publish(shown)
			if isNew {
				w.declare(shown)
			}
			if announces {
				w.announce(hidden, hidden)
			}
		})
		w.during(w.between(0, pick(w, 100*ms, 2*time.Second)), func() bool {
			from := source.chain
			if from.steady() && from.head.holds(source) && !from.settled.holds(source) {
				w.dropFrom(source)
				w.repeat(2*cascadeWithin, time.Second, func() { w.askWhetherLive(consumer) })
			}
			return true
		})
	})
}

// giveToBatcher is called before blocks can be posted.
func giveToBatcher(batch []*block) {
	for _, b := range batch {
		b.sent = true
	}
}
