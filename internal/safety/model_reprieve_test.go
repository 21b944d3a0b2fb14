package safety_test

import "slices"

// reprieve is a block that a restore has let off, the source for which it was invalid, and all that it had consumed from.
type reprieve struct {
	block, source *block
	needs         []*block
}

func (m *model) skipAsInvalid(b *block) {
	c := &m.chains[b.chain]
	c.skipped = append(slices.Clip(c.skipped), b)
	f := m.of(b)
	f.seen, f.invalid, f.reported, f.reprieved = true, true, false, false
	if len(f.links) > 0 {
		f.needs, f.links = f.links, nil
	}
	for _, source := range f.sources { // Of several that have fallen, it is the first chain's highest.
		if by := f.doomedBy; source.chain != b.chain && m.fallen(source) && (by == nil || source.chain < by.chain || source.chain == by.chain && source.number > by.number) {
			f.doomedBy = source
		}
	}
}

// grantReprieves takes a block that is invalid with no notice for one that is only rolled back.
func (m *model) grantReprieves() {
	for i := range m.chains {
		c := &m.chains[i]
		for _, b := range c.skipped {
			if f := m.of(b); f.invalid && !f.reported && !f.voided && b.number > m.final(i) {
				f.invalid, f.reported, f.sources, f.reprieved = false, true, nil, true
				c.reprieved = append(slices.Clip(c.reprieved), reprieve{b, f.doomedBy, f.needs})
			}
		}
	}
}

// endReprieve makes one invalid again, if its chain's batches are known and no final one has it, or one of its sources was never final. It reports whether there was one.
func (m *model) endReprieve() bool {
	for i := range m.chains {
		c := &m.chains[i]
		if m.stale || m.taken(i).unread {
			continue
		}
		for _, r := range c.reprieved {
			b := r.block
			over := b.number <= m.final(i) || m.of(b).invalid
			sources := r.needs
			if r.source != nil {
				sources = append(slices.Clip(sources), r.source)
			}
			spared := !over && m.inUnspentFinalBatch(b) && !slices.ContainsFunc(sources, m.neverFinal)
			if spared && slices.ContainsFunc(sources, m.tooSoonToTell) {
				continue
			}
			c.reprieved = slices.DeleteFunc(slices.Clone(c.reprieved), func(other reprieve) bool { return other.block == b })
			switch {
			case over || spared:
				continue
			case m.of(b).canonical:
				m.announce()
				m.inherit()
				m.invalidate(b)
			default:
				m.of(b).doomedBy = r.source
				m.skipAsInvalid(b)
			}
			return true
		}
	}
	return false
}

// countsForGood returns the blocks that may be finalized by some batches. A batch that stops at a reprieved block counts up to that.
func (m *model) countsForGood(t taking) *block {
	if t.next != nil && m.of(t.next).reprieved {
		return t.head
	}
	return t.whole
}

// inUnspentFinalBatch reports whether a block is in a final batch, from the one on that has the finalized head's child.
func (m *model) inUnspentFinalBatch(b *block) bool {
	t, final := m.take(b.chain, m.finalized), m.final(b.chain)
	if t.head.number == final && t.next == nil {
		return false
	}
	low := slices.DeleteFunc(t.counted, func(p posting) bool { return p.blocks[0].number > final+1 })
	postings, _ := m.postings(b.chain, m.finalized)
	return m.anyHas(postings, low[len(low)-1], b)
}
