package safety_test

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// dropped is an announcement that waits. If it is only a doubt, no block falls by it.
type dropped struct {
	first, last *block
	doubt       bool
}

func (a dropped) String() string {
	if a.doubt {
		return fmt.Sprintf("%v..%v, only as a doubt", a.first, a.last)
	}
	return fmt.Sprintf("%v..%v", a.first, a.last)
}

// observeAnnouncement is a sequencer's word that it has dropped some blocks, or a validator's that a head has long been below them.
func (h *harness) observeAnnouncement(a dropped) observation {
	m, joins := h.model, h.model.joins
	return observation{
		what:   fmt.Sprintf("doubt %v", a),
		record: &safety.Announce{Chain: uint32(a.first.chain), First: a.first.ref(), Last: a.last.ref(), Newest: h.state.Newest(), Doubt: a.doubt},
		stale:  func() bool { return m.needless(a, joins) || m.waits(a) },
		event:  func() { m.wait(a) },
	}
}

// observeNarrowing puts an announcement's later blocks, or a doubt, in its place. A fall of the whole must then be concluded afresh.
func (h *harness) observeNarrowing(was, rest dropped) observation {
	m := h.model
	return observation{
		what:   fmt.Sprintf("narrow %v to %v", was, rest),
		record: &safety.Announce{Chain: uint32(was.first.chain), Was: was.first.ref(), First: rest.first.ref(), Last: rest.last.ref(), Doubt: rest.doubt},
		stale: func() bool {
			return !m.waits(was) || rest == was || !rest.first.extends(was.first) || !m.chains[was.first.chain].top.extends(rest.first)
		},
		event: func() {
			m.stopWaiting(was)
			m.wait(rest)
			m.chains[was.first.chain].upsets++
		},
	}
}

func (m *model) waits(a dropped) bool { return slices.Contains(m.chains[a.first.chain].waiting, a) }

func (m *model) wait(a dropped) {
	if c := &m.chains[a.first.chain]; !m.waits(a) {
		c.waiting = append(slices.Clip(c.waiting), a)
	}
}

// mayFall returns the announcements of a chain that wait for settlement's word.
func (m *model) mayFall(chain int) []dropped {
	return slices.DeleteFunc(slices.Clone(m.chains[chain].waiting), func(a dropped) bool { return a.doubt })
}

// compareAwaited holds what waits for the gate against the model, as the gate acts on nothing else.
func (h *harness) compareAwaited(chain int) {
	var want []safety.Rewind
	for _, a := range h.model.chains[chain].waiting {
		want = append(want, safety.Rewind{Chain: uint32(chain), First: a.first.ref(), Last: a.last.ref(), Doubt: a.doubt})
	}
	c := h.state.Chain(chain)
	if !slices.Equal(c.Announcements(), want) {
		h.t.Fatalf("the core has %+v waiting, and should have %v", c.Announcements(), h.model.chains[chain].waiting)
	}
	lost := h.model.lostItsBatch(chain)
	h.same("the block that has lost its batch", c.Unsettled(), lost.ref())
	h.same("whether a fall is awaited", c.AwaitsFall(), lost != nil || len(h.model.mayFall(chain)) > 0)
}

// unposted leaves out an announcement's settled blocks, if its last is on the branch above them.
func (m *model) unposted(a dropped) dropped {
	if settled := m.settled(a.first.chain); !a.doubt && settled.extends(a.first) && !settled.extends(a.last) && m.chains[a.first.chain].top.extends(a.last) {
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
			if !m.needless(a, joins) {
				m.asOf(joins, a.first)
			}
			m.seeRewind(a.first, a.last, joins)
		},
	}
}

// needless reports whether announced blocks are posted, invalid, built upon, or have been announced before.
func (m *model) needless(named dropped, joins int) bool {
	first, last := named.first, named.last
	c := m.chains[first.chain]
	top := c.top
	for _, a := range c.waiting {
		if a.first.number > first.number && top.extends(a.first) {
			top = a.first.parent
		}
	}
	newer := joins > 0 && m.of(top).joined > joins
	builtUpon := top.extends(first) && ((top.number >= last.number || newer) && top != last || m.of(last).seen && !m.of(last).canonical)
	repeated := !named.doubt && c.announced != c.announced.without(func(a *announcement) bool { return a.first == first && a.last == last })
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

// reviewAnnouncements goes on until no more change.
func (m *model) reviewAnnouncements() {
	for i := range m.chains {
		for last := []dropped(nil); !slices.Equal(m.chains[i].waiting, last); {
			last = m.chains[i].waiting
			m.reviewOnce(i)
		}
	}
}

func (m *model) reviewOnce(i int) {
	for _, a := range m.chains[i].waiting {
		switch f := m.of(a.first); {
		case m.needless(a, 0):
			if m.stopWaiting(a); f.canonical {
				m.chains[i].upsets++
			}
			if rest := m.unposted(a); rest != a && !m.needless(rest, 0) {
				m.wait(rest)
			}
		case !f.canonical && a.doubt:
			m.stopWaiting(a)
		case !f.canonical && f.reported && !m.mayBePosted(a.first):
			m.keep(a)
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
	return h.untilLapse(chain, observation{
		what:   fmt.Sprintf("%v has lost its batch", first),
		record: &safety.Fall{Chain: uint32(chain), Settlement: h.state.Basis(chain).Settlement, First: first.ref(), Newest: h.state.Newest(), Abandon: notice},
		stale: func() bool {
			c := m.chains[chain]
			return c.abandoned == nil || c.abandoned != abandoned || c.grown > joins || m.upsets != settlement || m.lostItsBatch(chain) != first || m.mayHaveBeenFinal(first) ||
				m.takesNewer(first, joins)
		},
		event: func() { m.asOf(joins, first); m.rollBack(first.parent, api.CauseAbandoned) },
	})
}
