package logindex

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/message"
)

// A voter that leaves takes its disk away. Holdings tell whether that disk has the last copy of an unexpired log.

// Holdings says which final blocks a validator's disk has, or the archive.
type Holdings map[message.ChainID]chainHoldings

type chainHoldings struct {
	Held []span
	// Unlinked has the heights with a block that may be final, though the disk cannot tell. So it is just after a start.
	Unlinked []span
	// Unexpired includes every final block that is not known to have expired, held or not.
	Unexpired span
}

// span is the numbers from First to just below End.
type span struct{ First, End uint64 }

// Holdings reads the records of the segments that are not sealed, so it is not for checks.
func (f *Filler) Holdings() (Holdings, error) {
	if !f.index.disk.catalog.complete.Load() {
		return nil, errUnlisted
	}
	all := Holdings{}
	for _, held := range f.chains.Range {
		c := held.(*chainFiller)
		if !f.KnowsFinal(c.id) {
			return nil, errUnlisted
		}
		all[c.id] = f.holdingsOf(c)
	}
	return all, nil
}

func (f *Filler) holdingsOf(c *chainFiller) (h chainHoldings) {
	x := f.index
	final, _ := c.backfill.finalHead()
	if x.expiry.passedWholly(c.id) {
		return h
	}
	h.Unexpired.End = final.Number + 1
	for _, first := range x.disk.catalog.firsts(c.id) {
		h.addSegment(x, segmentID{c.id, first})
	}
	if len(h.Held) > 0 {
		lowest := message.Position{ChainID: c.id, BlockNumber: h.Held[0].First}
		if time, known := x.FinalTime(lowest); known && x.expiry.passed(c.id, time) {
			h.Unexpired.First = lowest.BlockNumber + 1
		}
	}
	if x.archive == nil {
		return h
	}
	for _, first := range x.digests.Objects(c.id) {
		if x.archived(segmentID{c.id, first}) {
			h.Held = append(h.Held, span{first, first + segmentHeights})
		}
	}
	if status := c.shelf.status.Load(); status.top > 0 && x.expiry.passed(c.id, status.oldestTime) {
		h.Unexpired.First = max(h.Unexpired.First, status.lowest+1)
	}
	return h
}

func (h *chainHoldings) addSegment(x *Index, id segmentID) {
	if x.disk.catalog.mayBeSealed(id) {
		h.Held = append(h.Held, span{id.first, id.top() + 1})
		return
	}
	for n := id.first; n <= id.top(); n++ {
		at := height{id.chain, n}
		if hash, known := x.Final(id.chain, n); known {
			if _, r := x.disk.find(blockID{at, hash}); r != nil {
				h.Held = withNumber(h.Held, n)
			}
		} else if n < h.Unexpired.End && x.disk.mayHaveBlockAt(at) {
			h.Unlinked = withNumber(h.Unlinked, n)
		}
	}
}

// withNumber adds a number that is above all the spans.
func withNumber(spans []span, n uint64) []span {
	if last := len(spans) - 1; last >= 0 && spans[last].End == n {
		spans[last].End++
		return spans
	}
	return append(spans, span{n, n + 1})
}

// Add adds another validator's holdings.
func (h Holdings) Add(other Holdings) {
	for chain, theirs := range other {
		own := h[chain]
		unexpired := span{max(own.Unexpired.First, theirs.Unexpired.First), max(own.Unexpired.End, theirs.Unexpired.End)}
		h[chain] = chainHoldings{Held: slices.Concat(own.Held, theirs.Held), Unexpired: unexpired}
	}
}

// Everything returns what a disk may have, if it cannot be asked.
func (h Holdings) Everything() Holdings {
	all := Holdings{}
	for chain, own := range h {
		all[chain] = chainHoldings{Held: []span{own.Unexpired}, Unexpired: own.Unexpired}
	}
	return all
}

// Lacked names a block that the other may have and h lacks, and that may not have expired. It is empty if there is none.
func (h Holdings) Lacked(other Holdings) string {
	for chain, theirs := range other {
		own := slices.SortedFunc(slices.Values(h[chain].Held), func(a, b span) int { return cmp.Compare(a.First, b.First) })
		for _, wanted := range slices.Concat(theirs.Held, theirs.Unlinked) {
			next := max(wanted.First, theirs.Unexpired.First, h[chain].Unexpired.First)
			for _, held := range own {
				if held.First <= next {
					next = max(next, held.End)
				}
			}
			if next < wanted.End {
				return fmt.Sprintf("block %d of chain %s", next, chain)
			}
		}
	}
	return ""
}
