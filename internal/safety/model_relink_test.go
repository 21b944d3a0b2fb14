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

func (m *model) noteLostSources() {
	for id, f := range m.facts {
		m.facts[id].lostASource = f.lostASource || slices.ContainsFunc(f.aside, m.fallen)
	}
}

// relink lets those sources count again, for blocks that cannot have been final. It reports whether one fell.
func (m *model) relink() bool {
	neverFinal := func(b *block) bool {
		behind := m.chains[b.chain].behind
		return b.number > m.final(b.chain) && !m.mayHavePostedMore(b.chain) && (!behind || b.number > m.postedForGood(b.chain).number)
	}
	for i := range m.chains {
		for _, b := range m.liveHead(i).path() {
			f := *m.of(b)
			if len(f.aside) == 0 || b.number <= m.final(i) || m.mayHavePostedMore(i) {
				continue
			}
			m.of(b).aside, m.of(b).lostASource = nil, false
			switch {
			case !neverFinal(b) && !slices.ContainsFunc(f.aside, neverFinal):
			case f.lostASource:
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
