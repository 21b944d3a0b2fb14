package safety_test

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// inherited stands for the cause of a late notice, which is that of an earlier fall.
const inherited api.Cause = "inherited"

type expectedNotice struct {
	cause api.Cause
	// fault is nil where the rules leave a choice.
	fault *block
	falls []api.Fall
}

func (m *model) addChain(anchor *block) {
	m.chains = append(m.chains, modelChain{top: anchor, published: anchor})
	*m.of(anchor) = facts{seen: true, canonical: true, digested: true}
}

func (m *model) final(chain int) uint64 { return m.before[chain][api.Finalized].number }

// seeHead follows a chain: its settled blocks, then what it has published on them.
func (m *model) seeHead(tip *block) {
	c := &m.chains[tip.chain]
	was := *c
	settled, _ := m.settled(tip.chain, m.settlement)
	c.published = tip
	switch final := m.final(tip.chain); {
	case tip.extends(settled):
		m.switchTo(tip, api.CauseRollback)
		m.demand(c, m.firstInvalid(tip), inherited)
	case settled.extends(tip) || tip.number < final:
		m.switchTo(settled, api.CauseRollback)
		c.owed = nil
	default:
		m.switchTo(settled, api.CauseRollback)
		for b := tip; b.number > final; b = b.parent {
			m.of(b).seen = true
		}
		first := tip.ancestor(max(fork(tip, settled).number+1, final))
		m.demand(c, &rebuild{first: first, on: settled}, api.CauseSettlementConflict)
	}
	if *c != was {
		c.news++
	}
}

func (m *model) firstInvalid(top *block) (owed *rebuild) {
	for b := top; m.of(b).invalid; b = b.parent {
		owed = &rebuild{first: b, on: b.parent}
	}
	return owed
}

// demand tells a chain of a rebuild in a notice of its own, unless it has been told.
func (m *model) demand(c *modelChain, owed *rebuild, cause api.Cause) {
	switch {
	case owed == nil:
		c.owed = nil
	case c.owed == nil || c.owed.first != owed.first || c.owed.on != owed.on:
		m.takeAgreeingBatches()
		m.announce()
		m.blame(cause, owed.first)
		c.owed = owed
	}
}

// switchTo makes a block the top of its chain's canonical blocks.
func (m *model) switchTo(top *block, cause api.Cause) {
	c := &m.chains[top.chain]
	shared := fork(c.top, top)
	if shared != c.top {
		if first := c.top.ancestor(shared.number + 1); m.live(first) {
			m.blame(cause, first)
		}
		if m.live(shared) {
			c.owed = nil
		}
	}
	for b := c.top; b != shared; b = b.parent {
		m.of(b).canonical = false
	}
	for _, b := range top.path()[shared.number+1:] {
		*m.of(b) = facts{seen: true, canonical: true, invalid: m.of(b).invalid || m.of(b.parent).invalid}
	}
	c.top = top
	m.condemn()
}

// condemn makes some blocks invalid, and then every block that depends on one that is not live.
func (m *model) condemn(blocks ...*block) {
	heads := m.supported(func(b *block, _ []bool) bool { return !slices.Contains(blocks, b) })
	for i, head := range heads {
		c := &m.chains[i]
		for b := c.top; b != head; b = b.parent {
			if m.live(b) {
				m.of(b).invalid, c.owed = true, &rebuild{first: b, on: b.parent}
			}
		}
	}
}

func (m *model) seeDigest(b *block, matches []match, compared uint64) {
	f := m.of(b)
	f.counted, f.digested, f.compared = true, true, f.compared|compared
	f.matches = slices.Concat(f.matches, matches)
	if slices.ContainsFunc(matches, func(found match) bool { return !m.live(found.source) }) {
		m.blame(inherited, nil)
		m.condemn(b)
	} else if cycle := m.onCycle(b.time); len(cycle) > 0 {
		m.blame(api.CauseCycle, nil)
		m.condemn(cycle...)
	}
}

