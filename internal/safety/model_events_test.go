package safety_test

import (
	"maps"
	"slices"

	"github.com/meridian-network/belay/api"
)

func (m *model) addChain(anchor *block) {
	m.chains = append(m.chains, modelChain{top: anchor, stale: m.stale, behind: m.stale, uncompared: m.stale})
	*m.of(anchor) = facts{seen: true, canonical: true, read: true, shown: true, digested: true}
}

// strayedAt returns the first block of a branch that is a rival of a settled one, or nil. What is below the finalized head is not compared.
func (m *model) strayedAt(tip *block) *block {
	if settled := m.settled(tip.chain); !settled.extends(tip) && !tip.extends(settled) {
		return tip.ancestor(max(fork(tip, settled).number+1, m.final(tip.chain)))
	}
	return nil
}

func (m *model) sentBackFrom(first *block) bool {
	owed := m.chains[first.chain].owed
	return owed != nil && owed.first == first && owed.on == m.settled(first.chain)
}

// seeHead adds the blocks that a chain shows. They take the place of invalid blocks, and of no others.
func (m *model) seeHead(tip *block) {
	c := &m.chains[tip.chain]
	c.abandoned = nil
	if m.strayedAt(tip) != nil {
		m.show(tip, false)
		c.stale = c.stale && m.stale || c.uncompared
		return
	}
	unshown := m.clone()
	if m.show(tip, false); c.top.extends(tip) && tip != c.top {
		return // The nodes are behind.
	}
	top := tip
	for !m.of(top).canonical && (m.of(top).reported || m.underAnnouncement(top)) {
		top = top.parent
	}
	m.drop(fork(top, c.top))
	kept, top := top, m.unannounced(top, tip)
	for b := kept; b != top; b = b.parent {
		*m.of(b) = *unshown.of(b) // It is left until its announcement has been decided.
	}
	for _, b := range top.path()[c.top.number+1:] {
		m.join(b)
	}
	c.stale, c.announced = c.uncompared, c.announced.without(func(a *announcement) bool {
		final := m.final(tip.chain)
		return a.last.number <= final || top.extends(a.first) && a.first.number >= final && top.number > a.last.number
	})
	m.demandSoundTop(c)
	m.remind(tip, kept.number+1)
}

// show notes that a chain's nodes have shown a branch. If a notice tells them to leave it, its blocks count as reported.
func (m *model) show(tip *block, sentBack bool) {
	for b := tip; b.number > m.final(tip.chain); b = b.parent {
		f := m.of(b)
		f.seen, f.read, f.shown = true, true, true
		f.reported = f.reported || sentBack && !f.canonical && !f.invalid
	}
}

// demandSoundTop tells a chain that is on an invalid block to rebuild, unless it has been told.
func (m *model) demandSoundTop(c *modelChain) {
	live := m.liveHead(c.top.chain)
	first := c.top.ancestor(live.number + 1)
	if first == live {
		c.owed = nil
	} else if c.owed == nil || c.owed.first != first || c.owed.on != live {
		m.inherit()
		c.owed = &rebuild{first: first, on: live}
	}
	for b := c.top; b != live; b = b.parent {
		m.of(b).reported = true
	}
}

// remind has a chain owe again a rebuild that it was told of, if it shows the invalid block.
func (m *model) remind(tip *block, from uint64) {
	c := &m.chains[tip.chain]
	for _, b := range tip.path()[from:] {
		if f := m.of(b); c.owed == nil && f.invalid && f.reported {
			c.owed = &rebuild{b, b.parent, true}
		}
	}
}

// seeOffBranch tells a chain that has left its settled blocks to go back.
func (m *model) seeOffBranch(tip *block) {
	c, first, settled := &m.chains[tip.chain], m.strayedAt(tip), m.settled(tip.chain)
	m.blame(api.CauseSettlementConflict, first)
	m.drop(settled)
	m.show(tip, true)
	c.owed, c.abandoned, c.stale, m.offBranch = &rebuild{first: first, on: settled}, nil, false, tip
	c.upsets++
}

// seeRollback takes the blocks from first up off their branch. If the chain was told to drop one of them, it has obeyed.
func (m *model) seeRollback(first *block, kind api.Cause) {
	c := &m.chains[first.chain]
	if c.owed != nil && c.owed.first.extends(first) && m.of(c.owed.first).canonical {
		c.owed = nil
	}
	m.rollBack(first.parent, kind)
}

