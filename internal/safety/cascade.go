package safety

import (
	"cmp"

	"github.com/meridian-network/belay/api"
)

// blame gives the next notice its cause, unless it has one.
func (t *step) blame(cause api.Cause, origin api.ChainBlock) {
	if t.cause == "" {
		t.cause, t.origin = cause, origin
	}
}

// rollBack takes a chain's blocks off its branch, from first up, and with them
// all that depends on them. Dropping blocks that are already invalid is no event:
// that is a chain obeying its notice.
func (t *step) rollBack(i int, first uint64, cause api.Cause) {
	c := &t.chains[i]
	if first > c.top() {
		return
	}
	rolledBack := &fate{Cause: cause, Origin: c.name(first), Notice: t.nextNotice()}
	gone := make([]*block, 0, c.top()-first+1)
	var blocks unpacker
	for n, known := first, c.known(); n <= c.top(); n++ {
		if b := blocks.block(c.slot(n)); n <= known || b.Fate != nil {
			gone = append(gone, &block{
				Block: b.Block, Time: b.Time, Messages: b.Messages, Fate: cmp.Or(c.fateOf(b.Block), rolledBack),
				Shown: b.Shown, ShownBy: b.ShownBy, Serial: b.Serial, Lived: b.Lived, Parent: c.slot(n - 1).id().Hash, Links: t.linksOf(i, n), Moment: t.moment, Unsure: b.Unsure,
				WasSafe: b.WasSafe,
				Aside:   append([]Link(nil), b.Links...), Doom: b.Doom, // Never empty but not nil, which a checkpoint would tell apart.
			})
		} else {
			c.putBackAhead(b)
		}
	}
	c.rememberAll(gone)
	// No answer has named a block whose header was never read, so it goes without a notice.
	if first <= min(c.live(), c.known()) {
		t.cascade(map[int]uint64{i: first}, rolledBack)
	}
	c.fallTo(min(c.live(), first-1))
	c.branch = c.branch.Slice(0, int(first-c.final()))
	c.Derivation.keepUpTo(first - 1)
	c.lowerRetirement(first)
}

// linksOf returns the blocks of other chains that a live block reaches, less those that are final or that its parent reaches.
func (s *State) linksOf(i int, number uint64) (links []Link) {
	c := &s.chains[i]
	if number > c.live() {
		return nil
	}
	inherited := c.at(number - 1).provenReach()
	for j, height := range c.at(number).provenReach() {
		if source := &s.chains[j]; j != i && height > source.final() && (j >= len(inherited) || height > inherited[j]) {
			links = append(links, Link{Chain: uint32(j), Block: source.slot(height).id()})
		}
	}
	return links
}

// invalidate makes live blocks invalid, one on each of some chains, and with them
// all that depends on them.
func (t *step) invalidate(blocks map[int]uint64, f fate) {
	if t.cause != "" && (t.cause != f.Cause || t.origin != f.Origin) {
		t.announceSoFar() // A notice has one cause.
	}
	f.Invalid, f.Notice = true, t.nextNotice()
	for i, number := range blocks {
		t.chains[i].markInvalid(number, &f)
	}
	t.cascade(blocks, &f)
}

// cascade ends the life of the given blocks. What survives is the largest
// consistent cut below them, so the whole cascade is found in this one step.
func (t *step) cascade(firsts map[int]uint64, root *fate) {
	t.blame(root.Cause, root.Origin)
	survivors := t.cutOf((*chain).live)
	for i, first := range firsts {
		survivors[i] = first - 1
	}
	for i, source := range t.lower(survivors, t.cutOf((*chain).final)) {
		c, first := &t.chains[i], survivors[i]+1
		via := t.chains[source].name(c.slot(first).reach().on(source))
		c.markInvalid(first, &fate{Invalid: true, Cause: root.Cause, Origin: root.Origin, Via: &via, Notice: root.Notice})
	}
	for i, height := range survivors {
		if c := &t.chains[i]; height < c.live() {
			t.dropManyEdges(c, c.edged.within(height, c.live()))
			c.fallTo(height)
			// A block that joined the branch in this very step was never reported live.
			if from, already := t.replacedFrom[i]; (!already || height < from) && t.announced.chains[i].isLive(c.slot(height+1).id()) {
				t.replacedFrom[i] = height + 1
			}
		}
	}
}

func (c *chain) markInvalid(number uint64, f *fate) {
	c.update(number, func(b *block) { b.Fate = f })
	if c.slot(number).shown() {
		c.Owed = &api.Rebuild{FirstReplaced: c.slot(number).id(), RebuildOn: c.slot(number - 1).id()}
	}
}

// fallTo makes height the highest live block.
func (c *chain) fallTo(height uint64) {
	for _, level := range []api.Level{api.LocalUnsafe, api.CrossUnsafe, api.CrossSafe} {
		c.Heads[level] = min(c.Heads[level], height)
	}
	c.Matched, c.unmatched, c.edged = min(c.Matched, height), c.unmatched.within(0, height), c.edged.within(0, height)
	c.Sound, c.Unmoved = min(c.Sound, height), min(c.Unmoved, height)
	c.AwaitsHashing = min(c.AwaitsHashing, height+1)
	c.Revision++
	if height < c.Posted && c.derived {
		c.unpostAbove(height)
	} else if height < c.Posted {
		c.retakeFrom(c.batchOf(height + 1))
	}
}

// Exposure returns what a rollback of a live block that is not final would undo.
// ok is false for any other block.
func (s *State) Exposure(i int, number uint64) (falls []api.Fall, ok bool) {
	if c := &s.chains[i]; number <= c.final() || number > c.live() {
		return nil, false
	}
	t := s.begin()
	t.rollBack(i, number, api.CauseRollback)
	return t.falls(), true
}
