package safety

import "slices"

// A sequencer may seal a block just before a notice reaches it. If that notice undoes a source which the block has
// declared, the notice has overtaken the block. The block cannot have drawn on what replaces the source, so it is
// invalid at once. Any other late consumer must wait, in case its logs reappear in the source's next block.

// overtakenDepth bounds the newest blocks of a chain that are searched, so that no chain can slow down every record.
// An older block falls as it would without a NextNotice.
const overtakenDepth = 256

// overtaken reports whether a link's source was undone by a notice that the sequencer had not seen at the seal.
func (s *State) overtaken(u unsureLink) bool {
	return u.NextNotice > 0 && s.Chain(int(u.Chain)).UndoneBy(u.Block) >= u.NextNotice
}

func (b *block) overtakable() bool {
	return slices.ContainsFunc(b.Unsure, func(u unsureLink) bool { return u.NextNotice > 0 })
}

// fellOvertaken makes one overtaken block invalid, and reports whether there was any.
func (t *step) fellOvertaken() bool {
	overtakable := func(u *trie) bool { return u.overtakable }
	anyLost := false
	for i := range t.chains {
		anyLost = anyLost || t.mayHaveLostBlocks(i)
	}
	for i := range t.chains {
		c := &t.chains[i]
		if !anyLost && t.keptItsBlocks(i) {
			continue // Otherwise each record would take longer the further digesting is behind.
		}
		tooDeep := c.live() - min(c.live(), overtakenDepth)
		n, more := c.unmatched.find(max(c.Posted, tooDeep), c.live(), overtakable)
		for ; more; n, more = c.unmatched.find(n, c.live(), overtakable) {
			if lost, found := t.overtakenLink(i, c.at(n), anyLost); found {
				t.invalidate(map[int]uint64{i: n}, t.chains[lost.Chain].fateOfConsumer(lost.Block))
				return true
			}
		}
	}
	return false
}

// overtakenLink looks only at what this record may have changed, since the last record left no block overtaken.
func (t *step) overtakenLink(i int, b *block, anyLost bool) (lost Link, found bool) {
	if len(b.Unsure) == 0 {
		return Link{}, false
	}
	was := &t.before.chains[i]
	lookedAtBefore := b.Number > was.Posted && b.Number <= was.live() && was.at(b.Number) == b
	if lookedAtBefore && !anyLost {
		return Link{}, false
	}
	for _, u := range b.Unsure {
		if (!lookedAtBefore || t.mayHaveLostBlocks(int(u.Chain))) && t.overtaken(u) {
			return u.Link, true
		}
	}
	return Link{}, false
}

// mayHaveLostBlocks reports whether this record may have rolled back a block of chain i, or made one invalid.
func (t *step) mayHaveLostBlocks(i int) bool {
	if i >= len(t.before.chains) {
		return false
	}
	c, was := &t.chains[i], &t.before.chains[i]
	gainedInvalid := c.branch != was.branch && c.top() > c.live()
	return c.Revision != was.Revision || c.gone != was.gone || gainedInvalid
}

// keptItsBlocks reports whether chain i has the same live, unposted blocks as before this record.
func (t *step) keptItsBlocks(i int) bool {
	if i >= len(t.before.chains) {
		return false
	}
	c, was := &t.chains[i], &t.before.chains[i]
	return c.branch == was.branch && c.Posted == was.Posted && c.live() == was.live()
}
