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
	for i := range t.chains {
		c := &t.chains[i]
		tooDeep := c.live() - min(c.live(), overtakenDepth)
		n, more := c.unmatched.find(max(c.Posted, tooDeep), c.live(), overtakable)
		for ; more; n, more = c.unmatched.find(n, c.live(), overtakable) {
			if lost, found := t.overtakenLink(i, c.at(n)); found {
				t.invalidate(map[int]uint64{i: n}, t.chains[lost.Chain].fateOfConsumer(lost.Block))
				return true
			}
		}
	}
	return false
}

// overtakenLink looks only at what this record may have changed, since the last record left no block overtaken.
func (t *step) overtakenLink(i int, b *block) (lost Link, found bool) {
	if len(b.Unsure) == 0 {
		return Link{}, false
	}
	was := &t.before.chains[i]
	lookedAtBefore := b.Number > was.Posted && b.Number <= was.live() && was.at(b.Number) == b
	for _, u := range b.Unsure {
		source, before := &t.chains[u.Chain], &t.before.chains[u.Chain]
		gainedInvalid := source.branch != before.branch && source.top() > source.live()
		sourceLostNothing := source.Revision == before.Revision && source.gone == before.gone && !gainedInvalid
		if (!lookedAtBefore || !sourceLostNothing) && t.overtaken(u) {
			return u.Link, true
		}
	}
	return Link{}, false
}
