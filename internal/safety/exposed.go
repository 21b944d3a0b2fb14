package safety

import (
	"encoding/binary"

	"github.com/meridian-network/belay/api"
)

// SourceCounts says how many messages a block consumes from each source. It is pairs of varints: a chain's index, and
// the count. That adds two or three bytes to the forty of a link, and applying a digest never looks inside.
type SourceCounts []byte

// With returns the counts with those of one more source.
func (c SourceCounts) With(source, messages int) SourceCounts {
	return binary.AppendUvarint(binary.AppendUvarint(c, uint64(source)), uint64(messages))
}

// all yields each source's index and count. It stops at bytes that are no pair.
func (c SourceCounts) all(yield func(source, messages uint64) bool) {
	for len(c) > 0 {
		source, first := binary.Uvarint(c)
		if first <= 0 {
			return
		}
		messages, second := binary.Uvarint(c[first:])
		if second <= 0 || !yield(source, messages) {
			return
		}
		c = c[first+second:]
	}
}

// ExposedTally counts the messages that one chain has consumed in blocks that are not yet cross-safe. It keeps its sums
// from one state to the next, as hours of blocks may be unposted. The zero value is ready for use, by one goroutine.
type ExposedTally struct {
	// sums has, by source, the messages in the blocks of counted above its cross-safe head, and up to its Matched.
	// The digests of those are complete.
	sums    []int64
	counted *chain
}

// Count returns those messages, by the index of their source.
func (t *ExposedTally) Count(s *State, index int) []int64 {
	c, old := new(s.chains[index]), t.counted
	sums := make([]int64, len(s.chains))
	if old != nil && c.goesOnFrom(old) {
		copy(sums, t.sums)
		old.addConsumed(sums, -1, old.Heads[api.CrossSafe], c.Heads[api.CrossSafe])
		c.addConsumed(sums, +1, old.Matched, c.Matched)
	} else {
		c.addConsumed(sums, +1, c.Heads[api.CrossSafe], c.Matched)
	}
	t.sums, t.counted = append(t.sums[:0], sums...), c
	c.addConsumed(sums, +1, c.Matched, c.live())
	return sums
}

// goesOnFrom reports whether a chain still has an earlier state's matched blocks, with the same digests,
// and has its cross-safe head among them.
func (c *chain) goesOnFrom(old *chain) bool {
	safe := c.Heads[api.CrossSafe]
	if safe < old.Heads[api.CrossSafe] || safe > old.Matched || c.Matched < old.Matched {
		return false
	}
	was, is := old.at(old.Matched), c.at(old.Matched)
	return is.Block == was.Block && is.Serial == was.Serial && is.Afresh == was.Afresh
}

// addConsumed adds to sums, or with a sign of -1 takes from them, the messages of the digested blocks
// above low and up to high.
func (c *chain) addConsumed(sums []int64, sign int64, low, high uint64) {
	for n := low + 1; n <= high; n++ {
		b := c.slot(n)
		for source, messages := range b.sources().all {
			if b.digested() && source < uint64(len(sums)) {
				sums[source] += sign * int64(messages)
			}
		}
	}
}
