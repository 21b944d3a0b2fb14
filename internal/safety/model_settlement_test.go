package safety_test

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// posting is a batch as the model knows it.
type posting struct {
	blocks []*block
	in     *block
	late   bool
}

// taking is where a chain's batches lead.
type taking struct {
	head *block
	// next is the posted block at which they stop, if there is one, and unread whether some are missing.
	next   *block
	unread bool
	// contested is whether a late batch leaves next in question, and early whether one may yet do so.
	contested, early bool
	// standIns are the first blocks of the batches that were ignored because a sibling was settled already.
	standIns []*block
}

func (t taking) pending() bool { return t.next != nil || t.unread }

// postings lists what is known of a chain's batches on a branch of settlement.
func (m *model) postings(chain int, branch *block) (known []posting, unread bool) {
	for _, in := range branch.path() {
		f, batches := m.of(in), in.batchesOf(chain)
		if unread = f.unread&(1<<chain) != 0; unread {
			batches = batches[:m.chains[chain].read]
		}
		for _, blocks := range batches {
			known = append(known, posting{blocks, in, f.late&(1<<chain) != 0})
		}
		if unread {
			break
		}
	}
	return known, unread
}

// take follows a chain's batches from its anchor, up to a settlement block.
func (m *model) take(chain int, branch *block, through uint64) (t taking) {
	c := m.chains[chain]
	postings, unread := m.postings(chain, branch)
	t.head, t.unread = c.top.ancestor(0), unread
	for k, p := range postings {
		if first := p.blocks[0]; t.head != first.parent && t.head.extends(first.parent) && !t.head.extends(first) {
			t.standIns = append(t.standIns, first)
		}
		if p.in.number > through || p.blocks[0].parent != t.head {
			continue
		}
		for _, b := range p.blocks {
			if m.of(b).invalid {
				break
			}
			if !m.live(b) || b.number > c.corroborated {
				t.early = p.late && m.behind
				t.contested = slices.ContainsFunc(postings[k+1:], func(later posting) bool {
					return (p.late || later.late) && later.blocks[0].parent == b.parent && later.blocks[0] != b
				})
			}
			if !m.live(b) || t.early || t.contested {
				t.next = b
				return t
			}
			t.head = b
		}
	}
	return t
}

func (m *model) taken(chain int) taking { return m.take(chain, m.settlement, m.settlement.number) }

func (m *model) settled(chain int) *block { return m.taken(chain).head }

// rival returns the posted block that would displace a live one, or nil.
func (m *model) rival(chain int) *block {
	if t := m.taken(chain); t.next != nil && !t.contested && !t.early && m.liveHead(chain).number >= t.next.number {
		return t.next
	}
	return nil
}

func (m *model) liveHead(chain int) *block {
	b := m.chains[chain].top
	for !m.live(b) {
		b = b.parent
	}
	return b
}

// sound returns each chain's highest block that is complete, as is all that it depends on, of which no batch could displace any.
func (m *model) sound() []*block {
	takings := make([]taking, len(m.chains))
	for i := range takings {
		takings[i] = m.taken(i)
	}
	return m.supported(func(b *block, _ []bool) bool {
		t := takings[b.chain]
		return m.complete(b) && (t.head.extends(b) || !t.pending() && !m.behind)
	})
}

// undisputed returns the height of each chain up to which nobody can doubt which blocks are canonical.
func (m *model) undisputed() (heights []uint64) {
	for i, sound := range m.sound() {
		t := m.taken(i)
		height := max(m.chains[i].shown, min(sound.number, t.head.number))
		if t.pending() {
			height = min(height, t.head.number)
		}
		heights = append(heights, height)
	}
	return heights
}

func (m *model) disputes(chain int, number uint64) bool {
	undisputed := m.undisputed()[chain]
	return number > undisputed && (undisputed < m.chains[chain].top.number || m.taken(chain).pending())
}

// hasStandIn reports whether a batch waits to replace a posted block, at or below a height, that is not known to be sound.
func (m *model) hasStandIn(chain int, height uint64) bool {
	return slices.ContainsFunc(m.taken(chain).standIns, func(b *block) bool {
		return !m.of(b).invalid && b.number <= height && b.number > m.sound()[chain].number
	})
}

