package main

import (
	"context"
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// steadyChain returns a chain that is making blocks on its settled branch, or nil.
func (w *world) steadyChain() *chain {
	if c := pick(w, w.chains...); now() >= max(c.pausedUntil, c.noRollbackUntil) && c.head.holds(c.settled) {
		return c
	}
	return nil
}

// unposted returns the blocks at a chain's top that were never posted.
func (c *chain) unposted() []*block {
	base := c.head
	for base.Number > 0 && !base.everPosted {
		base = base.parent
	}
	return c.head.above(base)
}

func (w *world) silentRollback() bool { return w.rollBack(false) }

func (w *world) announcedRollback() bool { return w.rollBack(true) }

func (w *world) rollBack(announce bool) bool {
	c := w.steadyChain()
	if c == nil || len(c.unposted()) == 0 {
		return false
	}
	first, last := pick(w, c.unposted()...), c.head
	w.note("%s rolls back by itself; it announces that: %t", c.name, announce)
	if w.rewind(c, first.parent); announce {
		w.anyMachine().client(func(m *machine) {
			_ = m.validator.AnnounceRewind(context.Background(), c.id, first.Block(), last.Block())
		})
	}
	return true
}

// atNextBlock makes a chain's next block when it is due, for a fault to fill and publish.
func (w *world) atNextBlock(c *chain, fill func(b *block)) {
	sched.At(c.blockTime-now()%c.blockTime, func() {
		if now() >= c.pausedUntil && c.head.Number+1 == uint64(now()/c.blockTime) {
			fill(w.newBlock(c, c.head))
		}
	})
}

func (w *world) forgery() bool {
	w.atNextBlock(pick(w, w.chains...), func(b *block) {
		w.forge(b, w.sourceFor(b))
		w.publish(b)
	})
	return true
}

func (w *world) circle() bool { return w.consumeEachOther(true) }

func (w *world) ring() bool { return w.consumeEachOther(false) }

// consumeEachOther gives two chains blocks of one timestamp that consume from each other. The
// support is circular if each consumes the very log by which the other consumes.
func (w *world) consumeEachOther(circular bool) bool {
	one, other := w.chains[0], w.chains[1]
	if one.blockTime < other.blockTime {
		one, other = other, one
	}
	sched.At(one.blockTime-now()%one.blockTime, func() {
		for _, c := range []*chain{one, other} {
			if now() < c.pausedUntil || c.head.Number+1 != uint64(now()/c.blockTime) {
				return
			}
		}
		a, b := w.newBlock(one, one.head), w.newBlock(other, other.head)
		w.consumeFrom(a, b, 0)
		if w.consumeFrom(b, a, 0); circular {
			w.note("%v and %v have circular support", a, b)
			a.logs.Consumed[0].Claim, b.logs.Consumed[0].Claim, a.forged, b.forged = b.claim(1), a.claim(1), true, true
			a.fall(false)
		}
		w.publish(a)
		w.publish(b)
	})
	return true
}

func (w *world) ignoreNotices() bool {
	c := pick(w, w.chains...)
	c.deafUntil = max(c.deafUntil, now()+w.lasting(15*time.Second, func() {}))
	w.note("%s ignores notices until %v", c.name, c.deafUntil)
	return true
}

func (w *world) soundRival() bool { return w.postRival(true) }

func (w *world) invalidRival() bool { return w.postRival(false) }

// postRival has a chain's next batch hold other blocks than it has published. It moves to them a while later, if they are sound.
func (w *world) postRival(sound bool) bool {
	c := pick(w, w.chains...)
	c.nextBatch = func() []*block {
		if now() < max(c.pausedUntil, c.noRollbackUntil) || len(c.unposted()) == 0 || c.unposted()[0].parent != c.settled {
			return nil
		}
		displaced, rival := c.unposted()[0], w.newBlock(c, c.settled)
		if !sound {
			w.note("%s posts the forged %v in place of %v", c.name, rival, displaced)
			w.forge(rival, w.sourceFor(rival))
			return []*block{rival}
		}
		w.note("%s posts the sound %v in place of %v", c.name, rival, displaced)
		displaced.fall(true)
		c.astrayUntil = now() + w.between(0, pick(w, 100*ms, 6*time.Second))
		w.settlement.noRollbackUntil = now() + (finalityBlocks+1)*settlementBlockTime
		return []*block{rival}
	}
	return true
}

func (w *world) reorganize() bool {
	s := w.settlement
	to := s.head.below(pick(w, 1, 1, 2, 3))
	if now() < max(s.pausedUntil, s.noRollbackUntil) || to.Number < s.finalized || to == s.head {
		return false
	}
	w.note("settlement reorganizes from %v to %v", s.head, to)
	s.head.at(to.Number + 1).fall(true)
	w.reorganized = now()
	// The new blocks have no batches, so what was posted in the old ones is not at once posted again.
	for b := to; b.Number < s.head.Number; {
		if b = w.newBlock(s, b); b.Number == s.head.Number {
			w.publish(b)
		}
	}
	w.settle()
	return true
}

// reorganizeAndFollow has a chain drop the blocks that settlement has dropped, a moment later. Settlement's
// nodes are healthy then, for a notice may trail the truth by as much as they do.
func (w *world) reorganizeAndFollow() bool {
	s, c := w.settlement, w.steadyChain()
	if c == nil || now() < s.faultyUntil+cooldown {
		return false
	}
	if was := c.settled; !w.reorganize() || c.settled == was {
		return false
	}
	s.faultyUntil, c.nextBatch, c.pausedUntil = now(), nil, now()+10*ms
	sched.At(10*ms, func() {
		if now() >= c.pausedUntil && c.head != c.settled && c.head.holds(c.settled) {
			w.rewind(c, c.settled)
		}
	})
	return true
}