// seeConflict lets a batch displace the blocks from first up, and tells their chain to go over to it.
func (m *model) seeConflict(first *block) {
	m.seeRollback(first, api.CauseSettlementConflict)
	m.settle()
	if settled := m.settled(first.chain); settled.number >= first.number {
		m.chains[first.chain].owed = &rebuild{first: first, on: settled}
	}
}

// underAnnouncement reports whether a block rests on one that was announced as dropped, and is no higher than the last of those.
func (m *model) underAnnouncement(b *block) bool {
	dropped := func(named *block) bool { return b.extends(named) && !m.of(named).canonical }
	for a := m.chains[b.chain].announced; a != nil; a = a.earlier {
		if b.number <= a.last.number && (dropped(a.first) || dropped(a.last)) {
			return true
		}
	}
	return false
}

func (a *announcement) without(drop func(*announcement) bool) *announcement {
	if a == nil {
		return nil
	}
	switch earlier := a.earlier.without(drop); {
	case drop(a):
		return earlier
	case earlier != a.earlier:
		return &announcement{a.first, a.last, earlier}
	}
	return a
}

func (m *model) seeRewind(a dropped) {
	rest, needless := m.unposted(a), m.needless(a)
	if m.stopWaiting(a); needless || a.last.number <= m.settled(a.last.chain).number {
		return
	}
	if m.chains[a.first.chain].top.extends(rest.first) {
		m.seeRollback(rest.first, api.CauseRollback)
	}
	m.keep(rest)
}

// mayLink reports whether news of a block's sources can still count.
func (m *model) mayLink(b *block, sources []*block) bool {
	unusable := func(s *block) bool { return m.live(s) && s.number < m.final(s.chain) || m.chains[s.chain].stale }
	return m.live(b) && !m.complete(b) && m.of(b.parent).read && !m.chains[b.chain].stale && !slices.ContainsFunc(sources, unusable)
}

func (m *model) fallen(b *block) bool { return !m.live(b) }

func (m *model) seeDigest(b *block, matches []match, compared uint64, waits map[int]uint64, heldFor []*block) {
	f := m.of(b)
	f.read, f.counted = true, true
	if slices.ContainsFunc(matches, func(found match) bool { return m.fallen(found.source) }) {
		m.inherit()
		m.invalidate(b)
		return
	}
	least := maps.Clone(waits)
	for source, number := range f.waits {
		least[source] = min(waits[source], number)
	}
	f.digested, f.compared, f.waits, f.matches = true, f.compared|compared, least, slices.Concat(f.matches, matches)
	for _, source := range heldFor { // Earlier digests did not know of that wait.
		f.compared, f.waits[source.chain] = f.compared&^(1<<source.chain), waits[source.chain]
	}
	for _, found := range matches {
		if !b.extends(found.source) {
			f.sources = append(slices.Clip(f.sources), found.source)
		}
	}
	if m.complete(b) {
		f.declared, f.unsure, f.partial = nil, nil, nil
	}
	if m.cycled = m.onCycle(b.time); len(m.cycled) > 0 {
		m.blameOneOf(api.CauseCycle, m.cycled)
		m.invalidate(m.cycled...)
	}
}

// seeDeclaration binds a block to its sequencer's word, until it has a whole digest or a batch.
func (m *model) seeDeclaration(b *block, sources, unsure []*block) {
	sources = slices.DeleteFunc(slices.Clone(sources), func(s *block) bool {
		spared := m.spared(b, []*block{s})
		if spared {
			unsure = append(slices.Clip(unsure), s)
		}
		return spared
	})
	if m.of(b).counted = true; slices.ContainsFunc(sources, m.fallen) {
		m.inherit()
		m.invalidate(b)
		return
	}
	f := m.of(b)
	f.declared, f.hasDeclared = slices.Concat(f.declared, sources), true
	if m.keepUnsure(b, m.unsureOf(unsure)); !m.mayHavePostedMore(b.chain) {
		m.keepUnsure(b, m.unsureOf(sources))
	}
}

func (m *model) seeRefutation(b, lost *block) {
	if m.of(b).counted = true; lost != nil {
		m.inherit()
	} else {
		m.blame(api.CauseInvalidMessage, b)
	}
	m.invalidate(b)
}
