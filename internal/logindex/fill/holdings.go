package fill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// A voter that leaves takes its disk away. Holdings tell whether that disk has the last copy of an unexpired log.

const (
	// listingTimeout is how long a store that does not answer holds up a question about a removal.
	listingTimeout   = 4 * time.Second
	parallelListings = 32
)

// Holdings says which final and entrusted blocks a validator's disk has, or the archive.
type Holdings map[message.ChainID]chainHoldings

type chainHoldings struct {
	Held []span
	// Unlinked has the heights with a block that may be final, though the disk cannot tell. So it is just after a start.
	Unlinked []span
	// Unexpired includes every final or entrusted block that is not known to have expired, held or not.
	Unexpired span
}

// span is the numbers from First to just below End.
type span struct{ First, End uint64 }

// Holdings reads the records of the segments that are not sealed, so it is not for checks.
func (f *Filler) Holdings() (Holdings, error) {
	f.index.Pledge()
	if !f.index.Disk.Catalog.IsComplete() {
		return nil, logindex.ErrUnlisted
	}
	var chains []message.ChainID
	for _, held := range f.chains.Range {
		c := held.(*chainFiller)
		if !f.KnowsFinal(c.id) {
			return nil, logindex.ErrUnlisted
		}
		chains = append(chains, c.id)
	}
	f.listArchive(chains...)
	all := Holdings{}
	for _, id := range chains {
		all[id] = f.holdingsOf(f.chain(id))
	}
	return all, nil
}

// listArchive looks at what the bucket has of some chains. It may have been emptied since the archiver last did.
func (f *Filler) listArchive(chains ...message.ChainID) {
	if f.archive == nil {
		return
	}
	ctx, cancel := context.WithTimeout(f.ctx, listingTimeout)
	defer cancel()
	var listing sync.WaitGroup
	for some := range slices.Chunk(chains, 1+len(chains)/parallelListings) {
		listing.Go(func() {
			for _, chain := range some {
				f.archive.ListAgain(ctx, f.index, chain)
			}
		})
	}
	listing.Wait()
}

func (f *Filler) holdingsOf(c *chainFiller) (h chainHoldings) {
	x := f.index
	final, _ := c.backfill.finalHead()
	if x.Expiry.PassedWholly(c.id) {
		return h
	}
	entrusted, end := f.entrusted(c.id)
	h.Unexpired.End = max(final.Number+1, end)
	for _, first := range x.Disk.Catalog.Firsts(c.id) {
		h.addSegment(x, logindex.SegmentOf(c.id, first))
	}
	if len(h.Held) > 0 {
		lowest := message.Position{ChainID: c.id, BlockNumber: h.Held[0].First}
		if time, known := x.FinalTime(lowest); known && x.Expiry.Passed(c.id, time) {
			h.Unexpired.First = lowest.BlockNumber + 1
		}
	}
	f.seekEntrusted(c) // A reader that is to take a voter's place is asked for nothing else.
	for _, id := range entrusted {
		if x.Disk.Has(id) {
			h.Held = withNumber(h.Held, id.Number)
		}
	}
	if f.archive == nil {
		return h
	}
	for _, first := range x.Digests.Objects(c.id) {
		if x.Archived(logindex.SegmentOf(c.id, first)) {
			h.Held = append(h.Held, span{first, first + logindex.SegmentHeights})
		}
	}
	if status := c.shelf.LastStatus(); status.Top > 0 && x.Expiry.Passed(c.id, status.OldestTime) {
		h.Unexpired.First = max(h.Unexpired.First, status.Lowest+1)
	}
	return h
}

func (h *chainHoldings) addSegment(x *logindex.Index, id logindex.SegmentID) {
	if x.Disk.Catalog.MayBeSealed(id) {
		h.Held = append(h.Held, span{id.First, id.Top() + 1})
		return
	}
	if x.Disk.IsUnread(id) {
		h.Unlinked = append(h.Unlinked, span{id.First, min(id.Top()+1, h.Unexpired.End)})
		return
	}
	for n := id.First; n <= id.Top(); n++ {
		at := logindex.Height{Chain: id.Chain, Number: n}
		if hash, known := x.Final(id.Chain, n); known {
			if x.Disk.Has(logindex.BlockAt(id.Chain, n, hash)) {
				h.Held = withNumber(h.Held, n)
			}
		} else if n < h.Unexpired.End && x.Disk.MayHaveBlockAt(at) {
			h.Unlinked = withNumber(h.Unlinked, n)
		}
	}
}

// withNumber adds a number. Those that are added in order take the fewest spans.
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
