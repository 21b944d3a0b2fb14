package fill

import (
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
)

// An unexpired segment is deleted only just after another copy has been read through, as any copy may have been damaged
// since it was last read. That takes a while, so it is not the writer's work. If there is no such copy, the index grows.

const (
	evictPause = time.Second
	// A round that evicts nothing is followed by a pause so many times as long.
	idleRoundFactor = 20
)

// eviction is one ground for deleting a segment.
type eviction struct {
	// applies picks the segments that are worth trying, by what is already known.
	applies func(logindex.SegmentID) bool
	// minAge is how far below its chain's finalized head a segment must lie.
	minAge time.Duration
	// prove returns nil once the other copies have been read through. After errNotHeld, other segments are still tried.
	prove func(logindex.SegmentID) error
	// byPeers is set if those copies are on voters' disks, and onlyIfLow if the budget is not reason enough.
	byPeers, onlyIfLow bool
}

// evictions lists the grounds in the order in which they are used.
func (f *Filler) evictions() []eviction {
	x := f.index
	byVoters := func(copies int) eviction {
		return eviction{
			applies: func(id logindex.SegmentID) bool { return !x.IsUnserved(id.Chain) && len(f.listedAbove(id)) >= copies },
			prove:   func(id logindex.SegmentID) error { return f.proveOnVoters(id, copies) },
			byPeers: true,
		}
	}
	byArchive := func(unserved bool) eviction {
		return eviction{
			applies: func(id logindex.SegmentID) bool { return x.IsUnserved(id.Chain) == unserved && x.Archived(id) },
			prove:   func(id logindex.SegmentID) error { return f.archive.Prove(f.ctx, x, id) },
		}
	}
	spare, second := byVoters(logindex.HoldersPerSegment), byVoters(1)
	spare.minAge, second.onlyIfLow = logindex.EverywhereSpan, true
	// Only the disks could mend a dead chain's object, so its segments outlast those of the others.
	return []eviction{spare, byArchive(false), byArchive(true), second}
}

func (f *Filler) keepEvicting() {
	for pause := evictPause; sleep.For(f.ctx, sleep.Aligned(pause)); {
		f.beginAgainIfDue()
		f.askWhatIsSealed()
		began := time.Now()
		if pause = evictPause; !f.makeRoom(f.evictions()) {
			pause = min(max(pause, idleRoundFactor*time.Since(began)), logindex.PruneInterval)
		}
	}
}

// makeRoom evicts segments while the index is over its budget or its disk is low, and reports whether it has evicted any.
func (f *Filler) makeRoom(grounds []eviction) (evicted bool) {
	if !f.index.Disk.Catalog.IsComplete() {
		return false
	}
	for _, ground := range grounds {
		evicted = f.evictBy(ground) || evicted
	}
	return evicted
}

func (f *Filler) evictBy(ground eviction) (evicted bool) {
	x := f.index
	isDue := func() bool { return x.IsLow() || (x.IsOverBudget() && !ground.onlyIfLow) }
	if !isDue() || (ground.byPeers && x.IsPledged()) {
		return false
	}
	for queue := x.CandidatesFor(ground.applies, ground.minAge); isDue() && f.ctx.Err() == nil; {
		victim, found := queue.TakeOldest()
		if !found {
			break
		}
		err := x.Evict(f.ctx, victim, ground.byPeers, ground.prove)
		if evicted = evicted || err == nil; err != nil && !errors.Is(err, logindex.ErrNotHeld) {
			x.Logger.Debug("segment not evicted", "chain", victim.Last().Chain, "first", victim.Last().First, "err", err)
			break
		}
	}
	return evicted
}
