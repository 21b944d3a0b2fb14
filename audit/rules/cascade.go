package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// debt is the lowest block of a published branch that must be replaced.
type debt struct {
	Block *truth.Block
	since record.Time
	told  record.Time // when anyone first had a notice of it
	due   record.Time
}

// String places the debt for a reader of findings.
func (d debt) String() string { return d.Block.String() }

func debts(e *evidence) (all []debt) {
	seen := map[*truth.Block]bool{}
	for _, v := range e.Views {
		for _, chain := range record.Chains {
			if slices.Contains(v.Abandoned, chain) {
				continue // It is told when it returns.
			}
			var lowest *truth.Block
			for b := v.Published[chain]; !v.Level[record.LocalUnsafe].Covers(b); b = b.Below() {
				lowest = b
			}
			if lowest != nil && !seen[lowest] && !v.Doubts(lowest) {
				seen[lowest] = true
				all = append(all, e.debt(lowest, v))
			}
		}
	}
	return slices.DeleteFunc(all, func(d debt) bool { return d.since < e.From })
}

func (e *evidence) debt(b *truth.Block, since *truth.View) debt {
	chains, left := e.concerned(since, b)
	start := max(since.At, e.lateConsumerWaits(b))
	if left {
		start = max(start, e.unmarkedLowHeadWaits(since.At, chains))
	}
	due := e.deadline(start, chains)
	if left {
		due = e.afterReading(e.afterLowHead(since.At, due))
	}
	return debt{b, since.At, e.toldOf(b, since.At), due}
}

func (e *evidence) toldOf(b *truth.Block, since record.Time) record.Time {
	told := record.Never
	for ; b != nil; b = b.Below() {
		for _, n := range e.named[b] {
			// An earlier notice counts only if it named a block that is invalid, which is for ever.
			if (n.Received >= since || b.Doomed <= since) && !n.of(b.Chain).RebuildOn.Null() {
				told = min(told, n.Received)
			}
		}
	}
	return told
}

var cascade = []rule{
	each("cascade: a chain is told within 10 s to replace each block that must go", debts, func(e *evidence, d *debt) finding {
		deadline := d.due
		if d.told <= deadline {
			return fine
		}
		dropped := e.ever(d.since, deadline, func(v *truth.View) bool { return !v.Published.Covers(d.Block) })
		if deadline > e.End || dropped && d.told == record.Never && d.Block.RolledBack <= deadline {
			return irrelevant // The chain rolled it back by itself first.
		}
		if d.Block.Doomed < d.since && d.told == record.Never && e.shownOwed(d.Block, deadline) {
			return fine // The chain came back to a block that had become invalid meanwhile.
		}
		return demand(false, "had to go from %.3f s, but no notice said so by %.3f s", d.since.Seconds(), deadline.Seconds())
	}, func(_ *evidence, d *debt) { d.told = d.due + 1 }),

	each("cascade: a block that a notice replaced is reported invalid or rolled back", reports, func(e *evidence, r *record.BlockReport) finding {
		b := e.Blocks[r.Asked]
		if !e.undone(b, r.Call) {
			return irrelevant
		}
		if b.Doomed <= r.Sent && b.RolledBack == record.Never && e.lastReplacedBy(b, r.Sent) {
			// Once its height is final, a fallen block may be forgotten.
			forgotten := r.Status == "unknown" && e.During(r.Received, r.Received)[0].Level[record.Finalized][b.Chain].Number >= b.Number
			return demand(r.Status == "invalid" || forgotten, "%v is %s", b, r.Status)
		}
		return demand(r.Status != "live", "%v is %s", b, r.Status)
	}, func(_ *evidence, r *record.BlockReport) { r.Status = "live" }),

	each("cascade: no check that rests on a rollback is valid after 10 s", checks, func(e *evidence, c *record.Check) finding {
		if !e.anyMessage(c, func(b *truth.Block) bool {
			stands := func(v *truth.View) bool { return v.Level[record.LocalUnsafe].Covers(b) && !v.RestsOnDoubt(b) }
			return !b.Tainted && b.Published < c.Sent-cascadeBound && !e.ever(c.Sent-cascadeBound, c.Received, stands)
		}) {
			return irrelevant
		}
		return notValid(c)
	}, approve),
}

