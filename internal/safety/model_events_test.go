package safety_test

import (
	"maps"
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
	was, facts := *c, slices.Clone(m.facts)
	m.follow(c, tip)
	m.settle()
	if c.owed != nil && was.owed != nil && *c.owed == *was.owed {
		c.owed = was.owed
	}
	if *c != was || !slices.EqualFunc(facts, m.facts[:len(facts)], sameStanding) {
		c.news++
	}
}

func (m *model) follow(c *modelChain, tip *block) {
	final, cause := m.final(tip.chain), api.CauseRollback
	c.published, c.abandoned, m.justHeard = tip, false, tip
	height := max(final, fork(tip, c.top).number)
	if m.show(c, height); c.shown < height {
		return
	}
	if rival := m.rival(tip.chain); rival != nil && tip.extends(rival) {
		cause = api.CauseSettlementConflict
	}
	settled, shared := m.settled(tip.chain), fork(tip, c.top)
	top := settled
	if tip.extends(settled) {
		for top = tip; !m.of(top).canonical && (m.of(top).reported || m.underAnnouncement(top)); {
			top = top.parent
		}
	}
	c.shown = max(final, shared.number)
	m.switchTo(top, cause)
	if tip.extends(settled) {
		m.show(c, top.number)
	}
	c.announced = c.announced.without(func(a *announcement) bool {
		return a.last.number <= final || c.top.extends(a.first) && a.first.number >= final && c.top.number > a.last.number
	})

	switch {
	case tip.extends(settled):
		m.demand(c, m.firstInvalid(c.top), inherited)
		for b := c.top; !m.live(b); b = b.parent {
			m.of(b).reported = true
		}
		for b := tip; b != top; b = b.parent {
			m.of(b).seen = true
		}
		m.remind(tip, top.number+1)
	case settled.extends(tip) || tip.number < final:
		c.owed = nil
	default:
		m.seeAstray(tip, tip.ancestor(max(shared.number+1, final)))
	}
}

func (m *model) show(c *modelChain, height uint64) {
	c.shown, c.corroborated = height, max(c.corroborated, min(height, m.liveHead(c.top.chain).number))
	for m.takeNext(c.top.chain) {
	}
}

func sameStanding(a, b facts) bool { return a.seen == b.seen && a.invalid == b.invalid }

// seeAstray deals with a chain that has left its settled blocks, from first on.
func (m *model) seeAstray(tip, first *block) {
	c := &m.chains[tip.chain]
	m.announce()
	if first.number > min(m.sound()[tip.chain].number, m.settled(tip.chain).number) {
		if c.owed != nil && c.owed.first != first && !m.of(c.owed.first).canonical {
			c.owed = nil
		}
		m.remind(tip, first.number)
		return
	}
	m.demand(c, &rebuild{first: first, on: m.settled(tip.chain)}, api.CauseSettlementConflict)
	for b := tip; b.number > m.final(tip.chain) && !m.of(b).canonical; b = b.parent {
		m.of(b).seen = true
		m.of(b).reported = m.of(b).reported || !c.owed.told && !m.of(b).invalid
	}
}

// remind has a chain owe again a rebuild that it was told of, if it shows the invalid block.
func (m *model) remind(tip *block, from uint64) {
	c := &m.chains[tip.chain]
	for _, b := range tip.path()[from:] {
		if f := m.of(b); c.owed == nil && f.invalid && f.reported {
			c.owed = &rebuild{b, b.parent, true}
		}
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
	settled := m.settled(first.chain)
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
	settled := m.settled(chain)
	m.blame(api.CauseAbandoned, m.before[chain][api.LocalUnsafe].ancestor(settled.number+1))
	m.switchTo(settled, api.CauseAbandoned)
	c.abandoned, c.retired, c.news, m.abandoning = true, retire, c.news+1, settled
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
	m.invalidate(waiting...)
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
		m.announce()
		m.blame(cause, owed.first)
		c.owed = owed
	}
}

