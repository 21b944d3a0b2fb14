package logindex

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

// A log that this validator lacks is sought in three steps, each in a lane of its own, until one succeeds:
//
//  1. its page, from the peers that should hold it (peerpages.go);
//  2. its page, from the archive (archive.go);
//  3. its whole block, from any peer or from the chain's nodes (fetch.go).
//
// A request may be turned away or fail, so repeat it for as long as the log is missing.

const (
	// For one account: the pages being fetched, and those together with the ones waiting.
	// With a store that takes 30 ms, a block's 5,000 old messages take ten round trips.
	parallelPages, maxPageRequests = 512, 8192
	// unfetchedKept bounds [chainFiller.unfetched].
	unfetchedKept = 4096
	// arrivalPace is how often pages close [Index.Changed]. Thousands may come in a second.
	arrivalPace = 4 * time.Millisecond
)

// Want has a block fetched, from a peer or else from its chain, unless it is
// held or on its way. [Index.Changed] tells when to look again.
func (f *Filler) Want(chain message.ChainID, number uint64, hash common.Hash) {
	f.wantBlock(blockID{height{chain, number}, hash}, Public)
}

// Need is [Filler.Want] for a block that a new block consumes from. No flood of checks can delay it.
func (f *Filler) Need(chain message.ChainID, number uint64, hash common.Hash) {
	f.wantBlock(blockID{height{chain, number}, hash}, Digest)
}

// WantFinal is [Filler.WantLog] for a log of a final block. It ignores a number above the head given to [Filler.SetFinal].
func (f *Filler) WantFinal(at message.Position, asker Asker) (soon bool) {
	return f.WantLog(common.Hash{}, at, asker)
}

// WantLog has enough fetched to compare a claim with the block that has a hash.
//
// It reports whether a page is on its way from a peer, or from a store that answers. No other validator would then be sooner.
func (f *Filler) WantLog(hash common.Hash, at message.Position, asker Asker) (soon bool) {
	id := pageOf(at).in(hash)
	blocks, account := f.laneFor(id.blockID, asker)
	if blocks == nil {
		return false
	}
	if f.index.disk.isDamaged(id.height) { // Only the whole block mends it.
		blocks.request(id.blockID, account)
	}
	if len(f.peers()) > 0 && f.peerLanes[asker.class].request(id, asker.account, asker.wait) {
		return !blocks.has(id.blockID, account) // Otherwise the peers have just failed to give it.
	}
	return f.wantFromArchive(id, asker)
}

func (f *Filler) wantFromArchive(id pageID, asker Asker) (soon bool) {
	a := f.index.archive
	if !id.wantsFinal() || !f.inArchive(id.height) {
		f.wantBlock(id.blockID, asker)
		return false
	}
	if a.failing.Load() { // Do not wait to find that out again.
		f.wantBlock(id.blockID, asker)
		a.lanes[asker.class].request(id, asker.account)
		return false
	}
	return a.lanes[asker.class].request(id, asker.account, asker.wait)
}

// Bypass has the peers or the nodes asked for the block of a log that is in the archive, whether its page is on its way or has been turned away.
func (f *Filler) Bypass(at message.Position, asker Asker) {
	if id := pageOf(at); f.inArchive(id.height) {
		f.wantBlock(id.blockID, asker)
	}
}

func (f *Filler) inArchive(at height) bool {
	return f.archiving(at) != nil && f.index.vouchedFor(at.segment())
}

func (f *Filler) wantBlock(id blockID, asker Asker) {
	if l, account := f.laneFor(id, asker); l != nil {
		l.request(id, account, asker.wait)
	}
}

// laneFor returns the lane that would fetch a block, or nil, and the asker's account there.
func (f *Filler) laneFor(id blockID, asker Asker) (_ *lane[blockID], account common.Hash) {
	c := f.chain(id.chain)
	if c == nil {
		return nil, account
	}
	if final, ok := c.backfill.finalHead(); ok && id.number <= final.Number {
		return c.lanes[asker.class], asker.account
	} else if id.wantsFinal() {
		return nil, account
	}
	// The lane of new blocks has no ration. A client may ask for ever about one that the nodes have lost.
	if !asker.Digests() && c.unfetched.Contains(id) {
		return c.lanes[asker.class], asker.account
	}
	return c.newLane, account
}

// pageSource is one of the first two steps.
type pageSource struct {
	// name is for the metrics.
	name     string
	parallel int
	read     func(pageID, class) (*page, cost, error)
	// next is the step after it.
	next func(pageID, Asker)
}

// pageLane returns a class's lane for a step.
func (f *Filler) pageLane(from pageSource, c class, cores float64) *lane[pageID] {
	name, fetched := c.String()+"-page", &f.index.fetched
	seconds := fetchSeconds.WithLabelValues(name, from.name)
	return &lane[pageID]{
		filler: f, name: name, parallel: from.parallel, limit: maxPageRequests, pace: newPace(cores),
		serve: func(id pageID, _ common.Hash) (cost, error) {
			if f.index.fetchedPage(id) != nil {
				return 0, nil
			}
			began, corrections := time.Now(), fetched.corrections.Load()
			p, spent, err := from.read(id, c)
			if err == nil {
				p.corrections = corrections
				fetched.byClass[c].Add(id, p)
				f.arrived.Send()
				seconds.Observe(time.Since(began).Seconds())
			}
			return spent, err
		},
		failed: func(id pageID, account common.Hash, w *Wait) { from.next(id, Asker{c, account, w}) },
	}
}

// keepAnnouncingPages wakes those who wait for any change of the index.
func (f *Filler) keepAnnouncingPages() {
	for sleep.For(f.ctx, arrivalPace) {
		select {
		case <-f.arrived:
			f.index.announce()
		case <-f.ctx.Done():
		}
	}
}
