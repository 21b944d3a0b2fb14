package safety_test

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// dropped is an announcement that waits.
type dropped struct{ first, last *block }

func (a dropped) String() string { return fmt.Sprintf("%v..%v", a.first, a.last) }

// observeAnnouncement is a sequencer's word that it has dropped some blocks.
func (h *harness) observeAnnouncement(a dropped) observation {
	m, chain := h.model, a.first.chain
	number := m.chains[chain].lastNumber + 1
	return observation{
		what:   fmt.Sprintf("doubt %v", a),
		record: &safety.Announce{Chain: uint32(chain), First: a.first.ref(), Last: a.last.ref(), Number: number},
		stale:  func() bool { return number <= m.chains[chain].lastNumber },
		event:  func() { m.chains[chain].lastNumber = number; m.wait(a) },
	}
}

// observeUnsent is the same, with its word that the batcher never had them.
func (h *harness) observeUnsent(a dropped) observation {
	m, chain, o := h.model, a.first.chain, h.observeAnnouncement(a)
	waits := o.event
	o.what, o.record.(*safety.Announce).Unsent = fmt.Sprintf("unsent %v", a), true
	o.event = func() {
		waits()
		settled := m.settled(chain)
		catchingUp := m.chains[chain].stale || m.mayHavePostedMore(chain)
		if a.last.number <= settled.number || m.awaitsBatches(a) || catchingUp || m.needless(a) {
			return
		}
		waiting, rest := m.chains[chain].waiting, m.unposted(a)
		seemsPosted := settled.extends(a.first) && a.first.number > m.final(chain)
		m.dropUnagreed(rest.first)
		m.dropUnagreed(rest.last)
		m.seeRewind(a)
		if seemsPosted {
			m.chains[chain].waiting = waiting
			m.stopWaiting(rest)
		}
	}
	return o
}

func (m *model) waits(a dropped) bool { return slices.Contains(m.chains[a.first.chain].waiting, a) }

func (m *model) wait(a dropped) {
	if c := &m.chains[a.first.chain]; !m.waits(a) {
		c.waiting = append(slices.Clip(c.waiting), a)
	}
}

// mayFall returns the announcements of a chain that wait for settlement's word.
func (m *model) mayFall(chain int) []dropped { return m.chains[chain].waiting }

// compareAwaited holds what waits for the gate against the model, as the gate acts on nothing else.
func (h *harness) compareAwaited(chain int) {
	var want []safety.Rewind
	for _, a := range h.model.chains[chain].waiting {
		want = append(want, safety.Rewind{Chain: uint32(chain), First: a.first.ref(), Last: a.last.ref()})
	}
	c := h.state.Chain(chain)
	if !slices.Equal(c.Announcements(), want) {
		h.t.Fatalf("the core has %+v waiting, and should have %v", c.Announcements(), h.model.chains[chain].waiting)
	}
	lost := h.model.lostItsBatch(chain)
	h.same("the block that has lost its batch", c.Unsettled(), lost.ref())
	h.same("whether a fall is awaited", c.AwaitsFall(), lost != nil || len(h.model.mayFall(chain)) > 0)
}

// unposted leaves out an announcement's settled blocks, and all but its last if that is not on the branch.
func (m *model) unposted(a dropped) dropped {
	if settled := m.settled(a.first.chain).number; a.first.number <= settled && a.last.number > settled {
		if a.first = a.last; m.of(a.last).canonical {
			a.first = a.last.ancestor(settled + 1)
		}
	}
	return a
}

// isAnnounced reports whether a block of the branch would fall by an announcement that waits.
func (m *model) isAnnounced(b *block) bool {
	return slices.ContainsFunc(m.chains[b.chain].waiting, func(a dropped) bool {
		first := m.unposted(a).first
		return first.number > m.settled(b.chain).number && b.extends(first)
	})
}

// awaitsBatches reports whether a batch that is yet to be taken may have an announcement's unposted blocks.
func (m *model) awaitsBatches(a dropped) bool {
	return a.last.number > m.settled(a.last.chain).number && m.mayBePosted(m.unposted(a).first)
}

// observeUnposted concludes that the blocks of an announcement which waits may fall.
func (h *harness) observeUnposted(a dropped) observation {
	m, joins, outdated := h.model, h.model.joins, h.judge(a.first.chain)
	invalidates := func() bool { first := m.unposted(a).first; return m.of(first).canonical && m.isAnnounced(first) }
	return observation{
		what:   fmt.Sprintf("rewind %v..%v", a.first, a.last),
		record: &safety.Rewind{Chain: uint32(a.first.chain), First: a.first.ref(), Last: a.last.ref(), Newest: h.state.Newest(), Basis: new(h.state.Basis(a.first.chain))},
		stale: func() bool {
			return outdated() || !m.waits(a) || m.awaitsBatches(a) || (invalidates() && m.takesNewer(m.unposted(a).first, joins))
		},
		event: func() {
			if invalidates() {
				m.asOf(joins, m.unposted(a).first)
			}
			m.seeRewind(a)
		},
	}
}

// needless reports whether announced blocks are final or invalid, or the last has a sound child that is not announced.
func (m *model) needless(a dropped) bool {
	child := m.liveHead(a.last.chain).ancestor(a.last.number + 1)
	names := func(other dropped) bool {
		first := m.unposted(other).first
		return first.number > m.settled(first.chain).number && child.extends(first) && other.last.number >= child.number
	}
	builtUpon := child.parent == a.last && a.last.number >= m.final(a.last.chain) && !slices.ContainsFunc(m.chains[a.last.chain].waiting, names)
	return (m.of(a.first).invalid && m.knownToHaveFallen(a.first)) || builtUpon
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
		case m.needless(a):
			m.stopWaiting(a)
		case !f.canonical && f.reported && m.knownToHaveFallen(a.first) && !m.mayBePosted(a.first):
			m.keep(a)
		}
	}
}

// unannounced returns the highest block under top that no waiting announcement holds back, while the chain shows tip.
func (m *model) unannounced(top, tip *block) *block {
	c := m.chains[tip.chain]
	for _, a := range c.waiting {
		if a.first.number <= m.settled(tip.chain).number {
			continue
		}
		for (tip == a.last || tip.number < a.last.number) && !m.of(top).canonical && top.extends(a.first) {
			top = top.parent
		}
	}
	return top
}

// inDoubt reports whether a live block is about to fall, by what has been recorded.
func (m *model) inDoubt(b *block) bool {
	c, t := m.chains[b.chain], m.taken(b.chain)
	return !t.head.extends(b) && (t.pending() || c.abandoned != nil || m.isAnnounced(b))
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
	return h.untilRetraction(chain, observation{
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
