package safety

import (
	"maps"
	"slices"

	"github.com/meridian-network/belay/api"
)

// cursor replays one block's logs. It stops at each edge until the log consumed
// has been replayed. Timestamps rise along a chain, so among the blocks of one
// timestamp a chain's index names its cursor.
type cursor struct {
	number  uint64
	edges   []Edge // those not yet passed
	waiters []int  // cursors stopped at a log of this block
}

// passed reports whether a log has been replayed. A block with no cursor can be
// on no cycle, as far as is known, so it holds nobody up.
func (c *cursor) passed(log uint32) bool {
	return c == nil || len(c.edges) == 0 || log < c.edges[0].Log
}

// findCycles returns the blocks that are on a cycle of logs, by chain. There was
// none before block b of chain i got its edges, so only what b reaches is replayed.
// A block that merely depends on a cycle is left to the cascade.
func (s *State) findCycles(i int, b *block) map[int]uint64 {
	if len(b.Edges) == 0 {
		return nil
	}
	cursors, ready := s.cursorsFrom(i, b)
	for len(ready) > 0 {
		j := ready[len(ready)-1]
		ready = ready[:len(ready)-1]
		c := cursors[j]
		before := len(c.edges)
		for len(c.edges) > 0 && cursors[c.edges[0].Source].passed(c.edges[0].SourceLog) {
			c.edges = c.edges[1:]
		}
		if len(c.edges) < before {
			ready, c.waiters = append(ready, c.waiters...), c.waiters[:0]
		}
		if len(c.edges) > 0 {
			source := cursors[c.edges[0].Source]
			source.waiters = append(source.waiters, j)
		}
	}
	return stuckInCircles(cursors)
}

// cursorsFrom makes a cursor for b and for each block that it reaches by edges,
// and lists their chains.
func (s *State) cursorsFrom(i int, b *block) (cursors []*cursor, chains []int) {
	cursors = make([]*cursor, len(s.chains))
	seen := make([]bool, len(s.chains))
	cursors[i], seen[i] = &cursor{number: b.Number, edges: b.Edges}, true
	chains = []int{i}
	for k := 0; k < len(chains); k++ {
		consumer := s.chains[chains[k]].at(cursors[chains[k]].number)
		for _, edge := range consumer.Edges {
			j := int(edge.Source)
			if seen[j] {
				continue
			}
			seen[j] = true
			if j < len(consumer.Reach) && consumer.Reach[j] > s.chains[j].Heads[api.CrossUnsafe] {
				source := s.chains[j].at(consumer.Reach[j])
				cursors[j] = &cursor{number: source.Number, edges: source.Edges}
				chains = append(chains, j)
			}
		}
	}
	return cursors, chains
}

// stuckInCircles follows each stuck cursor to the one that it waits for, and
// returns those that come back to themselves.
func stuckInCircles(cursors []*cursor) map[int]uint64 {
	circles := map[int]uint64{}
	for start, c := range cursors {
		if c == nil || len(c.edges) == 0 {
			continue
		}
		for j, hops := start, 0; hops < len(cursors); hops++ {
			if j = int(cursors[j].edges[0].Source); j == start {
				circles[start] = c.number
				break
			}
		}
	}
	return circles
}

func (t *step) condemnCycles(blocks map[int]uint64) {
	first := slices.Min(slices.Collect(maps.Keys(blocks)))
	t.condemn(blocks, fate{
		Cause:  api.CauseCycle,
		Origin: t.chains[first].name(blocks[first]),
		Detail: "its logs are on a cycle of messages with one timestamp",
	})
}
