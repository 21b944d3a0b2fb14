package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// displaces reports whether settling b would take the place of a canonical block that is not invalid.
func (b *block) displaces() bool {
	c, i := b.chain, int(b.number-b.chain.base)
	return i < len(c.canonical) && c.canonical[i-1] == b.parent && c.canonical[i] != b && !c.canonical[i].invalid
}

// vouch decides, if it can yet, whether a posted block that would displace a published one is
// sound. Only then does its batch overrule. It reports whether it has decided.
func (r *replay) vouch(b *block) bool {
	refuted, known := b.wrong || b.consumesItself(), b.parent.level >= api.CrossUnsafe
	for _, n := range b.needs {
		source := n.source()
		switch {
		case n.chain == b.chain:
			refuted = refuted || n.number <= b.number && !slices.ContainsFunc(slices.Collect(n.blocks(n.all)), func(own *block) bool { return own.under(b) })
			known = known && n.number <= b.number
		case source != nil:
			known = known && source.level >= api.CrossUnsafe
		default:
			refuted, known = refuted || (n.lost() != nil || n.passedBy(n.chain.tip())) && !n.mayYetBeMet(r.now), false
		}
	}
	if refuted {
		b.appeared = min(b.appeared, r.now)
		r.condemn(&fall{block: b, witnesses: b.sourceChains(), unpublished: b.published == never}, api.CauseInvalidMessage)
	}
	b.vouched = known && !refuted
	return known || refuted
}

func (b *block) consumesItself() bool {
	for _, m := range b.ring {
		if m.Chain == b.chain.index && m.Number == b.number && m.LogIndex >= m.At {
			return true
		}
	}
	return false
}

func (b *block) sourceChains() (chains []*chain) {
	for _, n := range b.needs {
		if !slices.Contains(chains, n.chain) {
			chains = append(chains, n.chain)
		}
	}
	return chains
}

// disputedSince returns since when a posted rival has stood against b, all through w, or never.
func (b *block) disputedSince(w window) moment {
	if f := b.staleFall(w); f != nil && f.cascade.cause == api.CauseSettlementConflict && f.cascade.chain == b.chain {
		return f.at
	}
	if during := b.chain.disputes.during(w); len(during) == 1 {
		if rival := during[0].value; rival != nil && b.number >= rival.number && !rival.under(b) {
			return during[0].at
		}
	}
	return never
}
