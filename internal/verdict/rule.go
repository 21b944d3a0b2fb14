package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Gate holds one validator's suspicions about one chain, or about settlement. The zero Gate is ready for use.
type Gate struct {
	news, absent, replaced, dipped, displaced, astray, final Suspicion
	// top is the agreed head, since a revision. absent and dipped lapse if it changes, other than by falling.
	top      api.Block
	revision uint64
	// left is set if the nodes had shown the posted block just before astray arose, even if that was never agreed.
	left bool
}

// Ruling is what a validator should do next.
type Ruling struct {
	// Record, unless nil, is to be proposed.
	Record safety.Record
	// Ask and AskSettlement have the times at or after which suspicions want the chain's nodes, and settlement's, asked.
	Ask, AskSettlement []time.Time
}

// look is one look at a gate's suspicions.
type look struct {
	*Gate
	Ruling
	nodes      *Nodes
	agreed     Agreed
	settlement Settlement
	now        time.Time
}

func (g *Gate) look(nodes *Nodes, agreed Agreed, settlement Settlement, now time.Time) *look {
	if top := agreed.At(agreed.Top); top != g.top {
		if top.Number >= g.top.Number || agreed.grown > g.revision {
			g.absent, g.dipped = Suspicion{}, Suspicion{}
		}
		g.top, g.revision = top, agreed.Revision
	}
	return &look{Gate: g, nodes: nodes.readSince(agreed.grown), agreed: agreed, settlement: settlement, now: now}
}

// readSince leaves out the readings from before a revision, which may be older than the one that caused it.
func (n *Nodes) readSince(revision uint64) *Nodes {
	current := *n
	current.Readings = slices.Clone(n.Readings)
	for k, r := range current.Readings {
		if r.Revision < revision {
			current.Readings[k] = new(Reading)
		}
	}
	return &current
}

// Chain rules on the chain with an index.
func (g *Gate) Chain(state *safety.State, index int, nodes *Nodes, settlement Settlement, now time.Time) Ruling {
	c, chain, basis := state.Chain(index), uint32(index), state.Basis(index)
	l := g.look(nodes, AgreedChain(c), settlement, now)
	left := l.leftFrom()
	if shown, _ := l.nodes.Concurred(l.agreed, Lately(now)); left == 0 && !l.agreed.isNew(shown.Head()) {
		left = l.dippedFrom()
	}
	l.nodes = nodes.readSince(l.agreed.Revision) // Only a rollback outlasts the fall of higher blocks.
	displaced, sentBack := l.displacedFrom(), l.sentBack()
	shown, news := l.newBlocks()
	switch posted, _ := c.Conflict(); {
	case displaced > 0, left > 0 && left == posted.Number && l.nodes.Stands(posted, Lately(now)):
		l.Record = &safety.Fall{Chain: chain, Basis: basis, Cause: api.CauseSettlementConflict, First: l.agreed.At(posted.Number)}
	case left > 0 && !c.MayBePosted(l.agreed.At(left)):
		l.Record = &safety.Fall{Chain: chain, Basis: basis, Cause: api.CauseRollback, First: l.agreed.At(left), Last: g.top}
	case sentBack != nil:
		l.Record = &safety.SendBack{Head: *l.head(chain, *sentBack), Settlement: basis.Settlement, RebuildOn: l.agreed.At(l.agreed.Posted)}
	case news && posted == api.Block{}: // A fall that is on its way would take them too, though its batch may be gone by then.
		l.Record = l.head(chain, shown)
	}
	return l.Ruling
}

