package safety_test

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

type cause struct {
	kind  api.Cause
	fault api.ChainBlock
}

type expectedNotice struct {
	cause cause
	late  bool
	falls []api.Fall
}

// doomed reports whether a block that is off the branch would be invalid on it.
func (m *model) doomed(b *block) bool {
	f := m.of(b)
	return f.invalid || f.voided || slices.ContainsFunc(f.sources, m.fallen)
}

// join puts a child of the top on the branch. One that returns keeps its sources, and is digested again.
func (m *model) join(b *block) {
	f, doomed := *m.of(b), m.doomed(b)
	if !m.of(b.parent).read {
		f.read, f.shown = false, false // Its parent may be misplaced, and then so is it.
	}
	*m.of(b) = facts{
		seen: true, canonical: true, invalid: doomed || m.of(b.parent).invalid, condemned: doomed,
		voided: f.voided, read: f.read, shown: f.shown, counted: f.counted, sources: f.sources, unsure: f.unsure,
		aside: f.aside, lostASource: f.lostASource || slices.ContainsFunc(f.aside, m.lostForItsConsumers),
	}
	m.joins++
	m.chains[b.chain].top, m.chains[b.chain].grown, m.of(b).joined = b, m.joins, m.joins
	m.bindAhead(b)
}

// takesNewer reports whether a block's fall would take a chain's blocks from one that came after so many had joined.
func (m *model) takesNewer(first *block, joins int) bool {
	for i, head := range m.supported(func(b *block) bool { return b != first }) {
		if live := m.liveHead(i); head != live && m.of(live.ancestor(head.number+1)).joined > joins {
			return true
		}
	}
	return false
}

// asOf notes, of the blocks from first up, as of when they are about to be rolled back.
func (m *model) asOf(joins int, first *block) {
	for b := m.chains[first.chain].top; b.extends(first); b = b.parent {
		m.of(b).moment = joins
	}
}

// spared reports whether some of a block's sources have fallen, and each was rolled back as of a moment before that block came.
func (m *model) spared(b *block, sources []*block) bool {
	took := func(s *block) bool {
		f := m.of(s)
		return m.fallen(s) && (f.invalid || f.moment == 0 || m.of(b).joined <= f.moment)
	}
	return slices.ContainsFunc(sources, m.fallen) && !slices.ContainsFunc(sources, took)
}

// drop takes the blocks above one off the branch. No answer has named a block that is unread, so it is forgotten, but for what was declared of it.
func (m *model) drop(keep *block) {
	for c := &m.chains[keep.chain]; c.top != keep; c.top = c.top.parent {
		if f := m.of(c.top); f.read || f.condemned {
			f.links = m.ownSources(c.top)
			f.canonical, f.reported, f.declared = false, true, nil
		} else {
			if len(f.unsure) > 0 {
				c.ahead = append(slices.Clip(c.ahead), earlyDeclaration{c.top, f.unsure})
			}
			*f = facts{voided: f.voided}
		}
		c.upsets++
	}
}

// rollBack is drop for blocks that may be live. Their consumers fall with them.
func (m *model) rollBack(keep *block, kind api.Cause) {
	live := m.liveHead(keep.chain)
	if first := live.ancestor(keep.number + 1); first.number > keep.number && m.of(first).read {
		m.blame(kind, first)
		m.fell = slices.Concat(m.fell, live.path()[first.number:])
	}
	m.drop(keep)
	m.invalidate()
}

// invalidate makes some blocks invalid, and then every block that depends on one that is not live.
func (m *model) invalidate(blocks ...*block) {
	for i, head := range m.supported(func(b *block) bool { return !slices.Contains(blocks, b) }) {
		c, fallen := &m.chains[i], m.liveHead(i).path()[head.number+1:]
		if len(fallen) == 0 {
			continue
		}
		for _, b := range fallen {
			m.of(b).invalid, m.of(b).reported = true, true
		}
		m.fell, m.of(fallen[0]).condemned = slices.Concat(m.fell, fallen), true
		if c.upsets++; m.of(fallen[0]).shown {
			c.owed = &rebuild{first: fallen[0], on: head}
		}
	}
}

func (m *model) blame(kind api.Cause, fault *block) { m.cause = cause{kind, fault.place()} }

// nextHeard returns the cause of the core's next notice.
func (m *model) nextHeard() cause {
	if len(m.notices) < len(m.heard) {
		return cause{m.heard[len(m.notices)].Cause, m.heard[len(m.notices)].Fault}
	}
	return cause{kind: "any"}
}

// blameOneOf lets the core choose the block at fault.
func (m *model) blameOneOf(kind api.Cause, blocks []*block) {
	m.blame(kind, blocks[max(0, slices.IndexFunc(blocks, func(b *block) bool { return b.place() == m.nextHeard().fault }))])
}

