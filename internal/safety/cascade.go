package safety

import (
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
	for n := first; n <= c.top(); n++ {
		b := c.at(n)
		f := c.fateOf(b.Block)
		if f == nil {
			f = rolledBack
		}
		c.remember(&block{Block: b.Block, Time: b.Time, Messages: b.Messages, Fate: f})
	}
	if first <= c.live() {
		t.cascade(map[int]uint64{i: first}, rolledBack)
	}
	c.branch = c.branch.Slice(0, int(first-c.final()))
	c.Shown, c.SequencerShown = min(c.Shown, c.top()), min(c.SequencerShown, c.top())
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
		via := t.chains[source].name(c.at(first).Reach[source])
		c.markInvalid(first, &fate{Invalid: true, Cause: root.Cause, Origin: root.Origin, Via: &via, Notice: root.Notice})
	}
	for i, height := range survivors {
		if c := &t.chains[i]; height < c.live() {
			c.fallTo(height)
			if from, already := t.replacedFrom[i]; !already || height < from {
				t.replacedFrom[i] = height + 1
			}
		}
	}
}

func (c *chain) markInvalid(number uint64, f *fate) {
	c.update(number, func(b *block) { b.Fate = f })
	if number <= c.Shown {
		c.Owed = &api.Rebuild{FirstReplaced: c.at(number).Block, RebuildOn: c.at(number - 1).Block}
	}
}

// fallTo makes height the highest live block.
func (c *chain) fallTo(height uint64) {
	for _, level := range []api.Level{api.LocalUnsafe, api.CrossUnsafe, api.CrossSafe} {
		c.Heads[level] = min(c.Heads[level], height)
	}
	c.Matched, c.Sound, c.Corroborated = min(c.Matched, height), min(c.Sound, height), min(c.Corroborated, height)
	c.reconsider()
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
