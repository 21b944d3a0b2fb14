// Package truth works out, from what the chains did and nothing else, which
// blocks were sound and how safe they were at every moment. It is the
// rules of docs/guarantees/promises.md done the slow way: all is recomputed at each moment.
package truth

import (
	"maps"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
)

// Cut has one block of each chain.
type Cut map[record.ChainID]*Block

// Covers tells whether b is within the cut.
func (c Cut) Covers(b *Block) bool { return b != nil && c[b.Chain] != nil && c[b.Chain].Covers(b) }

// View is the truth from one moment until the next.
type View struct {
	At        record.Time
	Published Cut // settlement too
	Final     *Block
	Settled   Cut
	Canonical Cut
	Level     [4]Cut
	Shown     map[record.Node]common.Hash // the head of each node that is not dead
	Abandoned []record.ChainID
}

// Truth is every block and every view so far.
type Truth struct {
	Blocks map[common.Hash]*Block
	Views  []*View

	holding map[record.Message][]*Block
	open    []*Block // whose fate can still change
	floor   Cut      // the finalized cut
	lost    []*Block // published blocks that a forged rival displaced
}

// New gives a truth that has seen no moment.
func New() *Truth {
	return &Truth{Blocks: map[common.Hash]*Block{}, holding: map[record.Message][]*Block{}, floor: Cut{}}
}

// Now gives the latest view.
func (t *Truth) Now() *View { return t.Views[len(t.Views)-1] }

// Holding gives the blocks that have m's log: several, if it reappeared.
func (t *Truth) Holding(m record.Message) []*Block { return t.holding[m] }

// Index gives the place in Views of the one in force at a time.
func (t *Truth) Index(at record.Time) int {
	return max(1, sort.Search(len(t.Views), func(i int) bool { return t.Views[i].At > at })) - 1
}

// During gives the views in force at some time from one time to another.
func (t *Truth) During(from, to record.Time) []*View {
	return t.Views[t.Index(from) : t.Index(max(from, to))+1]
}

// Apply takes the next moment.
func (t *Truth) Apply(m record.Moment) {
	t.add(m.Built)
	v := &View{At: m.At, Published: Cut{}, Final: t.Blocks[m.Final], Shown: m.Shown, Abandoned: m.Abandoned}
	for chain, hash := range m.Heads {
		v.Published[chain] = t.Blocks[hash]
		t.publish(t.Blocks[hash], m.At)
	}
	if b := t.Blocks[m.Voided]; b != nil {
		b.Voided, b.Doomed = m.At, min(b.Doomed, m.At)
	}
	if m.Contest.Lost {
		t.lost = append(t.lost, t.Blocks[m.Contest.Published])
	}
	for changed := true; changed; changed = t.doom(v) {
		v.Settled = t.Settle(v.Published[record.Settlement], v.At)
		v.Canonical = t.canonical(v)
	}
	v.Level[record.LocalUnsafe] = lowered(v.Canonical, func(b *Block) bool { return b.Doomed != record.Never })
	v.Level[record.CrossUnsafe] = t.Consistent(v.Level[record.LocalUnsafe])
	v.Level[record.CrossSafe] = t.Consistent(v.Settled)
	v.Level[record.Finalized] = t.Consistent(t.Settle(v.Final, v.At))
	if len(t.Views) > 0 && !m.Obeying {
		markRolledBack(t.Now(), v)
	}
	t.floor = v.Level[record.Finalized]
	t.open = slices.DeleteFunc(t.open, func(b *Block) bool {
		return b.Number <= t.floor[b.Chain].Number || b.Unserved && !v.Canonical.Covers(b)
	})
	t.Views = append(t.Views, v)
}

func (t *Truth) add(built []record.Block) {
	for _, r := range built {
		b := &Block{Block: r, Published: record.Never, Posted: record.Never, Doomed: record.Never, Voided: record.Never, RolledBack: record.Never}
		if parent := t.Blocks[r.Parent]; parent != nil {
			// The first child takes over the spare room of its parent's line, so that a long chain needs little memory.
			if b.line = parent.line; len(parent.children) > 0 {
				b.line = slices.Clip(b.line)
			}
			parent.children = append(parent.children, b)
		}
		b.line = append(b.line, b)
		t.Blocks[b.Hash] = b
		for i := range b.Logs {
			t.holding[b.Message(i)] = append(t.holding[b.Message(i)], b)
		}
		if b.Chain == record.Settlement {
			continue
		}
		t.open = append(t.open, b)
		if b.Number == 0 {
			t.floor[b.Chain], b.Posted = b, 0
		}
	}
	var added []*Block
	for _, r := range built {
		added = append(added, t.Blocks[r.Hash])
		t.link(t.Blocks[r.Hash])
	}
	taint(added)
}

func (t *Truth) publish(b *Block, at record.Time) {
	for ; b != nil && b.Published == record.Never; b = b.Below() {
		b.Published = at
		for _, batch := range b.Batches {
			for _, hash := range batch.Blocks {
				t.Blocks[hash].Posted = min(at, t.Blocks[hash].Posted)
				t.publish(t.Blocks[hash], at)
			}
		}
	}
}

// Settle takes the batches up to a settlement block: each only if it extends
// what is settled, and only as far as its first block that was invalid at the time.
func (t *Truth) Settle(head *Block, at record.Time) Cut {
	settled := Cut{}
	for chain, b := range t.floor {
		settled[chain] = b.At(0)
	}
	for _, s := range head.line {
		for _, batch := range s.Batches {
			if batch.Parent != settled[batch.Chain].Hash {
				continue
			}
			for _, hash := range batch.Blocks {
				if t.Blocks[hash].Tainted || t.Blocks[hash].Doomed <= at {
					break
				}
				settled[batch.Chain] = t.Blocks[hash]
			}
		}
	}
	return settled
}

