package main

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

func (m *machine) judgeNotices(after uint64, notices []api.Notice) {
	for k, notice := range notices {
		encoded, _ := json.Marshal(notice) // Every notice has an encoding.
		switch number, known := uint64(notice.Number), m.judge.latest(); {
		case number != after+uint64(k)+1 || number > known+1:
			m.violate("order", "a gap in the notices", "%s serves notice %d after %d", m.name, number, after+uint64(k))
		case number > known:
			m.judge.notices = append(m.judge.notices, string(encoded))
			m.judgeNewNotice(notice)
		case m.judge.notices[number-m.judge.base-1] != string(encoded):
			m.violate("order", "two notices have one number", "%s serves %s, where another served %s", m.name, encoded, m.judge.notices[number-m.judge.base-1])
		}
	}
}

// claim is what a notice says.
type claim struct {
	cause api.Cause
	fault *block
	falls []fall
	// from is when the last block that it names was published or posted.
	from time.Duration
}

// fall is what a notice says of one chain that loses blocks.
type fall struct {
	first, last *block
	// on is nil for a chain that need not rebuild.
	on *block
	// invalid is unset if the blocks may be only rolled back.
	invalid bool
}

func (w *world) claimOf(notice api.Notice) claim {
	k := claim{cause: notice.Cause, fault: w.named(notice.Fault.Block)}
	k.from = k.fault.born
	for _, touched := range notice.Chains {
		if touched.FirstReplaced == nil {
			continue
		}
		f := fall{first: w.named(*touched.FirstReplaced), last: w.named(*touched.LastReplaced), invalid: touched.Via != nil}
		if k.from = max(k.from, f.last.born); touched.RebuildOn != nil {
			f.on = w.named(*touched.RebuildOn)
			k.from = max(k.from, f.on.born)
		}
		switch k.cause {
		case api.CauseInvalidMessage, api.CauseCycle, api.CauseVoided:
			f.invalid = f.invalid || f.first == k.fault
		case api.CauseAbandoned:
			f.invalid = f.invalid || f.first.chain != k.fault.chain
		}
		w.note("  %v to %v are replaced; rebuild on %v; via %v", f.first, f.last, f.on, touched.Via)
		k.falls = append(k.falls, f)
	}
	return k
}

func (w *world) judgeNewNotice(notice api.Notice) {
	w.count("notice: " + string(notice.Cause))
	w.note("notice %d: %s of %v", notice.Number, notice.Cause, w.byName[notice.Fault.Block])
	w.aftershock()
	k := w.claimOf(notice)
	switch k.cause {
	case api.CauseAbandoned:
		w.judgeAbandon(k.fault.chain)
	case api.CauseVoided:
		w.judgeVoid(k.fault)
	}
	earliest := w.earliestMoment()
	s, found := w.momentOf(k, earliest)
	if !found {
		w.violate("containment", "a notice of "+string(k.cause)+" is true of no moment", "notice %d, of %v, from %.4f on", notice.Number, k.fault, max(k.from, earliest).Seconds())
		return
	}
	for _, f := range k.falls {
		if f.on != nil && f.on != f.first.parent && !f.on.everPosted || !f.last.holds(f.first) {
			w.violate("containment", "a notice has a chain rebuild on the wrong block", "notice %d replaces %v to %v by a block on %v", notice.Number, f.first, f.last, f.on)
			return
		}
		f.first.invalid = f.first.invalid || f.invalid || !s.off[f.first.index]
		for _, b := range f.last.above(f.first.parent) {
			b.undo(uint64(notice.Number), earliest-w.settlement.trail(earliest))
			b.invalid = b.invalid || f.first.invalid
		}
		if w.askAll(f.first); f.on != nil {
			w.tell(f.first)
		}
	}
	w.reconsider()
}

func (b *block) undo(notice uint64, from time.Duration) {
	b.undoneBy, b.undoneFrom, b.undoneUntil, b.matched, b.chain.everUndone = notice, from, never, false, true
	for _, u := range b.consumed {
		u.bound = nil
	}
}

