package safety_test

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// posting is a batch as the model knows it: the one with an index among a settlement block's.
type posting struct {
	blocks []*block
	in     *block
	index  int
}

// taking is where a chain's batches lead.
type taking struct {
	// head is the settled head, and whole what it was after the last batch that was read to its end.
	head, whole *block
	// next is the posted block at which they stop, if there is one, and unread whether some are missing.
	next   *block
	unread bool
	// counted has the batches that extended the settled head.
	counted []posting
}

func (t taking) pending() bool { return t.next != nil || t.unread }

// postings lists what is known of a chain's batches on a branch of settlement.
func (m *model) postings(chain int, branch *block) (known []posting, unread bool) {
	for _, in := range branch.path() {
		unread = m.of(in).unread&(1<<chain) != 0
		read := 0
		for index, blocks := range in.batches {
			if blocks[0].chain == chain && (!unread || read < m.chains[chain].read) {
				known, read = append(known, posting{blocks, in, index}), read+1
			}
		}
		if unread {
			break
		}
	}
	return known, unread
}

// take follows a chain's batches from its anchor, up to a settlement block. It skips
// invalid blocks, and ignores a batch that does not extend what is settled so far.
func (m *model) take(chain int, branch *block) (t taking) {
	postings, unread := m.postings(chain, branch)
	t.head, t.unread = m.chains[chain].top.ancestor(0), unread
	for _, p := range postings {
		if t.whole = t.head; p.blocks[0].parent != t.head {
			continue
		}
		t.counted = append(t.counted, p)
		for _, b := range p.blocks {
			if m.of(b).invalid || b.misplaced && m.of(p.in).misplaced&(1<<p.index) != 0 {
				break
			}
			if !m.live(b) {
				if t.next = b; chain < len(m.before) && t.whole.number < m.final(chain) {
					t.whole = m.before[chain][api.Finalized] // It was read to its end before a restore reprieved that block.
				}
				return t
			}
			t.head = b
		}
	}
	t.whole = t.head
	return t
}

func (m *model) taken(chain int) taking { return m.take(chain, m.settlement) }

// mayBePosted reports whether some of a block's chain's batches are missing, or one that is not wholly taken has it.
func (m *model) mayBePosted(b *block) bool {
	t := m.taken(b.chain)
	if t.unread || t.next == nil {
		return t.unread
	}
	postings, _ := m.postings(b.chain, m.settlement)
	return m.anyHas(postings, t.counted[len(t.counted)-1], b)
}

// anyHas reports whether some batches, from one of them on, have a block.
func (m *model) anyHas(postings []posting, from posting, b *block) bool {
	for _, p := range postings[slices.IndexFunc(postings, func(p posting) bool { return p.in == from.in && p.index == from.index }):] {
		for _, posted := range p.blocks {
			if posted.misplaced && m.of(p.in).misplaced&(1<<p.index) != 0 {
				break
			} else if posted.ref() == b.ref() {
				return true
			}
		}
	}
	return false
}

func (m *model) settled(chain int) *block { return m.taken(chain).head }

// postedForGood returns the settled head by settlement's finalized block. A batch counts once it has been read to its end.
func (m *model) postedForGood(chain int) *block { return m.take(chain, m.finalized).whole }

func (m *model) seeReorganization(base *block) {
	m.blame(api.CauseSettlementReorg, m.settlement.ancestor(base.number+1))
	m.keepOnlyLinksOf(func(b *block) bool { return m.countsForGood(m.take(b.chain, base)).extends(b) })
	m.settlement = base
	m.upsets++
	for i := range m.chains {
		c, t := &m.chains[i], m.taken(i)
		if c.conflict = t.next; !t.unread {
			c.read = 0
		}
	}
}

// seeSettlement adds blocks, without the batches of the chains that have a bit in omitted.
func (m *model) seeSettlement(head, finalized *block, omitted uint64) {
	for _, in := range head.path()[min(head.number, m.settlement.number)+1:] {
		*m.of(in) = facts{}
		for i := range m.chains {
			if len(in.batchesOf(i)) > 0 && (omitted&(1<<i) != 0 || m.taken(i).unread) {
				m.of(in).unread |= 1 << i
			}
		}
		m.settlement = in
	}
	if finalized.number > m.finalized.number && m.settlement.extends(finalized) {
		m.finalized = finalized
	}
}

// seePosting learns one more batch of an unread settlement block.
func (m *model) seePosting(chain int, in *block) {
	c := &m.chains[chain]
	if c.read++; c.read == len(in.batchesOf(chain)) {
		m.of(in).unread, c.read = m.of(in).unread&^(1<<chain), 0
	}
}

// seeMisplaced ends the batch that put a block in its place. It says nothing of any other batch.
func (m *model) seeMisplaced(b *block) {
	if p, is := m.secondRival(b); is {
		m.of(p.in).misplaced |= 1 << p.index
		return
	}
	for _, p := range m.taken(b.chain).counted {
		if f := m.of(p.in); slices.Contains(p.blocks, b) && f.misplaced&(1<<p.index) == 0 {
			f.misplaced, m.chains[b.chain].conflict = f.misplaced|1<<p.index, nil
			return
		}
	}
}

// settle puts on each branch the posted blocks that displace nothing live, and takes off those that nothing holds there any more.
func (m *model) settle() {
	for i := range m.chains {
		for m.takeNext(i) {
		}
		c, t := &m.chains[i], m.taken(i)
		if t.next != nil && t.next != c.conflict {
			c.upsets++
		}
		c.conflict = t.next
		m.drop(m.highest(i, func(b *block) bool { return t.head.extends(b) || m.of(b).shown || m.live(b) && m.of(b).read }))
		for b := t.head; b != nil; b = b.parent {
			m.of(b).declared, m.of(b).hasDeclared = nil, false
			m.fixUnsure(b)
		}
		if c.owed != nil && c.owed.on.number >= c.owed.first.number && !t.head.extends(c.owed.on) {
			c.owed = nil // It was sent back to a block that is no longer settled.
		}
	}
}

func (m *model) takeNext(chain int) bool {
	switch b := m.taken(chain).next; {
	case b == nil:
		return false
	case m.doomed(b):
		m.skipAsInvalid(b)
	case b.number <= min(m.liveHead(chain).number, m.known(chain).number):
		return false
	default:
		m.drop(b.parent)
		m.join(b)
	}
	return true
}
