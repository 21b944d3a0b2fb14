package fill

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

const maxGaps = 64

// backfill is what remains to be walked of one chain's final blocks.
type backfill struct {
	wake latest.Prompt // there is a new final head
	// given is one more than the number for [Filler.HasFinal], or zero.
	given atomic.Uint64
	// rounds counts the times that it has begun again.
	rounds atomic.Uint64

	mu        sync.RWMutex
	started   bool
	final     api.Block
	finalTime uint64
	gaps      []*gap // disjoint, the newest last
	// walkedTime is the timestamp of the block walked last. All final blocks above it are held.
	walkedTime uint64
	progress   Progress
	// stuckAt is the last block to be walked that every live peer denied.
	stuckAt logindex.BlockID
}

// gap is a run of final blocks to walk by their parent links, from next down to lowest.
type gap struct {
	next   api.Block
	lowest uint64
	// time is the timestamp of next, or of its child.
	time uint64
}

func (g *gap) nextID(chain message.ChainID) logindex.BlockID {
	return logindex.BlockAt(chain, g.next.Number, g.next.Hash)
}

func (g *gap) moveBelow(b logindex.Block) {
	g.next, g.time = api.Block{Number: b.Number - 1, Hash: b.Parent}, b.Time
}

// SetFinal tells the filler a chain's finalized head and its timestamp, and
// marks that block final. All blocks below it are then fetched and marked in
// the background, newest first, until they have expired. At first it must be called for the chain with the earliest timestamp.
func (f *Filler) SetFinal(chain message.ChainID, final api.Block, time uint64) {
	f.index.Expiry.SetFinal(chain, time)
	c := f.chain(chain)
	if c == nil {
		return
	}
	if c.backfill.given.Store(0); time > 0 { // An earlier version took anchors with none, and it is learned later.
		c.backfill.given.Store(final.Number + 1)
	}
	before, started := c.backfill.finalHead()
	if !c.backfill.extend(final, time) {
		return
	}
	f.index.SetFinalHead(chain, final)
	if !started || logindex.ArchivedBelow(final.Number) > logindex.ArchivedBelow(before.Number) {
		c.shelf.WakeWriter()
	}
}

// HasFinal reports whether [Filler.SetFinal] was last given a chain's block with that number, and with a timestamp.
func (f *Filler) HasFinal(chain message.ChainID, number uint64) bool {
	c := f.chain(chain)
	return c != nil && c.backfill.given.Load() == number+1
}

// KnowsFinal reports whether [Filler.SetFinal] has been called for a chain.
func (f *Filler) KnowsFinal(chain message.ChainID) bool {
	_, known := f.index.FinalHead(chain)
	return known
}

// Retire says that a chain's finalized head will never rise again, so that its blocks expire as
// the other chains go on. It comes after [Filler.SetFinal] has been called for every chain.
func (f *Filler) Retire(chain message.ChainID) {
	if c := f.chain(chain); c != nil && f.index.Expiry.Retire(chain) {
		c.shelf.WakeWriter()
	}
}

// FilledBack reports whether a chain's final blocks are held for a span back from the
// finalized head, or else all those above a number, or all that are worth keeping.
func (f *Filler) FilledBack(chain message.ChainID, span time.Duration, above uint64) bool {
	c := f.chain(chain)
	if c == nil {
		return false
	}
	w := &c.backfill
	w.mu.RLock()
	defer w.mu.RUnlock()
	walkedFar := len(w.gaps) == 0 || w.gaps[len(w.gaps)-1].next.Number <= above
	return w.started && (walkedFar || w.finalTime-w.walkedTime >= uint64(span.Seconds()))
}

func (w *backfill) finalHead() (api.Block, bool) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.final, w.started
}

// extend reports whether the final head rose.
func (w *backfill) extend(final api.Block, time uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	g := &gap{next: final, time: time}
	switch {
	case !w.started:
		w.progress = Progress{Number: final.Number, Time: time}
	case final.Number <= w.final.Number:
		return false
	case len(w.gaps) == maxGaps: // swallow the newest; walking held blocks again is cheap
		g.lowest = w.gaps[maxGaps-1].lowest
		w.gaps = w.gaps[:maxGaps-1]
	default:
		g.lowest = w.final.Number + 1
	}
	w.started, w.final, w.finalTime, w.walkedTime = true, final, time, time
	w.gaps = append(w.gaps, g)
	w.wake.Send()
	return true
}

// again has all the final blocks walked once more, as after a start.
func (w *backfill) again() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.started {
		w.gaps = []*gap{{next: w.final, time: w.finalTime}}
		w.progress = Progress{Number: w.final.Number, Time: w.finalTime}
		w.rounds.Add(1)
		w.wake.Send()
	}
}

// newestGap also returns where that gap stands.
func (w *backfill) newestGap() (g *gap, at gap) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if len(w.gaps) == 0 {
		return nil, gap{}
	}
	g = w.gaps[len(w.gaps)-1]
	return g, *g
}

// remaining returns the gaps as they stand, the newest last.
func (w *backfill) remaining() (gaps []gap) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	for _, g := range w.gaps {
		gaps = append(gaps, *g)
	}
	return gaps
}

// passed moves a gap on from b, its next block or an ancestor of that. If b is the last worth keeping,
// that gap and all older ones end there.
func (w *backfill) passed(g *gap, b logindex.Block, last bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.gaps) > 0 && w.gaps[len(w.gaps)-1] == g {
		w.walkedTime = b.Time
	}
	if b.Number < w.progress.Number {
		w.progress.Number, w.progress.Time = b.Number, b.Time
	}
	switch i := slices.Index(w.gaps, g); {
	case i < 0: // swallowed meanwhile
	case last || b.Number == 0:
		w.gaps = slices.Delete(w.gaps, 0, i+1)
		w.progress.Done = true
	case b.Number == g.lowest:
		w.gaps = slices.Delete(w.gaps, i, i+1)
	default:
		g.moveBelow(b)
	}
}

// finalBlock returns the finalized head and its timestamp.
func (w *backfill) finalBlock() (api.Block, uint64) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.final, w.finalTime
}

// skips reports whether a block from one number to just below another has become final since the start, and has yet to be walked.
func (w *backfill) skips(from, below uint64) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return slices.ContainsFunc(w.gaps, func(g *gap) bool { return g.lowest > 0 && max(g.lowest, from) < min(g.next.Number+1, below) })
}

func (w *backfill) noteStuck(at logindex.BlockID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stuckAt = at
}

// mayReach reports whether the walk is on its way down to a height, with no known hole in between.
func (w *backfill) mayReach(at logindex.Height) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	for _, g := range slices.Backward(w.gaps) {
		if g.nextID(at.Chain) == w.stuckAt {
			return false
		} else if g.lowest <= at.Number {
			return at.Number <= g.next.Number
		}
	}
	return false
}

func (w *backfill) report() Progress {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.progress
}
