package safety_test

import (
	"slices"

	"github.com/meridian-network/belay/internal/safety"
)

// unsureSource is a declared source that fells nothing until it is refuted. until, unless zero, is the model's joins as its consumer was posted.
type unsureSource struct {
	source *block
	until  int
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
			kept = append(kept, unsureSource{u.source, m.joins})
		}
	}
	m.of(b).unsure = kept
}

// consumesUpTo reports whether a block's highest message of some chain names the height of one of that chain's blocks.
func (b *block) consumesUpTo(source *block) bool {
	var top uint64
	for _, msg := range b.logs {
		if msg != nil && msg.from.chain == source.chain {
			top = max(top, msg.from.number)
		}
	}
	return top == source.number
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
