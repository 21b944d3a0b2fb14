package safety

import (
	"cmp"
	"slices"
)

// placedEdge is an edge, with the number of the block that has it.
type placedEdge struct {
	block uint64
	Edge
}

// furthest sums up some edges of one chain, for the search for cycles. It has the one that consumes
// the latest log of each source, in the order of the sources. Of equals it has the first that it was given.
type furthest []placedEdge

// with adds an edge, in place.
func (f furthest) with(e placedEdge) furthest {
	k, found := slices.BinarySearchFunc(f, e.Source, func(kept placedEdge, source uint32) int { return cmp.Compare(kept.Source, source) })
	if !found {
		return slices.Insert(f, k, e)
	}
	if f[k].source().before(e.source()) {
		f[k] = e
	}
	return f
}

func (f furthest) withAll(more furthest) furthest {
	for _, e := range more {
		f = f.with(e)
	}
	return f
}

func furthestOf(b *block) (f furthest) {
	for _, e := range b.Edges {
		f = f.with(placedEdge{b.Number, e})
	}
	return f
}

// indexEdges notes a live block that has gained edges, or has lost them.
func (c *chain) indexEdges(b *block) {
	var leaf *trie
	if len(b.Edges) > 0 && b.Number <= c.live() {
		leaf = &trie{first: b.Number, last: b.Number, furthest: furthestOf(b), edges: len(b.Edges), mostEdges: len(b.Edges)}
	}
	c.edged = c.edged.with(b.Number, leaf)
}

func (u *trie) furthestEdges() furthest {
	if u == nil {
		return nil
	}
	return u.furthest
}