// seeSettlement takes a new head, without the batches of the chains that have a bit in omitted.
func (m *model) seeSettlement(head, finalized *block, behind bool, omitted uint64) {
	old, shared := m.settlement, fork(m.settlement, head)
	if head != old || finalized.number > m.finalized.number || behind != m.behind {
		m.news++
	}
	m.settlement, m.behind = shared, behind
	for i := range m.chains {
		if !m.taken(i).unread {
			m.chains[i].read = 0
		}
	}
	for _, in := range head.path()[shared.number+1:] {
		*m.of(in) = facts{}
		for i := range m.chains {
			m.receive(i, in, in.number <= finalized.number, omitted&(1<<i) != 0 || m.taken(i).unread)
		}
		m.settlement = in
	}
	if shared != old {
		m.blame(api.CauseSettlementReorg, old.ancestor(shared.number+1))
		m.announce()
	}
	if finalized.number > m.finalized.number {
		m.finalized = finalized
	}
}

func (m *model) receive(chain int, in *block, late, unread bool) {
	if len(in.batchesOf(chain)) == 0 {
		return
	}
	if late {
		m.of(in).late |= 1 << chain
	}
	if unread {
		m.of(in).unread |= 1 << chain
	} else if late {
		m.chains[chain].corroborated = m.before[chain][api.CrossSafe].number
	}
}

// seePosting learns one more batch of an unread settlement block.
func (m *model) seePosting(chain int, in *block) {
	c := &m.chains[chain]
	m.receive(chain, in, m.of(in).late&(1<<chain) != 0, false)
	if c.read++; c.read == len(in.batchesOf(chain)) {
		m.of(in).unread, c.read = m.of(in).unread&^(1<<chain), 0
	}
}

// settle adds the posted blocks that displace nothing live.
func (m *model) settle() {
	for i := range m.chains {
		c := &m.chains[i]
		if keep := c.top.ancestor(max(m.liveHead(i).number, c.shown)); keep != c.top {
			m.switchTo(keep, "")
			c.news++
		}
		for m.takeNext(i) {
		}
		switch settled := m.settled(i); {
		case c.owed == nil || c.owed.on.number < c.owed.first.number:
		case !c.owed.told && settled.number >= c.owed.first.number:
			c.owed = &rebuild{first: c.owed.first, on: settled}
		case !settled.extends(c.owed.on):
			c.owed = nil
		}
	}
}

func (m *model) takeNext(chain int) bool {
	c, t := &m.chains[chain], m.taken(chain)
	switch {
	case t.contested && m.justHeard != nil && m.justHeard.chain == chain && t.next.number <= c.shown:
		m.skip(t.next)
	case t.next == nil || t.contested || t.early || m.rival(chain) != nil:
		return false
	default:
		m.switchTo(t.next, "")
		c.news++
	}
	return true
}

func (m *model) skip(b *block) { m.of(b).seen, m.of(b).invalid = true, true }

func (m *model) overrule(rivals []*block) {
	var replaced []*block
	for _, rival := range rivals {
		replaced = append(replaced, m.chains[rival.chain].top.ancestor(rival.number))
	}
	for _, rival := range rivals {
		m.switchTo(rival.parent, api.CauseSettlementConflict)
	}
	m.settle()
	for k, rival := range rivals {
		if m.live(rival) {
			m.chains[rival.chain].owed = &rebuild{first: replaced[k], on: m.settled(rival.chain)}
		}
	}
}

// seeTrial lets rivals displace the published blocks, and takes that back unless all prove sound.
// Where several are on cycles, the rules leave a choice of which to skip.
func (m *model) seeTrial(rivals []*block, findings []observation, chosen func(*block) bool) {
	before := m.clone()
	m.overrule(rivals)
	settled := m.settled(rivals[0].chain)
	for _, o := range findings {
		if m.settle(); !o.stale() {
			o.event()
		}
	}
	m.settle()
	skipped := slices.DeleteFunc(slices.Clone(rivals), func(b *block) bool { return !slices.Contains(m.cycled, b) || !chosen(b) })
	if b := rivals[0]; len(rivals) == 1 {
		posted := settled.path()[min(b.number, settled.number+1):]
		if skipped = nil; m.of(b.parent).invalid {
			skipped = rivals
		} else if k := slices.IndexFunc(posted, func(b *block) bool { return m.of(b).invalid }); k >= 0 {
			skipped = posted[k : k+1]
		}
	}
	sound := m.sound()
	if len(skipped) > 0 || slices.ContainsFunc(rivals, func(b *block) bool { return !sound[b.chain].extends(b) }) {
		*m = *before
	}
	for _, b := range skipped {
		m.skip(b)
	}
}
