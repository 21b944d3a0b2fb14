package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// A batch that differs from the published blocks is a rollback of them, at once. If its first differing block is
// invalid, Belay may find that first and skip it, or not. The judge then skips it, unless a notice says otherwise.

// displaces reports whether settling b would take the place of a canonical block that is not invalid.
func (b *block) displaces() bool {
	c, i := b.chain, int(b.number-b.chain.base)
	return i < len(c.canonical) && c.canonical[i-1] == b.parent && c.canonical[i] != b && !c.canonical[i].invalid
}

// refute condemns a posted block if it can already be shown to be invalid, and reports whether it did.
func (r *replay) refute(b *block) bool {
	lacks := func(n need) bool {
		if n.chain == b.chain {
			return n.number <= b.number && !slices.ContainsFunc(slices.Collect(n.blocks(n.all)), func(own *block) bool { return own.under(b) })
		}
		return n.source() == nil && (n.lost() != nil || n.passedBy(n.chain.tip())) && !r.mayYetBeMet(n)
	}
	if !b.wrong && !b.consumesItself() && !slices.ContainsFunc(b.needs, lacks) {
		return false
	}
	b.appeared = min(b.appeared, r.now)
	r.condemn(&fall{block: b, witnesses: b.sourceChains(), unpublished: b.published == never}, api.CauseInvalidMessage)
	return true
}

func (b *block) consumesItself() bool {
	for _, m := range b.ring {
		if m.Chain == b.chain.index && m.Number == b.number && m.LogIndex >= m.At {
			return true
		}
	}
	return false
}

func (b *block) sourceChains() (chains []*chain) {
	for _, n := range b.needs {
		if !slices.Contains(chains, n.chain) {
			chains = append(chains, n.chain)
		}
	}
	return chains
}

// batchedRivals returns the blocks, in any batch, at which that batch first differs from b's branch.
func (t *trial) batchedRivals(b *block) (rivals []*block) {
	for number := b.chain.anchor.number + 1; number <= b.number; number++ {
		for _, rival := range b.chain.rivals(number) {
			if rival.batched != never && !rival.under(b) && rival.parent.under(b) {
				rivals = append(rivals, rival)
			}
		}
	}
	return rivals
}

// displacers returns the rivals for whose sake a notice may roll b back. "It displaces
// nothing if an earlier notice called its first differing block, or an ancestor, invalid."
func (t *trial) displacers(n *notice, b *block) []*block {
	return slices.DeleteFunc(t.batchedRivals(b), func(rival *block) bool {
		found := rival.calledInvalid()
		return found != nil && found.Number < n.Number
	})
}

// calledInvalid returns the first notice that replaced b, other than as rolled back, or nil.
func (b *block) calledInvalid() *notice {
	if i := slices.IndexFunc(b.named, func(n *notice) bool { return !n.rolledBack(b) }); i >= 0 {
		return b.named[i]
	}
	return nil
}

// foundInvalidAfter reports whether b is invalid, and a notice above that number replaced it or an invalid ancestor.
func (b *block) foundInvalidAfter(number uint64) bool {
	for ; b.invalid; b = b.parent {
		if slices.ContainsFunc(b.named, func(n *notice) bool { return uint64(n.Number) > number }) {
			return true
		}
	}
	return false
}

// skippedRival reports whether a notice may roll b back for a batch that the judge has skipped as invalid.
func (r *replay) skippedRival(n *notice, b *block) bool {
	return slices.ContainsFunc(r.displacers(n, b), func(rival *block) bool {
		return rival.invalid && max(rival.batched, rival.parent.posted) <= r.now+r.run.ClockError &&
			r.recentEnough(n, r.settler, max(rival.lastArrival, b.appeared))
	})
}

// dateConflict notes until when the promises let a conflict's clock wait, beyond the lag of settlement's nodes.
func (t *trial) dateConflict(c *cascade) {
	first, at := c.falls[0].block, c.falls[0].at
	settled := c.chain.settledHeads.before(at + 1).value
	if first.fits(settled) {
		return // No batch differs: the blocks were known only from one, and settlement has dropped it.
	}
	c.rivalBlock = branch(fork(first, settled), settled)[0]
	// "Where batches wait behind invalid ones, each one's clock starts at the notice for the one before."
	c.queuedUntil = t.waitsBehind(c.rivalBlock)
	// The promises give no wait for a chain that never took the posted block.
	if c.rivalBlock.published <= at {
		c.waitsUntil = t.settler.nextBlockSeen(max(at, first.seen()))
	}
}

// returnsInTime reports whether a block that a batch displaces is canonical again, as settlement drops that batch, before its notice is due.
func (r *replay) returnsInTime(b *block) bool {
	settled := b.chain.settled
	if b.fits(settled) {
		return false
	}
	rival := branch(fork(b, settled), settled)[0]
	dropped := r.settler.moves.first(window{r.now, never}, func(head *block) bool {
		return !slices.ContainsFunc(rival.pages, func(page *block) bool { return page.under(head) })
	})
	lasted := r.maybe.lasting(window{b.fallBy(never).at, dropped}, func(e *epoch) bool { return e.reaches(r.settler) })
	return dropped != never && b.lastPresent >= dropped && lasted <= cascadeBound
}

// displacedSupport returns the fall of a block that b depends on, at any distance, and that a batch displaced all through w, or nil.
// If that block returns, b has no fall of its own.
func (t *trial) displacedSupport(b *block, w window) *fall {
	for _, f := range t.longDisplaced {
		_, highest := b.levelRange(w)
		if f.at < w.from && w.to < f.over && highest == api.LocalUnsafe && b.supported < f.at && b.reach[f.block.chain.index] >= f.block.number {
			return f
		}
	}
	return nil
}

// waitsBehind returns when a notice last removed an invalid block that was posted ahead of b, in its place or an ancestor's.
func (t *trial) waitsBehind(b *block) (until moment) {
	for _, ahead := range t.batchedRivals(b) {
		if found := ahead.calledInvalid(); found != nil && ahead.batched <= b.batched {
			until = max(until, found.issued)
		}
	}
	return until
}

// hiddenFrom reports whether a consumer drew on a block that was only posted, and that Belay could not yet go by: "A block
// that consumes from a batch while it waits, or while frozen nodes hide it, may be found invalid."
func (t *trial) hiddenFrom(source, consumer *block) bool {
	if source.published <= max(consumer.appeared, source.batched) {
		return false
	}
	return t.waitsBehind(source) > consumer.appeared || t.settler.headAt(source.batched).concurred > consumer.appeared+healthyLag
}
