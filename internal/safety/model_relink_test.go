package safety_test

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// setAside keeps the sources of the cross-unsafe blocks above some, as far as they are not final and no ancestor has drawn on them or above.
func (m *model) setAside(kept []*block) {
	for i, levels := range m.before {
		for b := levels[api.CrossUnsafe]; b.number > kept[i].number; b = b.parent {
			for _, source := range m.of(b).sources {
				covers := func(other *block) bool { return other.extends(source) }
				inherited := slices.ContainsFunc(b.parent.path(), func(older *block) bool { return m.dependsOn(older, covers) })
				if source.chain != i && source.number > m.final(source.chain) && !inherited {
					m.of(b).aside = append(slices.Clip(m.of(b).aside), source)
				}
			}
		}
	}
}

// ownSources returns those of a block's sources that are not final, and that its parent is not known to have drawn on or above.
// An ancestor's are known to be the parent's once every digest up to the parent is complete.
func (m *model) ownSources(b *block) []*block {
	older := b.parent.path()
	if slices.ContainsFunc(older, func(other *block) bool { return !m.complete(other) && other.number > m.final(b.chain) }) {
		older = []*block{b.parent}
	}
	return slices.DeleteFunc(slices.Clone(m.of(b).sources), func(source *block) bool {
		covers := func(other *block) bool { return other.extends(source) }
		inherited := slices.ContainsFunc(older, func(other *block) bool { return slices.ContainsFunc(m.of(other).sources, covers) })
		return source.chain == b.chain || source.number <= m.final(source.chain) || inherited
	})
}

func (m *model) noteLostSources() {
	for id, f := range m.facts {
		m.facts[id].lostASource = f.lostASource || f.canonical && slices.ContainsFunc(f.aside, m.lostForItsConsumers)
	}
}

// lostForItsConsumers reports whether a source that is set aside dooms them even if it returns.
func (m *model) lostForItsConsumers(b *block) bool {
	return m.fallen(b) && (m.of(b).invalid || !m.of(b).goneInBackup)
}

// mayProveBack reports whether a source that has fallen, but is not lost for them, may yet be shown by its chain's nodes.
func (m *model) mayProveBack(b *block) bool {
	return m.fallen(b) && m.chains[b.chain].stale && b.number > m.final(b.chain)
}

// relink lets those sources count again, for blocks that cannot have been final. It reports whether one fell.
func (m *model) relink() bool {
	for i := range m.chains {
		for _, b := range m.liveHead(i).path() {
			f := *m.of(b)
			if len(f.aside) == 0 || b.number <= m.final(i) || m.mayHavePostedMore(i) {
				continue
			}
			spared := m.mayHaveBeenFinal(b) && !slices.ContainsFunc(f.aside, m.neverFinal)
			spared = spared && (!m.sole || !slices.ContainsFunc(f.aside, m.replacedForGood))
			doomed := f.lostASource || slices.ContainsFunc(f.aside, m.fallen)
			unnamed := doomed && !f.shown && !m.before[i][api.LocalUnsafe].extends(b)
			undecided := !spared && !f.lostASource && slices.ContainsFunc(f.aside, m.mayProveBack)
			if unnamed || undecided || spared && slices.ContainsFunc(f.aside, m.tooSoonToTell) {
				continue
			}
			m.of(b).aside, m.of(b).lostASource = nil, false
			switch {
			case spared:
			case doomed:
				m.announce()
				m.inherit()
				m.invalidate(b)
				return true
			default:
				m.of(b).sources = slices.Concat(f.sources, f.aside)
			}
		}
	}
	return false
}

// replacedForGood reports whether a final batch has another block in that one's place.
func (m *model) replacedForGood(b *block) bool {
	return m.fallen(b) && !m.tooSoonToTell(b) && b.number <= m.postedForGood(b.chain).number
}

// neverFinal reports whether no log can have finalized a block at that one's height.
func (m *model) neverFinal(b *block) bool {
	return b.number > m.final(b.chain) && !m.tooSoonToTell(b) && (!m.chains[b.chain].behind || b.number > m.postedForGood(b.chain).number)
}

// tooSoonToTell reports whether that depends on batches or headers that are yet to be read.
func (m *model) tooSoonToTell(b *block) bool {
	return b.number > m.final(b.chain) && (m.mayHavePostedMore(b.chain) || m.chains[b.chain].behind && !m.of(m.postedForGood(b.chain)).read)
}

// keepDigestsAside notes of each cross-unsafe block that it was sound, and on what support. A block that leaves its branch loses that.
func (m *model) keepDigestsAside(kept []*block) {
	stillSound := m.soundAmong(func(*block) bool { return true })
	for i, levels := range m.before {
		var support []*block
		for _, b := range m.liveHead(i).path() {
			f := m.of(b)
			support = slices.Concat(support, f.sources)
			switch {
			case b.number > levels[api.CrossUnsafe].number:
				f.sound = stillSound[b]
			case b.number > kept[i].number:
				f.sound, f.digest, f.support = true, new(*f), support
			default:
				f.sound = true
			}
		}
	}
}

// soundAmong returns the live blocks that were sound and pass a test, as do their ancestors and all that they then rested on.
func (m *model) soundAmong(passes func(*block) bool) map[*block]bool {
	sound := map[*block]bool{}
	for i := range m.chains {
		for _, b := range m.liveHead(i).path() {
			sound[b] = m.of(b).sound && passes(b)
		}
	}
	lacks := func(b *block) bool { return !sound[b] }
	for again := true; again; {
		again = false
		for b, is := range sound {
			stands := is && m.before[b.chain][api.CrossUnsafe].extends(b)
			if is && !stands && (lacks(b.parent) || slices.ContainsFunc(m.of(b).support, lacks)) {
				sound[b], again = false, true
			}
		}
	}
	return sound
}

// takeDigestsBack digests the blocks that were sound on a support which is still there, and is posted for good.
func (m *model) takeDigestsBack() (took bool) {
	if !slices.ContainsFunc(m.facts, func(f facts) bool { return f.digest != nil }) {
		return false
	}
	forGood := func(b *block) bool {
		return b.number <= m.final(b.chain) || !m.mayHavePostedMore(b.chain) && m.mayBeFinal(b.chain).extends(b)
	}
	for b, sound := range m.soundAmong(forGood) {
		if f := m.of(b); sound && !m.complete(b) {
			f.digested, f.compared, f.sources = true, f.digest.compared, slices.Concat(f.sources, f.digest.sources)
			f.unsure, f.partial, took = nil, nil, true
		}
	}
	return took
}
