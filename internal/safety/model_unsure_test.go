package safety_test

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/internal/safety"
)

// unsureSource is a declared source that invalidates nothing until it is refuted. until, unless zero, is the model's joins as its consumer was posted.
// late, unless zero, is the same as it was first declared, having fallen already.
type unsureSource struct {
	source      *block
	until, late int
	// dropped is set once an unsent announcement has named the source, which no notice has undone.
	dropped bool
}

func (m *model) unsureOf(sources []*block) (unsure []unsureSource) {
	for _, source := range sources {
		u := unsureSource{source: source}
		if m.knownToHaveFallen(source) {
			u.late = m.joins
		}
		unsure = append(unsure, u)
	}
	return unsure
}

func hasUnposted(unsure []unsureSource, source *block) bool {
	return slices.ContainsFunc(unsure, func(u unsureSource) bool { return u.source == source && u.until == 0 })
}

// leftToMessages reports whether a binding source has been fallen ever since it was declared, and had the logs that the block consumed.
func (h *harness) leftToMessages(b, source *block) bool {
	m, joined := h.model, h.model.of(source).joined
	late := !slices.ContainsFunc(m.of(b).unsure, func(u unsureSource) bool {
		return u.source == source && (u.until == 0 || joined <= u.until) && (u.late == 0 || joined > u.late)
	})
	if m.live(b) {
		h.same(fmt.Sprintf("whether %v declared %v late", b, source), h.state.DeclaredLate(b.chain, b.ref(), linksTo(source)[0]), late)
	}
	return late && b.consumesUpTo(source)
}

func (m *model) knownToHaveFallen(b *block) bool { return m.of(b).seen && !m.live(b) }

// binding returns the unsure sources of a block that have fallen, and have not been back since it was posted.
func (m *model) binding(b *block) (sources []*block) {
	for _, u := range m.of(b).unsure {
		if m.knownToHaveFallen(u.source) && (u.until == 0 || m.of(u.source).joined <= u.until) {
			sources = append(sources, u.source)
		}
	}
	return sources
}

// fixUnsure leaves a posted block only the unsure sources that had fallen as it was posted.
func (m *model) fixUnsure(b *block) {
	var kept []unsureSource
	for _, u := range m.of(b).unsure {
		if u.until > 0 {
			kept = append(kept, u)
		} else if m.knownToHaveFallen(u.source) {
			kept = append(kept, unsureSource{u.source, m.joins, u.late, u.dropped})
		}
	}
	m.of(b).unsure = kept
}

// invalidateOvertaken makes one unposted block invalid whose declared source fell by a notice that its sequencer had not seen.
// The model does not number notices, so it takes the core's word for which one that was.
func (m *model) invalidateOvertaken() bool {
	for i := range m.chains {
		for _, b := range m.liveHead(i).path() {
			overtakes := func(u unsureSource) bool {
				byNotice := m.knownToHaveFallen(u.source) && m.undoneBy(u.source) >= b.nextNotice
				return byNotice || u.dropped && !m.of(u.source).canonical && u.source.number > m.final(u.source.chain)
			}
			if b.nextNotice == 0 || !slices.ContainsFunc(m.of(b).unsure, overtakes) || m.pastDeclaring(b) {
				continue
			}
			if m.cause == (cause{}) || !m.nextHeardInvalidates(b) {
				m.announce()
				m.inherit()
			}
			m.invalidate(b)
			return true
		}
	}
	return false
}

// dropUnagreed marks the declarations so far of a block that its chain has announced, unless a notice is to undo that.
func (m *model) dropUnagreed(source *block) {
	if f := m.of(source); f.canonical || f.reported && m.knownToHaveFallen(source) || m.mayBePosted(source) {
		return
	}
	marked := func(of *block, sources []unsureSource) []unsureSource {
		sources = slices.Clone(sources)
		for k, u := range sources {
			sources[k].dropped = u.dropped || u.source == source && of.nextNotice > 0
		}
		return sources
	}
	for i := range m.chains {
		c := &m.chains[i]
		c.ahead = slices.Clone(c.ahead)
		for k, d := range c.ahead {
			c.ahead[k].sources = marked(d.of, d.sources)
		}
		for _, b := range m.liveHead(i).path() {
			if !m.pastDeclaring(b) {
				m.of(b).unsure = marked(b, m.of(b).unsure)
			}
		}
	}
}

// nextHeardInvalidates reports whether the core makes a block invalid in its next notice.
func (m *model) nextHeardInvalidates(b *block) bool {
	return len(m.notices) < len(m.heard) && m.undoneBy(b) == uint64(m.heard[len(m.notices)].Number)
}

// consumesUpTo reports whether a block had the logs of all another's highest messages of its chain.
func (b *block) consumesUpTo(source *block) bool {
	top := slices.DeleteFunc(slices.Clone(b.logs), func(msg *consumed) bool {
		return msg == nil || msg.from.chain != source.chain || msg.from.number < source.number
	})
	return len(top) > 0 && !slices.ContainsFunc(top, func(msg *consumed) bool { return msg.forged || msg.from.original != source.original })
}

