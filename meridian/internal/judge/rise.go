package judge

import (
	"iter"
	"slices"

	"github.com/meridian-network/belay/api"
)

// setLevel is the only way in which a block's level changes.
func (b *block) setLevel(level api.Level) {
	c := b.chain
	c.atLevel[b.level]--
	c.atLevel[level]++
	b.level, c.recorded = level, outline{}
}

// at yields the canonical blocks that now have exactly that level, parents first.
func (r *replay) at(level api.Level) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		for _, c := range r.chains {
			if c.atLevel[level] == 0 {
				continue
			}
			for _, b := range c.unfinalized() {
				if b.level == level && !yield(b) {
					return
				}
			}
		}
	}
}

// raise lifts every block that could have the level, then lets down those that
// lack support until none does. So a ring of blocks rises together.
func (r *replay) raise(level api.Level) {
	var lifted []*block
	for b := range r.at(level - 1) {
		if level == api.CrossUnsafe ||
			level == api.CrossSafe && b.number <= b.chain.settled.number ||
			level == api.Finalized && b.number <= b.chain.settledFinally.number && !r.willFall(b) {
			b.setLevel(level)
			lifted = append(lifted, b)
		}
	}
	for moved := true; moved; {
		moved = false
		for _, b := range lifted {
			if b.level == level && !b.isSupportedAt(level) {
				b.setLevel(level - 1)
				moved = true
			}
		}
	}
}

// willFall reports whether a block may go either way, and a notice yet to come has it fall.
func (r *replay) willFall(b *block) bool {
	if b.chain.Derived && b.lastPresent != never {
		return true // Its chain will leave it, which only an order to rebuild can bring about.
	}
	return slices.ContainsFunc(b.named, func(n *notice) bool {
		switch {
		case n.issued < r.now:
			return false
		case n.rolledBack(b):
			return !n.followed && (r.mayBeUnposted(b, n.issued) || r.invalidatesByWord(n, b))
		}
		return len(b.excuses) > 0 || r.voided(n) == b
	})
}

func (b *block) isSupportedAt(level api.Level) bool {
	needs := b.needs
	if level == api.CrossUnsafe {
		needs = b.open
	}
	return b.parent.level >= level && !slices.ContainsFunc(needs, func(n need) bool {
		source := n.source()
		return source == nil || source.level < level
	})
}

// findCycles condemns the blocks whose logs cannot be put in any order.
func (r *replay) findCycles() {
	// done counts, for each block, the same-timestamp messages that have found their place.
	done := map[*block]int{}
	var ring []*block
	for b := range r.at(api.LocalUnsafe) {
		if len(b.ring) > 0 {
			done[b], ring = 0, append(ring, b)
		}
	}
	for moved := true; moved; {
		moved = false
		for _, b := range ring {
			for done[b] < len(b.ring) && r.blocker(b, done) == nil {
				done[b]++
				moved = true
			}
		}
	}
	ring = slices.DeleteFunc(ring, func(b *block) bool { return done[b] == len(b.ring) })
	if len(ring) == 0 {
		return
	}
	// Following the blockers long enough ends on a cycle. The rest fall with it.
	b, first := ring[0], &fall{}
	for range ring {
		b = r.blocker(b, done)
		first.witnesses = append(first.witnesses, b.chain)
	}
	for _, stuck := range ring {
		stuck.circular = true
	}
	first.block = b
	r.condemn(first, api.CauseCycle)
}

// blocker returns the block with a log that b's next message waits for, and that has no place yet: the
// log consumed, or one before it on its chain with the same timestamp. A source that is missing is not a cycle.
func (r *replay) blocker(b *block, done map[*block]int) *block {
	m := b.ring[done[b]]
	p, set := r.chains[m.Chain].holders(m.Message)
	source := need{p, set, set}.source()
	for s := source; s != nil && s.timestamp == b.timestamp; s = s.parent {
		if next, ok := done[s]; ok && next < len(s.ring) && (s != source || s.ring[next].At <= m.LogIndex) {
			return s
		}
	}
	return nil
}
