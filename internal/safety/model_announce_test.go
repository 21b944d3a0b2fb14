package safety_test

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// dropped is an announcement that waits.
type dropped struct{ first, last *block }

// observeAnnouncement is a sequencer's word that it has dropped some blocks.
func (h *harness) observeAnnouncement(first, last *block) observation {
	m, joins := h.model, h.model.joins
	return observation{
		what:   fmt.Sprintf("doubt %v..%v", first, last),
		record: &safety.Announce{Chain: uint32(first.chain), First: first.ref(), Last: last.ref(), Newest: h.state.Newest()},
		stale: func() bool {
			return m.needless(first, last, joins) || slices.Contains(m.chains[first.chain].waiting, dropped{first, last})
		},
		event: func() {
			c := &m.chains[first.chain]
			c.waiting = append(slices.Clip(c.waiting), dropped{first, last})
		},
	}
}

// unposted leaves out an announcement's settled blocks, if its last is on the branch above them.
func (m *model) unposted(a dropped) dropped {
	if settled := m.settled(a.first.chain); settled.extends(a.first) && !settled.extends(a.last) && m.chains[a.first.chain].top.extends(a.last) {
		a.first = a.last.ancestor(settled.number + 1)
	}
	return a
}

// observeUnposted concludes that the blocks of an announcement which waits may fall.
func (h *harness) observeUnposted(a dropped) observation {
	m, joins, outdated := h.model, h.model.joins, h.judge(a.first.chain)
	return observation{
		what:   fmt.Sprintf("rewind %v..%v", a.first, a.last),
		record: &safety.Rewind{Chain: uint32(a.first.chain), First: a.first.ref(), Last: a.last.ref(), Newest: h.state.Newest(), Basis: new(h.state.Basis(a.first.chain))},
		stale: func() bool {
			return outdated() || m.mayBePosted(a.first) || m.chains[a.first.chain].top.extends(a.first) && m.takesNewer(a.first, joins)
		},
		event: func() {
			if !m.needless(a.first, a.last, joins) {
				m.asOf(joins, a.first)
			}
			m.seeRewind(a.first, a.last, joins)
		},
	}
}

// needless reports whether announced blocks are posted, invalid, built upon, or have been announced before.
func (m *model) needless(first, last *block, joins int) bool {
	c := m.chains[first.chain]
	top := c.top
	for _, a := range c.waiting {
		if a.first.number > first.number && top.extends(a.first) {
			top = a.first.parent
		}
	}
	newer := joins > 0 && m.of(top).joined > joins
	builtUpon := top.extends(first) && ((top.number >= last.number || newer) && top != last || m.of(last).seen && !m.of(last).canonical)
	repeated := c.announced != c.announced.without(func(a *announcement) bool { return a.first == first && a.last == last })
	return first.number <= m.settled(first.chain).number || m.of(first).invalid || builtUpon || repeated
}

func (m *model) keep(a dropped) {
	c := &m.chains[a.first.chain]
	c.announced = &announcement{a.first, a.last, c.announced}
	m.stopWaiting(a)
}

func (m *model) stopWaiting(a dropped) {
	c := &m.chains[a.first.chain]
	c.waiting = slices.DeleteFunc(slices.Clone(c.waiting), func(other dropped) bool { return other == a })
}

func (m *model) reviewAnnouncements() {
	for i := range m.chains {
		for _, a := range m.chains[i].waiting {
			switch f := m.of(a.first); {
			case m.needless(a.first, a.last, 0):
				if m.stopWaiting(a); f.canonical {
					m.chains[i].upsets++
				}
				if rest := m.unposted(a); rest != a && !m.needless(rest.first, rest.last, 0) && !slices.Contains(m.chains[i].waiting, rest) {
					m.chains[i].waiting = append(m.chains[i].waiting, rest)
				}
			case !f.canonical && f.reported && !m.mayBePosted(a.first):
				m.keep(a)
			}
		}
	}
}

// unannounced returns the highest block under top that no waiting announcement holds back, while the chain shows tip.
func (m *model) unannounced(top, tip *block) *block {
	c := m.chains[tip.chain]
	for _, a := range c.waiting {
		for (tip == a.last || tip.number < a.last.number) && !m.of(top).canonical && top.extends(a.first) {
			top = top.parent
		}
	}
	return top
}

// inDoubt reports whether a live block is about to fall, by what has been recorded.
func (m *model) inDoubt(b *block) bool {
	c, t := m.chains[b.chain], m.taken(b.chain)
	announced := slices.ContainsFunc(c.waiting, func(a dropped) bool { return b.extends(a.first) })
	return !t.head.extends(b) && (t.pending() || c.abandoned != nil || announced)
}

// lostItsBatch returns an abandoned chain's first block that is no longer posted, or nil.
func (m *model) lostItsBatch(chain int) *block {
	c, settled := m.chains[chain], m.settled(chain)
	first := m.liveHead(chain).ancestor(settled.number + 1)
	if c.abandoned == nil || c.stale || first == settled || !c.abandoned.forced && m.mayBePosted(first) {
		return nil
	}
	return first
}

// observeLostBatch concludes that such a block is unposted.
func (h *harness) observeLostBatch(first *block) observation {
	m, chain := h.model, first.chain
	abandoned, joins, settlement := m.chains[chain].abandoned, m.joins, m.upsets
	notice, _ := h.state.Chain(chain).Abandonment()
	return observation{
		what:   fmt.Sprintf("%v has lost its batch", first),
		record: &safety.Fall{Chain: uint32(chain), Settlement: h.state.Basis(chain).Settlement, First: first.ref(), Newest: h.state.Newest(), Abandon: notice},
		stale: func() bool {
			c := m.chains[chain]
			return c.abandoned == nil || c.abandoned != abandoned || c.grown > joins || m.upsets != settlement || m.lostItsBatch(chain) != first || m.mayHaveBeenFinal(first) ||
				m.takesNewer(first, joins)
		},
		event: func() { m.asOf(joins, first); m.rollBack(first.parent, api.CauseAbandoned) },
	}
}
