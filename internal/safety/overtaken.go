package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// A sequencer may seal a block just before a notice reaches it. If that notice undoes a source which the block has
// declared, the notice has overtaken the block. The block cannot have drawn on what replaces the source, so it is
// invalid at once. Any other late consumer must wait, in case its logs reappear in the source's next block.
//
// A chain may announce a block that is too new to have been agreed, and no notice undoes that. The announcement then
// overtakes the blocks that had declared it already.

// overtakenDepth bounds the newest blocks of a chain that are searched, so that no chain can slow down every record.
// An older block falls as it would without a NextNotice.
const overtakenDepth = 256

// overtaken reports whether a link's source was undone by a notice that the sequencer had not seen at the seal,
// or by an announcement that came after the link.
func (s *State) overtaken(u unsureLink) bool {
	source := s.Chain(int(u.Chain))
	if u.NextNotice > 0 && source.UndoneBy(u.Block) >= u.NextNotice {
		return true
	}
	if u.DroppedFrom == (api.Block{}) {
		return false
	}
	mayHaveReturned := source.Has(u.Block) || u.Block.Number <= source.c.final()
	return !mayHaveReturned
}

// fateOfOvertaken returns the fate of a block that has such a link.
func (s *State) fateOfOvertaken(u unsureLink) fate {
	source := &s.chains[u.Chain]
	if u.DroppedFrom == (api.Block{}) || source.reportedGone(u.Block) {
		return source.fateOfConsumer(u.Block)
	}
	return fate{
		Cause: api.CauseRollback, Origin: api.ChainBlock{ChainID: source.id, Block: u.DroppedFrom},
		Via: &api.ChainBlock{ChainID: source.id, Block: u.Block},
	}
}

// overtakeByAnnouncement marks the declared links to those of an announcement's two blocks that its chain has never had.
func (t *step) overtakeByAnnouncement(r Rewind) {
	source := Chain{&t.chains[r.Chain]}
	unagreed := slices.DeleteFunc([]api.Block{r.First, r.Last}, func(b api.Block) bool {
		return source.Has(b) || source.UndoneBy(b) > 0 || source.MayBePosted(b)
	})
	names := func(u unsureLink) bool {
		return u.Chain == r.Chain && u.NextNotice > 0 && u.DroppedFrom == (api.Block{}) && slices.Contains(unagreed, u.Block)
	}
	marked := func(links []unsureLink) []unsureLink {
		links = slices.Clone(links) // Earlier states share them.
		for k := range links {
			if names(links[k]) {
				links[k].DroppedFrom = r.First
			}
		}
		return links
	}
	for i := 0; i < len(t.chains) && len(unagreed) > 0; i++ {
		c := &t.chains[i]
		for k, ahead := range c.ahead {
			if slices.ContainsFunc(ahead.Links, names) {
				c.ahead = slices.Clone(c.ahead)
				c.ahead[k].Links = marked(ahead.Links)
			}
		}
		for n := range c.overtakableBlocks {
			if slices.ContainsFunc(c.at(n).Unsure, names) {
				c.update(n, func(b *block) { b.Unsure = marked(b.Unsure) })
			}
		}
	}
}

// overtakableBlocks yields the numbers of the newest live, unposted blocks that have declared a NextNotice.
func (c *chain) overtakableBlocks(yield func(uint64) bool) {
	overtakable := func(u *trie) bool { return u.overtakable }
	tooDeep := c.live() - min(c.live(), overtakenDepth)
	n, more := c.unmatched.find(max(c.Posted, tooDeep), c.live(), overtakable)
	for more && yield(n) {
		n, more = c.unmatched.find(n, c.live(), overtakable)
	}
}

func (b *block) overtakable() bool {
	return slices.ContainsFunc(b.Unsure, func(u unsureLink) bool { return u.NextNotice > 0 })
}

// invalidateOvertaken makes one overtaken block invalid, and reports whether there was any.
func (t *step) invalidateOvertaken() bool {
	anyLost := false
	for i := range t.chains {
		anyLost = anyLost || t.mayHaveLostBlocks(i)
	}
	for i := range t.chains {
		c := &t.chains[i]
		if !anyLost && t.keptItsBlocks(i) {
			continue // Otherwise each record would take longer the further digesting is behind.
		}
		for n := range c.overtakableBlocks {
			if lost, found := t.overtakenLink(i, c.at(n), anyLost); found {
				t.invalidate(map[int]uint64{i: n}, t.fateOfOvertaken(lost))
				return true
			}
		}
	}
	return false
}

// overtakenLink looks only at what this record may have changed, since the last record left no block overtaken.
func (t *step) overtakenLink(i int, b *block, anyLost bool) (lost unsureLink, found bool) {
	if len(b.Unsure) == 0 {
		return unsureLink{}, false
	}
	was := &t.before.chains[i]
	lookedAtBefore := b.Number > was.Posted && b.Number <= was.live() && was.at(b.Number) == b
	if lookedAtBefore && !anyLost {
		return unsureLink{}, false
	}
	for _, u := range b.Unsure {
		if (!lookedAtBefore || t.mayHaveLostBlocks(int(u.Chain))) && t.overtaken(u) {
			return u, true
		}
	}
	return unsureLink{}, false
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
