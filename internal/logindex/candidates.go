package logindex

import (
	"cmp"
	"slices"
	"time"

	"github.com/meridian-network/belay/message"
)

// candidates has, for each chain, the segments that may be evicted.
type candidates struct {
	index   *Index
	applies func(SegmentID) bool
	minAge  time.Duration
	chains  []*chainCandidates
}

// chainCandidates has a chain's lowest candidate, and the segments above it.
type chainCandidates struct {
	id     message.ChainID
	lowest Tail
	above  []uint64
}

// CandidatesFor returns the segments that a test picks, and that lie some way below their chain's finalized head.
func (x *Index) CandidatesFor(applies func(SegmentID) bool, minAge time.Duration) *candidates {
	q := &candidates{index: x, applies: applies, minAge: minAge}
	for _, chain := range x.Disk.Catalog.chains() {
		if c := (&chainCandidates{id: chain, above: x.Disk.Catalog.Firsts(chain)}); q.advance(c) {
			q.chains = append(q.chains, c)
		}
	}
	return q
}

// advance finds a chain's next candidate, and reports whether there is one. Marks alone take little room, and stay.
func (q *candidates) advance(c *chainCandidates) bool {
	for len(c.above) > 0 {
		id := SegmentOf(c.id, c.above[0])
		if c.above = c.above[1:]; !q.applies(id) {
			continue
		}
		if c.lowest = dated(q.index.Disk.existing(id), id); c.lowest.time != noTime {
			return q.minAge == 0 || q.index.Expiry.IsOlder(c.id, c.lowest.time, q.minAge)
		}
	}
	return false
}

// TakeOldest returns the oldest of any chain.
func (q *candidates) TakeOldest() (oldest Tail, found bool) {
	if len(q.chains) == 0 {
		return oldest, false
	}
	c := slices.MinFunc(q.chains, func(a, b *chainCandidates) int { return cmp.Compare(a.lowest.seen, b.lowest.seen) })
	if oldest = c.lowest; !q.advance(c) {
		q.chains = slices.DeleteFunc(q.chains, func(other *chainCandidates) bool { return other == c })
	}
	return oldest, true
}
