package rules

import (
	"maps"
	"slices"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

func promote(_ *evidence, c *claim) { c.level = record.Finalized }

var support = []rule{
	each("support: cross-safe and finalized blocks truly are", claims, func(e *evidence, c *claim) finding {
		if c.level < record.CrossSafe {
			return irrelevant
		}
		return demand(e.reached(c.block, c.level, e.earliest(c.Call, record.Settlement), c.Received), "%s has %v %v", c.method, c.block, c.level)
	}, promote),

	each("support: cross-unsafe blocks rest on nothing forged, circular or unpublished", claims, func(e *evidence, c *claim) finding {
		if c.level != record.CrossUnsafe {
			return irrelevant
		}
		return demand(e.supported(c.block, c.Received), "%s has %v cross-unsafe", c.method, c.block)
	}, func(e *evidence, c *claim) {
		c.block = e.anyBlock(func(b *truth.Block) bool { return b.Circular })
	}),

	each("support: a block rests on a settlement block that holds its support", reports, func(e *evidence, r *record.BlockReport) finding {
		if r.Status != "live" || r.Level < record.CrossSafe {
			return irrelevant
		}
		on, from := e.block(r.Settlement), e.earliest(r.Call, record.Settlement)
		return demand(on != nil && e.ever(from, r.Received, func(v *truth.View) bool {
			return v.Published.Covers(on) && (r.Level < record.Finalized || v.Final.Covers(on))
		}) && e.Consistent(e.Settle(on, from)).Covers(e.Blocks[r.Asked]), "%v is %v on %v", e.Blocks[r.Asked], r.Level, on)
	}, func(e *evidence, r *record.BlockReport) { r.Settlement = e.Views[0].Final.Ref() }),
}

// supported allows for a rollback that nobody has seen yet, but not for what was never right.
func (e *evidence) supported(b *truth.Block, by record.Time) bool {
	if b == nil || b.Tainted || b.Published > by {
		return false
	}
	if e.reached(b, record.CrossUnsafe, b.Published, by) {
		return true
	}
	doubted := e.ever(b.Published, by, func(v *truth.View) bool { return v.RestsOnDoubt(b) })
	return (doubted || e.fallen(b, b.Published, by)) && e.mayHaveRisen(b, by)
}

// mayHaveRisen tells whether a block that was never truly cross-unsafe had all its support at "its former level".
// That is kept only "until the notice", so no log that it consumed may have been undone before it was published.
func (e *evidence) mayHaveRisen(b *truth.Block, by record.Time) bool {
	support := []*truth.Block{b}
	for i := 0; i < len(support); i++ {
		one := support[i]
		if e.reached(one, record.CrossUnsafe, one.Published, by) {
			continue
		}
		there := func(s *truth.Block) bool {
			return s.Published <= by && !e.undone(s, record.Call{Sent: one.Published, Received: by})
		}
		for _, log := range one.Logs {
			if log.Consumes != nil && !slices.ContainsFunc(e.Holding(*log.Consumes), there) {
				return false
			}
		}
		for _, next := range append(slices.Clip(one.Sources), one.Below()) {
			if !slices.Contains(support, next) {
				support = append(support, next)
			}
		}
	}
	return true
}

var order = []rule{
	each("order: finalized never moves backward", statuses, func(e *evidence, s *record.Status) finding {
		return e.againstEarlier(s, func(_ *record.Status, level record.Level, _ *truth.Block) bool { return level != record.Finalized })
	}, lower(record.Finalized)),

	each("order: a level falls only after a notice that names the block", statuses, func(e *evidence, s *record.Status) finding {
		return e.againstEarlier(s, func(earlier *record.Status, level record.Level, head *truth.Block) bool {
			return slices.ContainsFunc(e.notices, func(n notice) bool {
				return earlier.Notice < n.Number && n.Number <= s.Notice && e.explains(n, level, head)
			})
		})
	}, lower(record.CrossUnsafe)),

	each("order: whoever shows a notice's number can serve it", pages, func(e *evidence, p *record.Page) finding {
		for _, s := range e.before(p.Sent) {
			if s.Validator == p.Validator && uint64(s.Notice) > p.After && !p.Pushed {
				want := min(uint64(s.Notice)-p.After, maxPage) // Only a client without a key may get fewer.
				return demand(uint64(len(p.Notices)) >= want, "%d notices after %d, having shown %d", len(p.Notices), p.After, s.Notice)
			}
		}
		return irrelevant
	}, func(_ *evidence, p *record.Page) { p.Notices = p.Notices[1:] }),

	each("order: notices come in order without gaps, polled or pushed", pages, func(_ *evidence, p *record.Page) finding {
		for i, n := range p.Notices {
			if uint64(n.Number) != p.After+uint64(i)+1 {
				return demand(false, "notice %d in place %d after %d", n.Number, i, p.After)
			}
		}
		return fine
	}, func(_ *evidence, p *record.Page) { p.After++ }),

	each("order: a notice is the same everywhere, and after restarts", pages, func(e *evidence, p *record.Page) finding {
		for _, n := range p.Notices {
			if !slices.ContainsFunc(e.notices, func(first notice) bool { return same(first.Notice, n) }) {
				return demand(false, "notice %d differs from the one first received", n.Number)
			}
		}
		return finding{examined: len(p.Notices) > 0}
	}, func(_ *evidence, p *record.Page) {
		p.Notices = slices.Clone(p.Notices)
		p.Notices[0].Fault.Block.Number++
	}),
}

func same(a, b record.Notice) bool {
	return a.Number == b.Number && a.Time == b.Time && a.Cause == b.Cause && a.Fault == b.Fault && slices.EqualFunc(a.Chains, b.Chains, func(x, y record.Fall) bool {
		return x.ChainID == y.ChainID && x.FirstReplaced == y.FirstReplaced && x.LastReplaced == y.LastReplaced &&
			x.RebuildOn == y.RebuildOn && x.MessagesLost == y.MessagesLost && maps.Equal(x.Old, y.Old) && maps.Equal(x.New, y.New)
	})
}

// againstEarlier compares a status with the last that each validator gave before it was asked.
func (e *evidence) againstEarlier(s *record.Status, mayFall func(*record.Status, record.Level, *truth.Block) bool) (f finding) {
	for _, earlier := range e.before(s.Sent) {
		for i, chain := range earlier.Chains {
			for level, ref := range chain.Heads {
				was, is := e.block(ref), e.block(s.Chains[i].Heads[level])
				if was == nil || is == nil {
					continue
				}
				if !is.Covers(was) && !mayFall(earlier, level, was) {
					return demand(false, "%v is %v at notice %d, but was %v at notice %d (%v)", level, is, s.Notice, was, earlier.Notice, earlier)
				}
				f = fine
			}
		}
	}
	return f
}

// explains tells whether a notice accounts for a head's fall from a level.
func (e *evidence) explains(n notice, level record.Level, head *truth.Block) bool {
	return slices.ContainsFunc(n.Chains, func(fall record.Fall) bool {
		if fall.ChainID != head.Chain {
			return false
		}
		// A block that stands can lose its level through a block of settlement, or of another chain, that was replaced.
		old, now := e.block(fall.Old[level]), e.block(fall.New[level])
		return head.Covers(e.block(fall.FirstReplaced)) || old != nil && now != nil && old.Covers(head) && !now.Covers(head)
	})
}

// lower sets the first chain's head at a level back to its anchor.
func lower(level record.Level) func(*evidence, *record.Status) {
	return func(e *evidence, s *record.Status) {
		s.Chains = slices.Clone(s.Chains)
		s.Chains[0].Heads = map[record.Level]record.Ref{level: e.Views[0].Canonical[s.Chains[0].ChainID].Ref()}
	}
}