// lastReplacedBy tells whether b is within the range of blocks that a notice named before a time.
func (e *evidence) lastReplacedBy(b *truth.Block, before record.Time) bool {
	return slices.ContainsFunc(e.notices, func(n notice) bool {
		return n.Received < before && slices.ContainsFunc(n.Chains, func(f record.Fall) bool {
			last := e.block(f.LastReplaced)
			return last != nil && last.Covers(b) && b.Covers(e.block(f.FirstReplaced))
		})
	})
}

// shownOwed tells whether a status showed, by a time, that the chain owed a rebuild of a block that had been invalid before.
func (e *evidence) shownOwed(b *truth.Block, by record.Time) bool {
	return slices.ContainsFunc(e.Statuses, func(s record.Status) bool {
		return s.Received <= by && slices.ContainsFunc(s.Chains, func(c record.ChainStatus) bool {
			return b.Covers(e.block(c.Rebuild.FirstReplaced))
		})
	})
}

var containment = []rule{
	each("containment: a notice replaces only blocks that must go, and rewinds no further", notices, func(e *evidence, n *notice) finding {
		for _, fall := range n.Chains {
			if f := e.exactRebuild(record.Rebuild{FirstReplaced: fall.FirstReplaced, RebuildOn: fall.RebuildOn}, n.Number, n.Received); f.wrong != "" {
				return f
			}
		}
		return fine
	}, func(e *evidence, n *notice) {
		n.Chains = slices.Clone(n.Chains)
		for i, fall := range n.Chains {
			if on := e.block(fall.RebuildOn); on != nil && on.Number > 0 {
				n.Chains[i].FirstReplaced, n.Chains[i].RebuildOn = on.Ref(), on.Below().Ref()
			}
		}
	}),

	each("containment: all of a notice is true of one moment, at most 10 s before", notices, oneMoment,
		func(e *evidence, n *notice) { n.Fault.Block = e.Now().Published[n.Fault.ChainID].Ref() }),

	each("containment: a rebuild that a status shows as owed is as exact", statuses, func(e *evidence, s *record.Status) (f finding) {
		for _, chain := range s.Chains {
			if !chain.Rebuild.RebuildOn.Null() && f.wrong == "" {
				f = e.exactRebuild(chain.Rebuild, s.Notice, s.Received)
			}
		}
		return f
	}, func(e *evidence, s *record.Status) {
		s.Chains = slices.Clone(s.Chains)
		for i, chain := range s.Chains {
			s.Chains[i].Rebuild.RebuildOn = e.Views[0].Canonical[chain.ChainID].Ref()
		}
	}),

	each("containment: no sound block is reported invalid, nor a lasting one rolled back", reports, func(e *evidence, r *record.BlockReport) finding {
		b := e.Blocks[r.Asked]
		if b.Doomed <= r.Received {
			return irrelevant
		}
		gone := r.Status == "rolled-back" && !e.fallen(b, b.Published, r.Received)
		return demand(r.Status != "invalid" && !gone, "%v is %s", b, r.Status)
	}, func(_ *evidence, r *record.BlockReport) { r.Status = "invalid" }),
}

func (e *evidence) exactRebuild(r record.Rebuild, notices hexutil.Uint64, by record.Time) finding {
	if r.FirstReplaced.Null() && r.RebuildOn.Null() {
		return irrelevant
	}
	first, on := e.block(r.FirstReplaced), e.block(r.RebuildOn)
	if first == nil || !e.fallen(first, first.Published, by) {
		return demand(false, "%v is to be replaced, but stood", first)
	}
	right := r.RebuildOn.Null() == (on == nil) && e.ever(first.Published, by, func(v *truth.View) bool { return e.mayRebuildOn(v, first, on, notices) })
	return demand(right, "%v is to be replaced from %v", first, on)
}
