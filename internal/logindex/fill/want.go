package fill

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
)

// A log that this validator lacks is sought in three steps, each in a lane of its own, until one succeeds:
//
//  1. its page, from the peers that should hold it (peerpages.go);
//  2. its page, from the archive;
//  3. its whole block, from any peer or from the chain's nodes (fetch.go).
//
// A request may be turned away or fail, so repeat it for as long as the log is missing.

const (
	// For one account: the pages being fetched, and those together with the ones waiting.
	// With a store that takes 30 ms, a block's 5,000 old messages take ten round trips.
	parallelPages, maxPageRequests = 512, logindex.LeastCachedPages
	// unfetchedKept bounds [chainFiller.unfetched].
	unfetchedKept = 4096
	// arrivalPace is how often pages close [logindex.Index.Changed]. Thousands may come in a second.
	arrivalPace = 4 * time.Millisecond
)

// Want has a block fetched, from a peer or else from its chain, unless it is
// held or on its way. [logindex.Index.Changed] tells when to look again.
func (f *Filler) Want(chain message.ChainID, number uint64, hash common.Hash) {
	f.wantBlock(logindex.BlockAt(chain, number, hash), Public)
}

// Need is [Filler.Want] for a block that a new block consumes from. No flood of checks can delay it.
func (f *Filler) Need(chain message.ChainID, number uint64, hash common.Hash) {
	f.wantBlock(logindex.BlockAt(chain, number, hash), Digest)
}

// WantFinal is [Filler.WantLog] for a log of a final block. It ignores a number above the head given to [Filler.SetFinal].
func (f *Filler) WantFinal(at message.Position, asker Asker) (soon bool) {
	return f.WantLog(common.Hash{}, at, asker)
}

// WantLog has enough fetched to compare a claim with the block that has a hash.
//
// It reports whether a page is on its way from a peer, or from a store that answers. No other validator would then be sooner.
func (f *Filler) WantLog(hash common.Hash, at message.Position, asker Asker) (soon bool) {
	id := logindex.PageOf(at).In(hash)
	blocks, account := f.laneFor(id.BlockID, asker)
	if blocks == nil {
		return false
	}
	if f.index.Disk.IsDamaged(id.Height) && asker != CopiesOnly { // Only the whole block mends it.
		blocks.request(id.BlockID, account)
	}
	if len(f.peers()) > 0 && f.peerLanes[asker.class].request(id, asker.account, asker.wait) {
		return !blocks.has(id.BlockID, account) // Otherwise the peers have just failed to give it.
	}
	return f.wantFromArchive(id, asker)
}

func (f *Filler) wantFromArchive(id logindex.PageID, asker Asker) (soon bool) {
	if !id.WantsFinal() || !f.inArchive(id.Height) {
		f.wantBlock(id.BlockID, asker)
		return false
	}
	if f.archive.IsFailing() { // Do not wait to find that out again.
		f.wantBlock(id.BlockID, asker)
		f.archiveLanes[asker.class].request(id, asker.account)
		return false
	}
	return f.archiveLanes[asker.class].request(id, asker.account, asker.wait)
}

// Bypass has the peers or the nodes asked for the block of a log that is in the archive, whether its page is on its way or has been turned away.
func (f *Filler) Bypass(at message.Position, asker Asker) {
	if id := logindex.PageOf(at); f.inArchive(id.Height) {
		f.wantBlock(id.BlockID, asker)
	}
}

func (f *Filler) inArchive(at logindex.Height) bool {
	return f.archiving(at) != nil && f.index.VouchedFor(at.Segment())
}

func (f *Filler) wantBlock(id logindex.BlockID, asker Asker) {
	if l, account := f.laneFor(id, asker); l != nil && asker != CopiesOnly {
		l.request(id, account, asker.wait)
	}
}

// laneFor returns the lane that would fetch a block, or nil, and the asker's account there.
func (f *Filler) laneFor(id logindex.BlockID, asker Asker) (_ *fairShare[logindex.BlockID], account common.Hash) {
	c := f.chain(id.Chain)
	if c == nil {
		return nil, account
	}
	if final, ok := c.backfill.finalHead(); ok && id.Number <= final.Number {
		return c.lanes[asker.class], asker.account
	} else if id.WantsFinal() {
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
	read     func(logindex.PageID, class) (*logindex.Page, pace.Cost, error)
	// next is the step after it.
	next func(logindex.PageID, Asker)
}

// pageLane returns a class's lane for a step.
func (f *Filler) pageLane(from pageSource, c class, cores float64) *fairShare[logindex.PageID] {
	name := c.String() + "-page"
	seconds := fetchSeconds.WithLabelValues(name, from.name)
	return &fairShare[logindex.PageID]{
		filler: f, name: name, parallel: from.parallel, limit: maxPageRequests, pace: pace.New(cores),
		serve: func(id logindex.PageID, _ common.Hash) (pace.Cost, error) {
			if f.index.FetchedPage(id) != nil {
				return 0, nil
			}
			began, spent := time.Now(), pace.Cost(0)
			err := f.index.FetchPage(int(c), id, func() (p *logindex.Page, err error) {
				p, spent, err = from.read(id, c)
				return p, err
			})
			if err == nil {
				f.arrived.Send()
				seconds.Observe(time.Since(began).Seconds())
			}
			return spent, err
		},
		failed: func(id logindex.PageID, account common.Hash, w *Wait) { from.next(id, Asker{c, account, w}) },
	}
}

// denialsAt paces the pages that no peer gave, and that the archive lacks. Any client can name those without end, and
// each takes the time of every holder. The pace is their own, so that no page that was given waits behind them.
func (f *Filler) denialsAt(denials *pace.Pace) func(logindex.PageID) {
	return func(id logindex.PageID) {
		if !f.inArchive(id.Height) {
			denials.Pay(f.ctx, pace.Failure)
		}
	}
}

// keepAnnouncingPages wakes those who wait for any change of the index.
func (f *Filler) keepAnnouncingPages() {
	for sleep.For(f.ctx, arrivalPace) {
		select {
		case <-f.arrived:
			f.index.Announce()
		case <-f.ctx.Done():
		}
	}
}

// readArchivedPage has the object written again if it does not give the page.
func (f *Filler) readArchivedPage(id logindex.PageID, _ class) (*logindex.Page, pace.Cost, error) {
	p, spent, err := f.archive.ReadPage(f.ctx, id)
	if err == nil {
		f.witness(id.Chain).FromArchive(id.Chain, id.Number, id.Number)
	}
	if archive.Unusable(err) {
		f.chain(id.Chain).shelf.ReportDamage(id.Segment().First)
	}
	return p, spent, err
}