// Settlement rules on settlement. The blocks of its record have yet to be given their batches.
func (g *Gate) Settlement(state *safety.State, nodes *Nodes, now time.Time) Ruling {
	agreed := AgreedSettlement(state)
	l := g.look(nodes, agreed, Settlement{}, now)
	record := &safety.Settlement{Revision: agreed.Revision, Base: g.top}
	shown, news := l.newBlocks()
	if first := l.replacedFrom(agreed.Final); first != (api.Block{}) {
		shown, _ = l.nodes.Concurred(agreed, Window{Since: later(l.absent.evidence(0, now).Since, l.replaced.Since), Now: now})
		record.Replaces, record.Base = g.top, agreed.At(max(first.Number, agreed.Final+1)-1)
		if rival := shown.rival(agreed); first.Number == agreed.Final && shown.Replaces(first) {
			record.Base = rival // The nodes contradict finality.
		}
		news = shown.Has(record.Base) && agreed.Has(record.Base) && shown.Replaces(first)
	} else {
		record.Finalized = l.finalized()
	}
	for n := record.Base.Number + 1; news && n <= shown.Head().Number; n++ {
		record.Blocks = append(record.Blocks, safety.SettlementBlock{Hash: shown.At(n).Hash})
	}
	whole := func(r *Reading) bool {
		return r.firstFinalized != nil && *r.firstFinalized <= agreed.Final
	}
	record.Whole = state.SettlementStale() && l.nodes.Concur(Lately(now), whole)
	if len(record.Blocks) > 0 || record.Replaces != record.Finalized || record.Whole {
		l.Record = record
	}
	return l.Ruling
}

// newBlocks returns a branch that the nodes show, if it tells the core something and undoes nothing live.
func (l *look) newBlocks() (shown Branch, confirmed bool) {
	w := Lately(l.now)
	w.ForAnswer = l.agreed.settlement == nil && l.agreed.chain.Abandoned() // Frozen nodes must not bring it back.
	shown, any := l.nodes.Concurred(l.agreed, w)
	if !any || !l.agreed.Lacks(shown) {
		l.news = Suspicion{}
		return shown, false
	}
	// A made-up block would later have to be rolled back, so two liars' replies must not add up across a pause.
	// And a node that shows blocks which have fallen may only be trailing.
	late, base := time.Duration(0), shown.base(l.agreed, l.agreed.Top)
	if base != shown.Head() && l.agreed.dropped(shown.At(base.Number+1)) {
		late = MaxLag
	} else if l.nodes.Agree == 1 {
		l.news.note(shown.Head(), l.now)
		return shown, true
	}
	suspected := l.news.About
	confirmed = shown.Has(suspected) && l.nodes.Stands(suspected, l.news.evidence(late, l.now))
	if confirmed || !shown.Has(suspected) || suspected.Number < base.Number {
		l.news.note(shown.Head(), l.now)
	}
	if l.Ask = append(l.Ask, l.news.Due(late)); confirmed {
		shown = shown.upTo(suspected.Number, l.agreed)
	}
	return shown, confirmed
}

// head returns the record which says that a chain shows a branch.
func (l *look) head(chain uint32, shown Branch) *safety.Head {
	head := &safety.Head{Chain: chain, Revision: l.agreed.Revision, Base: shown.base(l.agreed, l.agreed.known)}
	headers := shown.headers[head.Base.Number-shown.first+1:]
	if len(headers) > maxNewBlocks {
		headers, head.Beyond = headers[:maxNewBlocks], shown.Head()
	}
	head.Headers = slices.Clone(headers)
	if r := l.nodes.Readings[0]; l.nodes.Sequencer {
		peak, _ := r.peak.shares(shown.first, shown.Head().Number, shown.At)
		latest, _ := r.shares(shown.first, shown.Head().Number, shown.At)
		head.SequencerShown = max(peak, latest)
		// It may have left a block again by the time that the replicas show it.
		for s := range r.stays {
			if shown.Has(s.tip) {
				head.SequencerShown = max(head.SequencerShown, s.tip.Number)
			}
		}
	}
	return head
}

// leftFrom returns the first of the unposted, live blocks that a chain has left for a rival, or 0.
func (l *look) leftFrom() uint64 {
	first := l.replacedFrom(l.agreed.Posted + 1)
	if l.absent.Since.IsZero() {
		return 0
	}
	if l.AskSettlement = append(l.AskSettlement, l.absent.Due(0)); !l.absent.Unposted(l.settlement, l.now) {
		return 0
	}
	return first.Number
}