// inherit gives a notice the cause of an earlier fall. There may have been several, so
// the core chooses, and [TestEveryFallTracesToATrueCause] checks its choice.
func (m *model) inherit() { m.cause, m.late = m.nextHeard(), true }

// finish draws the consequences of an event.
func (m *model) finish() {
	m.settle()
	// A block that an abandon or a batch has just brought back gets its links with the next record that has news. Its digest is one, and it cannot rise before that.
	for m.noteLostSources(); m.endReprieve() || !m.noNews && m.relink(); m.noteLostSources() {
		m.settle()
	}
	for m.upholdAnAbandon() || m.invalidateOvertaken() {
		m.settle()
	}
	m.noteLostSources()
	m.reviewAnnouncements()
	m.announce()
	m.before, m.factsBefore = m.levels(), slices.Clone(m.facts)
	if m.takeDigestsBack() || m.takePartialDigestsBack() || m.noteCompared() || m.noteCaughtUp() {
		m.finish()
	}
}

// announce gives a notice, if anything was blamed.
func (m *model) announce() {
	if m.cause == (cause{}) {
		return
	}
	now := m.levelsAfterFall()
	m.notices = append(m.notices, expectedNotice{m.cause, m.late, m.falls(now)})
	for i := range m.chains {
		if c := &m.chains[i]; c.owed != nil && !c.owed.told {
			c.owed = &rebuild{c.owed.first, c.owed.on, true}
		}
	}
	m.before, m.factsBefore, m.cause, m.late, m.fell = now, slices.Clone(m.facts), cause{}, false, nil
}

// levelsAfterFall leaves finality as it was, for that rises only once the notice is out.
func (m *model) levelsAfterFall() []levels {
	now := m.levels()
	for i := range m.before {
		now[i][api.Finalized] = m.before[i][api.Finalized]
	}
	return now
}

// falls lists each chain that lost a block or a level, or has a rebuild to be told of.
func (m *model) falls(now []levels) (falls []api.Fall) {
	for i, old := range m.before {
		c := m.chains[i]
		fall := api.Fall{ChainID: idOf(i), Old: old.heads(), New: now[i].heads()}
		if c.behind {
			fall.Old.Finalized, fall.New.Finalized = nil, nil
		}
		if replaced := m.replaced(old); len(replaced) > 0 {
			fall.FirstReplaced, fall.LastReplaced, fall.RebuildOn = new(replaced[0].ref()), new(replaced[len(replaced)-1].ref()), new(replaced[0].parent.ref())
			for _, b := range replaced {
				if f := m.of(b); f.digested || m.factsBefore[b.id].digested || f.counted && b.messages() > 0 {
					fall.MessagesLost += hexutil.Uint64(b.messages())
				} else {
					fall.BlocksUncounted++
				}
			}
		}
		if c.owed != nil && !c.owed.told {
			fall.RebuildOn = new(c.owed.on.ref())
			if fall.FirstReplaced == nil {
				fall.FirstReplaced, fall.LastReplaced = new(c.owed.first.ref()), new(cmp.Or(m.offBranch, c.top).ref())
				fall.BlocksUncounted = hexutil.Uint64(fall.LastReplaced.Number + 1 - fall.FirstReplaced.Number)
			}
		} else if c.abandoned != nil && m.cause.kind == api.CauseAbandoned && m.cause.fault.ChainID == idOf(i) {
			fall.RebuildOn = nil
		}
		if fall.FirstReplaced != nil || now[i][api.CrossSafe].number < old[api.CrossSafe].number {
			falls = append(falls, fall)
		}
	}
	return falls
}

// replaced returns the fallen blocks that a notice names. Those above the first must have been read, or they may not be built on it at all.
func (m *model) replaced(old levels) []*block {
	path := old[api.LocalUnsafe].path()
	first := slices.IndexFunc(path, func(b *block) bool { return slices.Contains(m.fell, b) })
	if first < 0 {
		return nil
	}
	return path[first : max(first, int(old[highestRead].number))+1]
}

// exposure rolls a block back in a copy of the model.
func (m *model) exposure(b *block) []api.Fall {
	other := m.clone()
	other.rollBack(b.parent, api.CauseRollback)
	return other.falls(other.levelsAfterFall())
}

func (l levels) heads() api.Heads {
	return api.Heads{
		LocalUnsafe: new(l[highestRead].ref()), CrossUnsafe: new(l[api.CrossUnsafe].ref()),
		CrossSafe: new(l[api.CrossSafe].ref()), Finalized: new(l[api.Finalized].ref()),
	}
}
