package safety_test

import (
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
)

// partialDigest is what was known of a block that was not cross-unsafe. waits has a bit for each chain with messages still to be compared.
type partialDigest struct {
	support []*block
	waits   uint64
}

func (m *model) awaitedChains(b *block) (chains uint64) {
	for _, msg := range m.awaited(b) {
		chains |= 1 << msg.from.chain
	}
	return chains
}

func (m *model) hasMoved(b *block) bool { return !m.live(b) || !m.of(b).unmoved }

// keepPartialDigests adds each such block's digests to what an earlier restore has kept, unless a source of that has since left its branch.
func (m *model) keepPartialDigests() {
	for i, levels := range m.before {
		for b := m.liveHead(i); b.number > levels[api.CrossUnsafe].number; b = b.parent {
			f := m.of(b)
			if f.partial != nil && slices.ContainsFunc(f.partial.support, m.hasMoved) {
				f.partial = nil
			}
			if !f.digested {
				continue
			}
			kept := &partialDigest{m.matchedSupport(b), m.awaitedChains(b)}
			if f.partial != nil {
				kept.support, kept.waits = slices.Concat(kept.support, f.partial.support), kept.waits&f.partial.waits
			}
			f.partial = kept
		}
	}
	for id, f := range m.facts {
		m.facts[id].unmoved = f.canonical && !f.invalid
	}
}

// matchedSupport returns a block's sources on other chains, and its ancestors' too if every digest up to it is complete.
func (m *model) matchedSupport(b *block) (support []*block) {
	blocks := b.path()[m.final(b.chain)+1:]
	if slices.ContainsFunc(blocks, func(other *block) bool { return !m.complete(other) }) {
		blocks = []*block{b}
	}
	for _, other := range blocks {
		support = append(support, m.of(other).sources...)
	}
	return slices.DeleteFunc(support, func(source *block) bool { return source.chain == b.chain })
}

// takePartialDigestsBack completes a chain's next blocks that are posted for good, if what they lack had matched blocks that are now final.
func (m *model) takePartialDigestsBack() (took bool) {
	unfinal := func(source *block) bool { return m.hasMoved(source) || source.number > m.final(source.chain) }
	for i := range m.chains {
		for _, b := range m.liveHead(i).path()[m.final(i)+1:] {
			f := m.of(b)
			if m.complete(b) {
				continue
			} else if f.partial == nil || m.mayHavePostedMore(i) || !m.mayBeFinal(i).extends(b) || slices.ContainsFunc(f.partial.support, unfinal) {
				break
			} else if f.partial.waits != 0 && (!f.digested || f.partial.waits&m.awaitedChains(b) != 0) {
				break
			}
			f.digested, f.compared, f.unsure, f.partial, took = true, math.MaxUint64, nil, nil, true
			m.tookPartial = true
		}
	}
	return took
}
