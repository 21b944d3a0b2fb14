package rules

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

var nodes = []rule{
	each("nodes: no block is live that only a node made up", claims, func(_ *evidence, c *claim) finding {
		return demand(c.block != nil && c.block.Published <= c.Received, "%s has %v %v", c.method, c.block, c.level)
	}, func(e *evidence, c *claim) { c.block = e.anyBlock(madeUp) }),

	neverValid("nodes: never valid for a log that only a node made up", func(e *evidence, c *record.Check) bool {
		return e.anyMessage(c, madeUp)
	}),

	neverValid("nodes: never valid for an unposted log that too few nodes showed for 1 s", func(e *evidence, c *record.Check) bool {
		return e.anyMessage(c, func(b *truth.Block) bool {
			// Blocks that have fallen are left to other rules, so that this one counts only those in doubt.
			return e.reached(b, record.LocalUnsafe, c.Sent, c.Received) &&
				e.showing(b, c.Sent-silenceBound, c.Received) < b.Chain.Agree() && e.unposted(b, c.Call)
		})
	}),

	each("nodes: a faulty node of three causes no retry", checks, func(e *evidence, c *record.Check) finding {
		return e.owedValid(c, record.SpareNodes)
	}, decline),

	each("nodes: a status calls a chain silent if it is unheard, and not for one node", statuses, func(e *evidence, s *record.Status) (f finding) {
		for _, chain := range s.Chains {
			unheard := slices.ContainsFunc(e.Faults, func(f record.Fault) bool {
				return f.Chain == chain.ChainID && slices.Contains(f.Deaf, s.Validator) && f.Begin+silentBound < s.Sent && s.Received < f.End
			})
			if (unheard || e.amid(s.Call, record.SpareNodes) && !e.stalled(s.Call)) && f.wrong == "" {
				f = demand(chain.Silent == unheard, "silent is %v for %d", chain.Silent, chain.ChainID)
			}
		}
		return f
	}, func(_ *evidence, s *record.Status) {
		s.Chains = slices.Clone(s.Chains)
		for i := range s.Chains {
			s.Chains[i].Silent = !s.Chains[i].Silent
		}
	}),

	neverValid("nodes: never valid for an announced block, until one is built above the last", func(e *evidence, c *record.Check) bool {
		return e.anyMessage(c, func(b *truth.Block) bool {
			return slices.ContainsFunc(e.Announcements, func(a record.Announcement) bool {
				first, last := e.Blocks[a.First], e.Blocks[a.Last]
				return a.Received < c.Sent && b.Covers(first) && last.Covers(b) &&
					!e.ever(a.Received, c.Received, func(v *truth.View) bool { return v.Restores(b, last) })
			})
		})
	}),
}

// silentBound is how soon a status must call an unheard chain silent. The documents name no time, so it is generous.
const silentBound = 3 * time.Second

func madeUp(b *truth.Block) bool { return b.Published == record.Never }

// showing counts the nodes that showed a block at some time in a period.
func (e *evidence) showing(b *truth.Block, from, to record.Time) (count int) {
	for _, n := range b.Chain.Nodes() {
		if e.ever(from, to, func(v *truth.View) bool { head := e.Blocks[v.Shown[n]]; return head != nil && head.Covers(b) }) {
			count++
		}
	}
	return count
}
