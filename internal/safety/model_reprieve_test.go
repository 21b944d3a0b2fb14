package safety_test

import "slices"

func (m *model) skipAsInvalid(b *block) {
	c := &m.chains[b.chain]
	c.skipped = append(slices.Clip(c.skipped), b)
	m.of(b).seen, m.of(b).invalid, m.of(b).reported = true, true, false
}

// grantReprieves takes a block that is invalid with no notice for one that is only rolled back.
func (m *model) grantReprieves() {
	for i := range m.chains {
		c := &m.chains[i]
		for _, b := range c.skipped {
			if f := m.of(b); f.invalid && !f.reported && !f.voided && b.number > m.final(i) {
				f.invalid, f.reported, f.sources = false, true, nil
				c.reprieved = append(slices.Clip(c.reprieved), b)
			}
		}
	}
}

// endReprieve makes one invalid again, if its chain's batches are known and no final one has it. It reports whether there was one.
func (m *model) endReprieve() bool {
	for i := range m.chains {
		for c := &m.chains[i]; len(c.reprieved) > 0 && !m.stale && !m.taken(i).unread; {
			b := c.reprieved[0]
			c.reprieved = c.reprieved[1:]
			switch {
			case b.number <= m.final(i) || m.of(b).invalid || m.inUnspentFinalBatch(b):
				continue
			case m.of(b).canonical:
				m.announce()
				m.inherit()
				m.invalidate(b)
			default:
				m.skipAsInvalid(b)
			}
			return true
		}
	}
	return false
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