func (t *Truth) canonical(v *View) Cut {
	cut := maps.Clone(v.Settled)
	for chain, settled := range cut {
		head := v.Published[chain]
		if head.Covers(settled) && !slices.Contains(v.Abandoned, chain) && !slices.ContainsFunc(t.lost, head.Covers) {
			cut[chain] = head
		}
	}
	return cut
}

// doom makes one pass over the open blocks, and tells whether it learned anything.
func (t *Truth) doom(v *View) (changed bool) {
	lost := func(s *Block) bool {
		return s.Doomed <= v.At || (s.Published <= v.At && !v.Canonical.Covers(s) && !v.Doubts(s))
	}
	for _, b := range t.open {
		if b.Published > v.At || b.Number == 0 {
			continue
		}
		if b.Doomed > v.At && (b.Tainted || b.Below().Doomed <= v.At || slices.ContainsFunc(b.Sources, lost)) {
			b.Doomed, changed = v.At, true
		}
	}
	return changed
}

// lowered takes off each chain the blocks that must go, which are its highest.
func lowered(ceiling Cut, mustGo func(*Block) bool) Cut {
	cut := Cut{}
	for chain, b := range ceiling {
		for mustGo(b) {
			b = b.Below()
		}
		cut[chain] = b
	}
	return cut
}

// Consistent gives the largest cut under the ceiling whose blocks can all be read, and that has every source of each.
func (t *Truth) Consistent(ceiling Cut) Cut {
	cut := lowered(ceiling, func(b *Block) bool { return b.Unserved })
	outside := func(s *Block) bool { return !cut.Covers(s) }
	for moved := true; moved; {
		moved = false
		for chain, head := range cut {
			for _, b := range head.Above(t.checkedUpTo(cut, chain)) {
				if slices.ContainsFunc(b.Sources, outside) {
					cut[chain], moved = b.Below(), true
					break
				}
			}
		}
	}
	return cut
}

// checkedUpTo spares the finalized blocks, unless the cut is from an earlier time.
func (t *Truth) checkedUpTo(cut Cut, chain record.ChainID) uint64 {
	for _, b := range t.floor {
		if !cut.Covers(b) {
			return 0
		}
	}
	return t.floor[chain].Number
}

func markRolledBack(before, v *View) {
	mark := func(b *Block, standing Cut) {
		for ; !standing.Covers(b) && !v.Doubts(b); b = b.Below() {
			b.RolledBack = min(b.RolledBack, v.At)
		}
	}
	for _, chain := range record.Chains {
		mark(before.Canonical[chain], v.Canonical)
		mark(v.Published[chain], v.Canonical)
	}
	mark(before.Published[record.Settlement], v.Published)
}

// Doubts tells whether a published block differs from a batch whose header no node serves. It is then only in doubt.
func (v *View) Doubts(b *Block) bool {
	return v.Contradicts(b) && v.Settled[b.Chain].Unserved && v.Published.Covers(b)
}

// RestsOnDoubt tells whether a block is in doubt, or depends on one that is.
func (v *View) RestsOnDoubt(b *Block) bool {
	anyUnserved := slices.ContainsFunc(record.Chains, func(c record.ChainID) bool { return v.Settled[c].Unserved })
	return anyUnserved && v.restsOnDoubt(b, map[*Block]bool{})
}

func (v *View) restsOnDoubt(b *Block, seen map[*Block]bool) bool {
	if seen[b] || v.Level[record.CrossUnsafe].Covers(b) {
		return false
	}
	seen[b] = true
	return v.Doubts(b) || v.restsOnDoubt(b.Below(), seen) ||
		slices.ContainsFunc(b.Sources, func(s *Block) bool { return v.restsOnDoubt(s, seen) })
}

// stuck tells whether a chain cannot go on: it is abandoned, no node has its settled head, or its head rests on a doubt.
func (v *View) stuck(chain record.ChainID) bool {
	return slices.Contains(v.Abandoned, chain) || v.Settled[chain].Unserved || v.RestsOnDoubt(v.Published[chain])
}

// Agrees tells whether a status is exactly this view, at every level. A chain that is stuck may show no head.
func (v *View) Agrees(s *record.Status) bool {
	for _, c := range s.Chains {
		for level, cut := range v.Level {
			want, got := cut[c.ChainID], c.Heads[record.Level(level)]
			if want == nil {
				return false
			}
			// Of blocks that no node has, it may show none at local-unsafe.
			read := want.Unserved && got == v.Level[record.CrossUnsafe][c.ChainID].Ref()
			withheld := got.Null() && v.stuck(c.ChainID)
			if got != want.Ref() && !read && !withheld {
				return false
			}
		}
	}
	return len(s.Chains) == len(record.Chains) &&
		s.Settlement.Head == v.Published[record.Settlement].Ref() && s.Settlement.Finalized == v.Final.Ref()
}

// Quiet tells whether every published block is canonical and cross-unsafe, so that no rebuild is owed, but by a chain that is stuck.
func (v *View) Quiet() bool {
	return !slices.ContainsFunc(record.Chains, func(c record.ChainID) bool {
		return !v.stuck(c) && v.Published[c] != v.Level[record.CrossUnsafe][c]
	})
}
