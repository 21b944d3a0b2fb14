package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Settlement rules on settlement: its new blocks, a reorganization, and finality.
// The blocks of its record have yet to be given their batches.
func (g *Gate) Settlement(state *safety.State, nodes *Nodes, now time.Time) Ruling {
	agreed := AgreedSettlement(state)
	read := *nodes.readSince(agreed.Revision)
	read.distant = true
	l := g.look(&read, agreed, Settlement{Nodes: nodes}, now)
	record := &safety.Settlement{Revision: agreed.Revision, Base: g.top}
	shown, news := l.newBlocks()
	first := l.replacedFrom(agreed.Final)
	reorganized := first != noBlock && l.proven(&l.replaced, nodes) && !l.inPart()
	if reorganized {
		shown, _ = l.nodes.Concurred(agreed, l.replaced.evidence(0, now))
		record.Replaces, record.Base = g.top, agreed.At(max(first.Number, agreed.Final+1)-1)
		contradictsFinality := first.Number == agreed.Final && shown.Replaces(first)
		if contradictsFinality {
			record.Base = shown.rival(agreed)
		}
		news = shown.Has(record.Base) && agreed.Has(record.Base) && shown.Replaces(first)
	} else {
		record.Finalized = l.finalized()
	}
	for n := record.Base.Number + 1; news && n <= shown.Head().Number; n++ {
		record.Blocks = append(record.Blocks, safety.SettlementBlock{Hash: shown.At(n).Hash})
	}
	record.Whole = g.reread.whole(state, l.nodes, now)
	changesBranch := len(record.Blocks) > 0 || record.Replaces != noBlock
	if changesBranch || record.Finalized != noBlock || record.Whole {
		l.Record = record
	}
	return l.Ruling
}

// inPart reports whether the nodes may have yet to concur on all of a reorganization.
//
// Example: S9 had A's batch. One node shows S9', and another S9' and S10', which posts that batch again. To record S9'
// alone would lower A's cross-safe head for nothing. So the first node gets MaxLag to catch up.
func (l *look) inPart() bool {
	shown, _ := l.nodes.Concurred(l.agreed, Lately(l.now))
	ahead := func(r *Reading) bool { return r.Has(shown.Head()) && r.Head() != shown.Head() }
	return l.nodes.any(Lately(l.now), ahead) && l.nodes.Silent(l.ask(&l.Ask, &l.replaced, MaxLag))
}

// finalized returns an agreed block of settlement that has become final, or zero.
//
// Example: the nodes call S9 final. They are asked again, and now say S10. That proves S9, and S10 is suspected next.
func (l *look) finalized() api.Block {
	assert(l.agreed.isSettlement(), "only settlement's nodes are believed about finality")
	through := func(since time.Time) uint64 {
		number, _ := l.nodes.highest(lastReplies, func(r *Reading) (uint64, bool) {
			number, ok := r.shares(l.agreed.Final, min(l.agreed.Top, r.Finalized), l.agreed.At)
			return number, ok && !r.FinalityAsked.Before(since)
		})
		return number
	}
	suggested, suspected := through(time.Time{}), l.final.About
	stillSuggested := suspected.Number > l.agreed.Final && suspected.Number <= suggested && l.agreed.Has(suspected)
	if !stillSuggested {
		l.final = Suspicion{}
		if suggested <= l.agreed.Final {
			return noBlock
		}
		l.final.note(l.agreed.At(suggested), l.now)
	}
	assert(l.final.About.Number > l.agreed.Final, "finality only rises")
	l.ask(&l.Ask, &l.final, 0)
	if through(l.final.Due(0)) < l.final.About.Number { // What is final stays so, and a reply never grows too old.
		return noBlock
	}
	return l.final.About
}
