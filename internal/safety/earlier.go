package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// earlierOrdering is baa0000's search for a cycle, which follows every edge in turn. Where one digest closes several cycles,
// [ordering] may find another of them. So this one serves [State.ApplyEarlier], under which the same blocks must be blamed as were.
type earlierOrdering struct {
	ordering
	time uint64
}

// earlierCircle returns the chains on the cycle that baa0000 found. Their cursors are at the edges on it.
func (r *ordering) earlierCircle(i int, b *block) []int {
	r.cursors[i] = &cursor{block: b.Number, edges: b.Edges}
	search := earlierOrdering{ordering: *r, time: b.Time}
	return search.through(i, position{b.Number, b.Edges[len(b.Edges)-1].Log})
}

func (r *earlierOrdering) through(i int, to position) (circle []int) {
	c := r.cursorAt(i, to.block)
	for c.seekEdge(&r.chains[i], to) {
		if c.stopped {
			return r.stopped[slices.Index(r.stopped, i):]
		}
		c.at, c.stopped, r.stopped = placedEdge{c.block, c.edges[0]}, true, append(r.stopped, i)
		if circle := r.through(int(c.at.Source), c.at.source()); circle != nil {
			return circle
		}
		c.stopped, r.stopped, c.edges = false, r.stopped[:len(r.stopped)-1], c.edges[1:]
	}
	return nil
}

// cursorAt returns a chain's cursor. A new one stands before the chain's first block at the timestamp, which it finds from another such block.
func (r *earlierOrdering) cursorAt(i int, block uint64) *cursor {
	if r.cursors[i] == nil {
		c := &r.chains[i]
		for block > c.Heads[api.CrossUnsafe] && c.at(block).Time == r.time {
			block--
		}
		r.cursors[i] = &cursor{block: max(block, c.Heads[api.CrossUnsafe])}
	}
	return r.cursors[i]
}

// seekEdge moves to the chain's next edge, and reports whether there is one at or before a log.
func (c *cursor) seekEdge(of *chain, to position) bool {
	for len(c.edges) == 0 && c.block < to.block {
		c.block++
		c.edges = of.at(c.block).Edges
	}
	return len(c.edges) > 0 && !to.before(position{c.block, c.edges[0].Log})
}