// momentOf looks for a moment of which all of a notice is true, after every block that it names was published or posted.
func (w *world) momentOf(k claim, earliest time.Duration) (standing, bool) {
	from, mayBeMisled := k.from, w.mayBeMisled(earliest)
	// A notice that first reports a rollback may trail the truth of its source, and so meet newer blocks on the chains that it reaches.
	if news := !k.fault.undone() && k.cause != api.CauseInvalidMessage && k.cause != api.CauseCycle; news {
		from = max(k.fault.born, from-max(k.fault.chain.trail(earliest), w.settlement.trail(earliest)))
	}
	from = max(from, earliest-max(k.fault.chain.trail(earliest), w.settlement.trail(earliest)))
	for i := len(w.moments) - 1; i >= 0; i-- {
		m := w.moments[i]
		m.at = max(m.at, from)
		for _, variant := range w.variantsOf(m, i, k) {
			for _, misled := range slices.Compact([]bool{false, mayBeMisled}) {
				for _, s := range w.readings(variant, reading{may: true, misled: misled}, nil) {
					if k.holdsIn(s, variant) {
						return s, true
					}
				}
			}
		}
		if m.at == from {
			break
		}
	}
	return standing{}, false
}

// mayBeMisled reports whether Belay may have been unable to read a block that contradicts its place in a batch.
func (w *world) mayBeMisled(since time.Duration) bool {
	return slices.ContainsFunc(w.blocks, func(b *block) bool {
		if !b.misplaced {
			return false
		}
		unreached := func(m *machine) bool { return m.unreachedUntil[b.chain] > max(since, b.born) }
		return w.byHash[b.Hash].doubtedUntil > b.born || slices.ContainsFunc(w.machines, unreached)
	})
}

// variantsOf returns the ways in which Belay may have seen the i-th moment. A chain's own rollback may be of blocks
// whose batch it could not yet see on settlement, or may rest on what counts as proof, whatever the truth.
func (w *world) variantsOf(m moment, i int, k claim) []moment {
	variants := []moment{m}
	if k.cause != api.CauseRollback && k.cause != api.CauseAbandoned || k.fault.chain == w.settlement {
		return variants
	}
	if k.fault.disownedAt >= m.at && k.fault.parent != nil {
		m.heads = slices.Clone(m.heads)
		m.heads[k.fault.chain.index] = k.fault.parent
		variants = append(variants, m)
	}
	seen := w.settlementSeenUpTo(m.at)
	for ; i > 0 && w.moments[i].at > seen; i-- {
		if older := w.moments[i-1].settlement; older != m.settlement {
			m.settlement = older
			variants = append(variants, m)
		}
	}
	return variants
}

func (k claim) holdsIn(s standing, m moment) bool {
	if k.cause == api.CauseSettlementReorg && (k.fault.madeUp || m.settlement.holds(k.fault)) {
		return false
	}
	return !slices.ContainsFunc(k.falls, func(f fall) bool {
		return f.first.madeUp || !s.unsound[f.first.index] && (f.invalid || !s.off[f.first.index])
	})
}

// noteReturns ends the undoing of blocks that were only rolled back, once they are posted, or enough nodes show a new block on top of them.
func (w *world) noteReturns() {
	returned := false
	for _, c := range w.chains {
		tips := []*block{c.settled}
		if shown := c.agreedHead(); shown != nil {
			for b := shown; b != nil && b.level < api.Finalized; b = b.parent {
				b.shownUntil = now()
			}
			if !shown.undone() && c.abandonedUntil != never {
				tips = append(tips, shown)
			}
		}
		for _, b := range tips {
			for ; b != nil && b.level < api.Finalized; b = b.parent {
				if b.undone() && !b.invalid && !b.fallen() {
					w.note("%v has returned", b)
					w.count("path: a block that a notice rolled back returns")
					b.undoneUntil, b.told, returned = now(), false, true
				}
			}
		}
	}
	if returned {
		w.reconsider()
	}
}

// mayHaveReturned reports whether Belay may have seen a block return, though that did not last.
func (w *world) mayHaveReturned(b *block) bool {
	var newOnTop func(*block) bool
	newOnTop = func(child *block) bool {
		return child.shownUntil >= b.undoneFrom && child.undoneBy != b.undoneBy || slices.ContainsFunc(child.children, newOnTop)
	}
	if !b.undone() || slices.ContainsFunc(b.children, newOnTop) {
		return true
	}
	for i := len(w.moments) - 1; i >= 0 && b.everPosted; i-- {
		if w.settledBy(w.moments[i].settlement, reading{})[b.chain.index].holds(b) {
			return true
		} else if w.moments[i].at < b.undoneFrom {
			break
		}
	}
	return false
}