func (m *model) seeRefutation(b *block, cause api.Cause) {
	m.of(b).counted = true
	m.blame(cause, b)
	m.condemn(b)
}

func (m *model) seeSettlement(head, finalized *block) {
	old := m.settlement
	m.settlement = head
	if !head.extends(old) {
		m.blame(api.CauseSettlementReorg, old.ancestor(fork(old, head).number+1))
		m.takeAgreeingBatches()
		m.announce()
	}
	if head != old || finalized.number > m.finalized.number {
		m.news++
	}
	if finalized.number > m.finalized.number {
		m.finalized = finalized
	}
}

func (m *model) takeAgreeingBatches() {
	for i := range m.chains {
		m.takeAgreeing(i)
	}
}

func (m *model) takeAgreeing(chain int) (head, rival *block) {
	head, rival = m.settled(chain, m.settlement)
	if c := &m.chains[chain]; head.number > c.top.number {
		m.switchTo(head, "")
		c.news++
	}
	return head, rival
}

// settle lets settlement outrank every sequencer.
func (m *model) settle() {
	for again := true; again; {
		again = false
		for i := range m.chains {
			c := &m.chains[i]
			if _, rival := m.takeAgreeing(i); rival != nil {
				first := c.top.ancestor(fork(c.top, rival).number + 1)
				wasLive := m.live(first)
				m.switchTo(rival, api.CauseSettlementConflict)
				if head, _ := m.takeAgreeing(i); wasLive {
					c.owed = &rebuild{first: first, on: head}
				}
				c.news, again = c.news+1, true
			}
		}
	}
}

func (m *model) blame(cause api.Cause, fault *block) {
	if cause == inherited {
		fault = nil
	}
	if m.cause == "" {
		m.cause, m.fault = cause, fault
	}
}

func (m *model) announce() {
	if m.cause == "" {
		return
	}
	now := m.levels()
	for i := range m.before {
		// Finality is no part of a fall: it rises once the notice is out.
		now[i][api.Finalized] = m.before[i][api.Finalized]
	}
	m.notices = append(m.notices, expectedNotice{m.cause, m.fault, m.falls(now)})
	for i := range m.chains {
		if c := &m.chains[i]; c.owed != nil && !c.owed.told {
			c.owed = &rebuild{c.owed.first, c.owed.on, true}
		}
	}
	m.before, m.cause = now, ""
}

// falls lists each chain that lost a block or a level, or has a rebuild to be told of.
func (m *model) falls(now []levels) (falls []api.Fall) {
	for i, old := range m.before {
		c := m.chains[i]
		fall := api.Fall{ChainID: idOf(i), Old: old.heads(), New: now[i].heads()}
		for b := old[api.LocalUnsafe]; !m.live(b); b = b.parent {
			fall.FirstReplaced, fall.RebuildOn = new(b.ref()), new(b.parent.ref())
			fall.LastReplaced = new(old[api.LocalUnsafe].ref())
			if m.of(b).counted {
				fall.MessagesLost += hexutil.Uint64(b.messages())
			}
		}
		if c.owed != nil && !c.owed.told {
			fall.RebuildOn = new(c.owed.on.ref())
			if fall.FirstReplaced == nil {
				fall.FirstReplaced, fall.LastReplaced = new(c.owed.first.ref()), new(c.published.ref())
			}
		}
		if fall.RebuildOn != nil || now[i][api.CrossSafe].number < old[api.CrossSafe].number {
			falls = append(falls, fall)
		}
	}
	return falls
}

// exposure rolls a block back in a copy of the model.
func (m *model) exposure(b *block) []api.Fall {
	other := m.clone()
	other.switchTo(b.parent, api.CauseRollback)
	return other.falls(other.levels())
}

func (l levels) heads() api.Heads {
	return api.Heads{
		LocalUnsafe: new(l[api.LocalUnsafe].ref()), CrossUnsafe: new(l[api.CrossUnsafe].ref()),
		CrossSafe: new(l[api.CrossSafe].ref()), Finalized: new(l[api.Finalized].ref()),
	}
}