// replacedFrom returns the first live block, from a height up, that the nodes have replaced, or zero.
// It times how long that block has been absent, for the rivals may keep changing.
func (l *look) replacedFrom(low uint64) api.Block {
	agreed := l.agreed
	rivalFrom := func(w Window, counts func(*Reading, api.Block) bool) uint64 {
		return max(low, l.nodes.lowest(w, func(r *Reading) (uint64, bool) {
			rival := r.rival(agreed)
			return rival.Number, rival != api.Block{} && counts(r, rival)
		}))
	}
	if l.absent.Since.IsZero() {
		l.absent = Suspicion{About: api.Block{Number: rivalFrom(Lately(l.now), func(*Reading, api.Block) bool { return true })}, Since: l.now}
	}
	if low = max(low, l.absent.About.Number); low <= agreed.Live {
		if through, any := l.nodes.StandsThrough(agreed, Lately(l.now)); any {
			low = max(low, through+1)
		}
	}
	if low > agreed.Live {
		l.absent = Suspicion{}
		return api.Block{}
	}
	l.absent.About = agreed.At(low)
	l.Ask = append(l.Ask, l.absent.Due(RivalLasts), l.absent.Due(MaxLag))
	left := func(r *Reading, rival api.Block) bool { return l.hasLeft(r, agreed.At(max(low, rival.Number)), rival) }
	first := rivalFrom(l.absent.evidence(RivalLasts, l.now), left)
	// These need not be the nodes that raised the suspicion, so each must also answer after the others have.
	if first > agreed.Live || l.replaced.Since.Before(l.absent.Since) {
		l.replaced = Suspicion{}
	}
	if first <= agreed.Live && l.nodes.Agree > 1 {
		l.replaced.note(l.absent.About, l.now)
		l.Ask = append(l.Ask, l.replaced.Due(0))
		first = max(first, rivalFrom(l.replaced.evidence(0, l.now), left))
	}
	if first > agreed.Live {
		return api.Block{}
	}
	return agreed.At(first)
}

// hasLeft reports whether a node's rival shows that its chain has left an agreed block.
//
// A node that never showed the block may only be trailing, on its way to it. It may even have frozen on
// the way: if the rival is known to be the older, if the nodes do not concur on it, or if the block came only from a batch.
func (l *look) hasLeft(r *Reading, b, rival api.Block) bool {
	held, older := r.peak.Has(b), l.agreed.dropped(rival)
	// A node that is told to rebuild may pass through a sibling of its target.
	obeying := l.agreed.Owed != nil && r.Tip == rival && rival.Number == l.agreed.Owed.RebuildOn.Number
	if held && !older && !obeying {
		return true
	}
	late := l.absent.evidence(MaxLag, l.now)
	if first := l.nodes.publishedBy(l.agreed, b.Number, l.now); first.Before(l.now) && r.stay.shown.Before(first) {
		older = true // It had its head before any node had the block.
	}
	if !held && (older || !l.nodes.Stands(rival, late) || !l.agreed.shown(b.Number)) {
		late = l.nodes.moving(late, l.absent.Due(MaxLag))
	}
	return l.nodes.heard(r, late)
}

// dippedFrom returns the first unposted block that the sequencer's node, or with none marked
// Agree nodes, had shown and has long stayed below, or 0. Such a node looks frozen by then, and still counts.
func (l *look) dippedFrom() uint64 {
	first := l.dipped.About.Number
	if first <= l.agreed.Posted || first > l.agreed.Top || l.stayedBelow(Lately(l.now)) > first {
		l.dipped = Suspicion{}
		if first = l.stayedBelow(Lately(l.now)); first > l.agreed.Top {
			return 0
		}
		l.dipped.note(l.agreed.At(first), l.now)
	}
	l.Ask = append(l.Ask, l.dipped.Due(0))
	l.AskSettlement = append(l.AskSettlement, l.dipped.Due(0))
	if !l.dipped.Unposted(l.settlement, l.now) || l.stayedBelow(l.dipped.evidence(0, l.now)) > first {
		return 0
	}
	return first
}

// stayedBelow is the height for [look.dippedFrom] by the replies in a window. It is above every block if there is none.
func (l *look) stayedBelow(w Window) uint64 {
	below := func(deciding *Nodes, hadShown func(*Reading, uint64) bool) uint64 {
		return deciding.lowest(w, func(r *Reading) (uint64, bool) {
			for _, d := range slices.Backward(r.dips) {
				if d.lasted.Total >= dipLasts && r.Tip.Number >= l.agreed.Posted && d.to < l.agreed.Top && hadShown(r, d.to+1) {
					return d.to + 1, true
				}
			}
			return 0, false
		})
	}
	first := below(l.nodes.deciding(l.nodes.Agree), func(r *Reading, number uint64) bool { return l.nodes.hadShown(r, l.agreed, number) })
	// Agree nodes had shown each block that was agreed before a restart. So if all are below it, it does not matter which.
	all := &Nodes{Agree: len(l.nodes.Readings), Readings: l.nodes.Readings}
	return min(first, below(all, func(_ *Reading, number uint64) bool {
		return l.agreed.shown(number) && l.nodes.inherited.Has(l.agreed.At(number))
	}))
}