// switchTo makes a block the top of its chain's canonical blocks.
func (m *model) switchTo(top *block, cause api.Cause) {
	c := &m.chains[top.chain]
	shared := fork(c.top, top)
	if first := c.top.ancestor(shared.number + 1); first != shared && m.live(first) {
		m.blame(cause, first)
	}
	for b := c.top; b != shared; b = b.parent {
		if m.live(b) {
			m.left = append(slices.Clip(m.left), b)
		}
		m.of(b).canonical, m.of(b).reported = false, m.of(b).reported || m.live(b)
	}
	c.top, c.shown = shared, min(c.shown, shared.number)
	m.invalidate()
	for _, b := range top.path()[shared.number+1:] {
		f, parent := *m.of(b), *m.of(b.parent)
		reported := f.invalid && f.reported || !f.invalid && parent.invalid && m.of(m.firstInvalid(b.parent).first).reported
		*m.of(b) = facts{seen: true, canonical: true, invalid: f.invalid || parent.invalid, reported: reported}
		if b == c.published {
			c.shown = b.number
		}
	}
	c.top = top
}

// invalidate makes some blocks invalid, and then every block that depends on one that is not live.
func (m *model) invalidate(blocks ...*block) {
	heads := m.supported(func(b *block, _ []bool) bool { return !slices.Contains(blocks, b) })
	for i, head := range heads {
		c := &m.chains[i]
		if first := c.top.ancestor(head.number + 1); first != head && m.live(first) && first.number <= c.shown {
			c.owed = &rebuild{first: first, on: head}
		}
		for b := c.top; b != head; b = b.parent {
			if m.live(b) {
				m.of(b).invalid, m.of(b).reported = true, true
			}
		}
		c.corroborated = min(c.corroborated, head.number)
	}
}

func (m *model) seeDigest(b *block, matches []match, compared uint64, waits map[int]uint64) {
	f := m.of(b)
	waits = maps.Clone(waits)
	for source, number := range f.waits {
		waits[source] = min(waits[source], number)
	}
	f.waits = waits
	f.counted, f.digested, f.compared = true, true, f.compared|compared
	f.matches = slices.Concat(f.matches, matches)
	if slices.ContainsFunc(matches, func(found match) bool { return !m.live(found.source) }) {
		m.blame(inherited, nil)
		m.invalidate(b)
	} else if cycle := m.onCycle(b.time); len(cycle) > 0 {
		if m.cause != "" {
			m.of(b).digested = false // A notice has one cause, so the one in hand goes out first.
			m.announce()
		}
		m.blame(api.CauseCycle, nil)
		m.invalidate(cycle...)
		m.cycled = slices.Concat(m.cycled, cycle)
	}
}

func (m *model) seeRefutation(b *block, cause api.Cause) {
	m.of(b).counted = true
	m.blame(cause, b)
	m.invalidate(b)
}

func (m *model) blame(cause api.Cause, fault *block) {
	if cause == inherited {
		fault = nil
	}
	if m.cause == "" {
		m.cause, m.fault = cause, fault
	}
}

// announce draws the consequences of all that has happened, and gives a notice if anything was blamed.
func (m *model) announce() {
	m.settle()
	now := m.levels()
	for i := range m.chains {
		m.chains[i].corroborated = max(m.chains[i].corroborated, now[i][api.CrossSafe].number)
	}
	if m.cause == "" {
		return
	}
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
	m.before, m.cause, m.abandoning, m.left = now, "", nil, nil
}

// falls lists each chain that lost a block or a level, or has a rebuild to be told of.
func (m *model) falls(now []levels) (falls []api.Fall) {
	for i, old := range m.before {
		c := m.chains[i]
		fall := api.Fall{ChainID: idOf(i), Old: old.heads(), New: now[i].heads()}
		for b := old[api.LocalUnsafe]; !m.live(b) || slices.Contains(m.left, b); b = b.parent {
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
		if m.abandoning != nil && m.abandoning.chain == i && (c.owed == nil || c.owed.told) {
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