// refuteDeclaration concludes that a source which a block has declared is gone, on the word of that source's nodes.
func (h *harness) refuteDeclaration(b, source *block) observation {
	m, outdated := h.model, h.judge(source.chain)
	return observation{
		what: "refutation of the declaration of " + b.name,
		record: &safety.Refutation{
			Chain: uint32(b.chain), Block: b.ref(), Source: idOf(source.chain), Lost: source.ref(), Basis: new(h.state.Basis(source.chain)),
			Messages: b.messages(), Parent: b.parent.ref().Hash, Declared: true,
		},
		stale: func() bool { return !m.mayLink(b, nil) || !slices.Contains(m.binding(b), source) || outdated() },
		event: func() { m.seeRefutation(b, source) },
	}
}

func (m *model) keepUnsure(b *block, sources []unsureSource) {
	for _, u := range sources {
		if f := m.of(b); u.until > 0 || !hasUnposted(f.unsure, u.source) {
			f.unsure = append(slices.Clip(f.unsure), u)
		}
	}
}

// earlyDeclaration has the sources that were declared for a block before it came.
type earlyDeclaration struct {
	of      *block
	sources []unsureSource
}

func (m *model) bindAhead(b *block) {
	c := &m.chains[b.chain]
	c.ahead = slices.DeleteFunc(slices.Clone(c.ahead), func(d earlyDeclaration) bool {
		if d.of.ref() == b.ref() {
			m.keepUnsure(b, d.sources)
		}
		return d.of.ref() == b.ref()
	})
}

// stillAhead returns a chain's early declarations whose heights are not final.
func (m *model) stillAhead(chain int) []earlyDeclaration {
	return slices.DeleteFunc(slices.Clone(m.chains[chain].ahead), func(d earlyDeclaration) bool { return d.of.number <= m.final(chain) })
}

func (m *model) declaredAhead(b *block) []unsureSource {
	for _, d := range m.chains[b.chain].ahead {
		if d.of.ref() == b.ref() {
			return d.sources
		}
	}
	return nil
}

func (m *model) sourcesThatMayFall(b *block, sources []*block) []*block {
	return slices.DeleteFunc(slices.Clone(sources), func(s *block) bool {
		return s.chain == b.chain || s.number <= m.final(s.chain) && !m.knownToHaveFallen(s)
	})
}

// pastDeclaring reports whether no declaration can matter to a block.
func (m *model) pastDeclaring(b *block) bool {
	return b.number <= m.final(b.chain) || m.of(b).invalid || m.live(b) && (m.complete(b) || m.settled(b.chain).extends(b))
}

// compareSettled checks that a declaration would be acknowledged only if the model holds the block to each of its sources.
func (h *harness) compareSettled(b *block, sources ...*block) (settled bool) {
	m, f := h.model, h.model.of(b)
	settled = (&safety.Declaration{Chain: uint32(b.chain), Block: b.ref(), Links: linksTo(sources...)}).Settled(h.state)
	unrecorded := slices.DeleteFunc(m.sourcesThatMayFall(b, sources), func(s *block) bool {
		return hasUnposted(m.declaredAhead(b), s) || hasUnposted(f.unsure, s)
	})
	h.same(fmt.Sprintf("whether %v's declaration of %v is settled", b, sources), settled, m.pastDeclaring(b) || len(unrecorded) == 0)
	return settled
}

// observeAhead is a sequencer's word on a block, before that or a source is agreed. ok is false if there is nothing to record.
func (h *harness) observeAhead(b *block, sources ...*block) (o observation, ok bool) {
	m := h.model
	record := (&safety.Declaration{Chain: uint32(b.chain), Block: b.ref(), Links: linksTo(sources...), NextNotice: b.nextNotice}).Ahead(h.state)
	late := func() bool { return m.mayHavePostedMore(b.chain) || b.number <= m.settled(b.chain).number }
	isNew := func() bool { return !m.of(b).canonical && !m.of(b).invalid && m.declaredAhead(b) == nil }
	full := func() bool { return len(m.stillAhead(b.chain)) >= 64 }
	if h.compareSettled(b, sources...) || late() || len(m.of(b).unsure) > 0 || !m.live(b) && (!isNew() || full()) {
		h.same("the record of a needless declaration", record, (*safety.Digest)(nil))
		return o, false
	}
	sources = m.sourcesThatMayFall(b, sources)
	h.same("the links declared ahead", record.Unsure, linksTo(sources...))
	b.declares = slices.Concat(b.declares, sources)
	return observation{
		what: fmt.Sprintf("%v declares %v ahead", b, sources), record: record,
		stale: func() bool { return late() || isNew() && full() },
		event: func() {
			if m.live(b) && !m.complete(b) {
				m.keepUnsure(b, m.unsureOf(sources))
			} else if isNew() {
				m.chains[b.chain].ahead = append(m.stillAhead(b.chain), earlyDeclaration{b, m.unsureOf(sources)})
			}
		},
	}, true
}