// displacedFrom returns the first live block that a batch displaces, or 0.
//
// The batch must have been on settlement after that block was published. It may have been dropped before,
// and nodes that trail or have frozen would still show it. Nearly always the block is old, and the nodes have
// just moved to the batch. Otherwise their next block is awaited, if it comes soon or the chain has left the posted block.
func (l *look) displacedFrom() uint64 {
	posted, left := l.agreed.chain.Conflict()
	if l.displaced.note(posted, l.now); posted == (api.Block{}) {
		return 0
	}
	if !l.stillPosted(&l.displaced, l.nodes.publishedBy(l.agreed, posted.Number, l.displaced.Since), left) {
		return 0
	}
	return posted.Number
}

// sentBack returns the branch of a chain that has left its settled blocks and is to be told so, or nil.
// Either it is astray, or it has followed a reorganization that Belay has yet to hear of.
func (l *look) sentBack() *Branch {
	shown, _ := l.nodes.Concurred(l.agreed, Lately(l.now))
	rival := shown.rival(l.agreed)
	if rival == (api.Block{}) || rival.Number > l.agreed.Posted || l.agreed.chain.SentBackFrom(rival) || l.agreed.chain.Forced() {
		l.astray = Suspicion{}
		return nil
	}
	if l.astray.About != rival {
		l.left = slices.ContainsFunc(l.nodes.Readings, func(r *Reading) bool { return r.peak.Has(l.agreed.At(rival.Number)) }) ||
			l.nodes.publishedBy(l.agreed, rival.Number, l.now).Before(l.now)
	}
	l.astray.note(rival, l.now)
	l.Ask = append(l.Ask, l.astray.Due(MaxLag))
	w := l.astray.evidence(MaxLag, l.now)
	if l.agreed.dropped(rival) && l.agreed.dropped(shown.Head()) || l.agreed.Owed != nil && l.agreed.Owed.FirstReplaced == rival {
		w = l.nodes.moving(w, l.astray.Due(MaxLag)) // It has left that block before, or been told to, and the nodes may have frozen on it.
	}
	if !l.stillPosted(&l.astray, l.astray.Since, l.left || l.agreed.shown(rival.Number)) || !l.nodes.Stands(rival, w) || l.agreed.Live > l.agreed.Posted {
		return nil
	}
	return &shown
}

// stillPosted reports whether settlement has held every agreed batch since a block was published.
func (l *look) stillPosted(s *Suspicion, published time.Time, mustMove bool) bool {
	late := max(0, published.Add(MaxLag).Sub(s.Since))
	l.AskSettlement = append(l.AskSettlement, s.Due(late))
	w := s.evidence(late, l.now)
	if mustMove || l.settlement.quick() {
		w = l.settlement.moving(w, published.Add(MaxLag))
	}
	return l.settlement.stands(w)
}

// finalized returns an agreed block of settlement that has become final, or zero.
func (l *look) finalized() api.Block {
	through := func(w Window) uint64 {
		number, _ := l.nodes.highest(w, func(r *Reading) (uint64, bool) {
			number, any := r.shares(l.agreed.Final, min(l.agreed.Top, r.Finalized), l.agreed.At)
			return number, any && !r.FinalityAsked.Before(w.Since)
		})
		return number
	}
	suggested := through(Lately(l.now))
	if b := l.final.About; b.Number <= l.agreed.Final || b.Number > suggested || !l.agreed.Has(b) {
		if l.final = (Suspicion{}); suggested <= l.agreed.Final {
			return api.Block{}
		}
		l.final.note(l.agreed.At(suggested), l.now)
	}
	if l.Ask = append(l.Ask, l.final.Due(0)); through(l.final.evidence(0, l.now)) < l.final.About.Number {
		return api.Block{}
	}
	return l.final.About
}
