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
	c.published, c.abandoned = tip, false
	switch final := m.final(tip.chain); {
	case tip.extends(settled):
		top := tip
		for !m.of(top).canonical && (m.of(top).reported || m.underAnnouncement(top)) {
			top = top.parent
		}
		m.switchTo(top, api.CauseRollback)
		for b := tip; b != top; b = b.parent {
			m.of(b).seen = true
		}
		c.announced = c.announced.without(func(a *announcement) bool {
			return a.last.number <= final || top.extends(a.first) && top.number > a.last.number
		})
		m.demand(c, m.firstInvalid(top), inherited)
		if owed := m.firstInvalid(tip); c.owed == nil && owed != nil {
			c.owed = &rebuild{owed.first, owed.on, true}
		}
		if c.owed != nil && was.owed != nil && *c.owed == *was.owed {
			c.owed = was.owed
		}
	case settled.extends(tip) || tip.number < final:
		m.switchTo(settled, api.CauseRollback)
		c.owed = nil
	default:
		m.switchTo(settled, api.CauseRollback)
		first := tip.ancestor(max(fork(tip, settled).number+1, final))
		m.demand(c, &rebuild{first: first, on: settled}, api.CauseSettlementConflict)
		for b := tip; b.number > final && !m.of(b).canonical; b = b.parent {
			m.of(b).seen = true
			m.of(b).reported = m.of(b).reported || !c.owed.told
		}
	}
	if *c != was {
		c.news++
	}
}

// underAnnouncement reports whether a block rests on one that was announced as dropped, and is no higher than the last of those.
func (m *model) underAnnouncement(b *block) bool {
	dropped := func(named *block) bool { return b.extends(named) && !m.of(named).canonical }
	for a := m.chains[b.chain].announced; a != nil; a = a.earlier {
		if b.number <= a.last.number && (dropped(a.first) || dropped(a.last)) {
			return true
		}
	}
	return false
}

func (a *announcement) without(drop func(*announcement) bool) *announcement {
	if a == nil {
		return nil
	}
	switch earlier := a.earlier.without(drop); {
	case drop(a):
		return earlier
	case earlier != a.earlier:
		return &announcement{a.first, a.last, earlier}
	}
	return a
}

func (m *model) seeRewind(first, last *block) {
	c := &m.chains[first.chain]
	settled, _ := m.settled(first.chain, m.settlement)
	builtUpon := c.top.extends(first) && c.top.number >= last.number && c.top != last
	repeated := c.announced != c.announced.without(func(a *announcement) bool { return a.first == first && a.last == last })
	if first.number <= settled.number || m.of(first).invalid || builtUpon || repeated {
		return
	}
	if c.top.extends(first) {
		m.switchTo(first.parent, api.CauseRollback)
	}
	c.announced, c.news = &announcement{first, last, c.announced}, c.news+1
}

func (m *model) seeAbandon(chain int, retire bool) {
	c := &m.chains[chain]
	owed := c.owed
	settled, _ := m.settled(chain, m.settlement)
	m.blame(api.CauseAbandoned, m.before[chain][api.LocalUnsafe].ancestor(settled.number+1))
	m.switchTo(settled, api.CauseAbandoned)
	c.abandoned, c.retired, c.news, m.abandoning = true, retire, c.news+1, c
	if c.owed == nil {
		c.owed = owed
	}
	var waiting []*block
	for _, other := range m.chains {
		for _, b := range other.top.path() {
			number, waits := m.of(b).waits[chain]
			source := c.top.ancestor(number)
			if waits && m.of(b).compared&(1<<chain) == 0 && (source.number < number || !m.live(source) || !m.of(source).digested) {
				waiting = append(waiting, b)
			}
		}
	}
	m.condemn(waiting...)
}

func (m *model) firstInvalid(top *block) (owed *rebuild) {
	for b := top; !m.live(b); b = b.parent {
		if m.of(b).invalid {
			owed = &rebuild{first: b, on: b.parent}
		}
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
		m.of(b).canonical, m.of(b).reported = false, true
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

func (m *model) seeDigest(b *block, matches []match, compared uint64, waits map[int]uint64) {
	f := m.of(b)
	f.waits = waits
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
	m.before, m.cause, m.abandoning = now, "", nil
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
		if m.abandoning == &m.chains[i] && (c.owed == nil || c.owed.told) {
			fall.RebuildOn = nil
		}
		if fall.FirstReplaced != nil || now[i][api.CrossSafe].number < old[api.CrossSafe].number {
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
