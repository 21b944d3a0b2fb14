package truth

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
)

// Block is a recorded block with its fate. A time is record.Never if the thing did not happen.
type Block struct {
	record.Block
	Sources  []*Block // the other blocks that it drew messages from
	Forged   bool     // a message of its own is wrong
	Circular bool     // a log of its own comes after itself
	Tainted  bool     // it is forged or circular, or rests on such a block

	Published  record.Time // first served as part of a branch, or named by a batch
	Posted     record.Time // first named by a batch
	Doomed     record.Time // invalid from then on
	Voided     record.Time // by an operator
	RolledBack record.Time // first off the canonical chain, other than by obeying

	line     []*Block // by number, from the anchor to this block
	children []*Block
}

// At gives the block of that number on the line that ends in b, or nil.
func (b *Block) At(number uint64) *Block {
	if number > b.Number {
		return nil
	}
	return b.line[number]
}

// Above gives the blocks of b's line that are higher than number.
func (b *Block) Above(number uint64) []*Block { return b.line[min(number, b.Number)+1:] }

// Covers tells whether other is b or an ancestor of it.
func (b *Block) Covers(other *Block) bool { return other != nil && b.At(other.Number) == other }

// Below gives the parent, or nil for an anchor.
func (b *Block) Below() *Block { return b.At(b.Number - 1) }

// Siblings gives the other blocks that have b's parent.
func (b *Block) Siblings() []*Block {
	if b.Below() == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(b.Below().children), func(other *Block) bool { return other == b })
}

// Ref names the block as the wire does.
func (b *Block) Ref() record.Ref {
	return record.Ref{Number: hexutil.Uint64(b.Number), Hash: b.Hash}
}

// String names the block for a reader of findings.
func (b *Block) String() string {
	if b == nil {
		return "a block that never existed"
	}
	return fmt.Sprintf("%d/%d %x", b.Chain, b.Number, b.Hash[:4])
}

// link finds the block's sources, and whether its messages are right.
func (t *Truth) link(b *Block) {
	for i, log := range b.Logs {
		start := position{b, uint64(i)}
		b.Circular = b.Circular || t.comesAfter(start, start, map[position]bool{})
		if log.Consumes == nil {
			continue
		}
		source := t.Blocks[log.From]
		if source == nil || !source.Holds(*log.Consumes) || source.Time > b.Time {
			b.Forged = true
			continue
		}
		if source != b && !slices.Contains(b.Sources, source) {
			b.Sources = append(b.Sources, source)
		}
	}
}

// taint marks the new blocks that could never be sound, whatever happens later.
func taint(blocks []*Block) {
	tainted := func(b *Block) bool { return b != nil && b.Tainted }
	for changed := true; changed; {
		changed = false
		for _, b := range blocks {
			if !b.Tainted && (b.Forged || b.Circular || tainted(b.Below()) || slices.ContainsFunc(b.Sources, tainted)) {
				b.Tainted, changed = true, true
			}
		}
	}
}

type position struct {
	block *Block
	index uint64
}

// comesAfter searches, log by log, among the blocks of one timestamp.
func (t *Truth) comesAfter(p, goal position, seen map[position]bool) bool {
	var before []position
	if p.index > 0 {
		before = append(before, position{p.block, p.index - 1})
	} else if parent := p.block.Below(); parent != nil && parent.Time == p.block.Time && len(parent.Logs) > 0 {
		before = append(before, position{parent, uint64(len(parent.Logs) - 1)})
	}
	log := p.block.Logs[p.index]
	if source := t.Blocks[log.From]; source != nil && source.Time == p.block.Time && source.Holds(*log.Consumes) {
		before = append(before, position{source, log.Consumes.Index})
	}
	return slices.ContainsFunc(before, func(q position) bool {
		if seen[q] {
			return false
		}
		seen[q] = true
		return q == goal || t.comesAfter(q, goal, seen)
	})
}

// Posted tells whether the block is an anchor, or a batch on the view's settlement chain names it.
func (v *View) Posted(b *Block) bool {
	return v.Settled.Covers(b) || slices.ContainsFunc(v.Published[record.Settlement].line, func(s *Block) bool {
		return slices.ContainsFunc(s.Batches, func(batch record.Batch) bool { return slices.Contains(batch.Blocks, b.Hash) })
	})
}

// Contradicts tells whether the view's settled branch has another block in b's place.
func (v *View) Contradicts(b *Block) bool {
	settled := v.Settled[b.Chain]
	return settled != nil && !settled.Covers(b) && !b.Covers(settled)
}

// Restores tells whether a block that was rolled back, with those up to last, is canonical
// again in a way that counts: it is posted, or under a block that was not among them.
func (v *View) Restores(b, last *Block) bool {
	return v.Settled.Covers(b) || v.Canonical.Covers(b) && (last == nil || !last.Covers(v.Canonical[b.Chain]))
}
