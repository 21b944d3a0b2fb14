package safety

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// maxPathBlocks bounds an explanation. A real path has at most two blocks for each chain that it crosses.
const maxPathBlocks = 4096

// Find returns the block with that hash, on the branch or gone. It scans, so it is not for checks.
func (v Chain) Find(hash common.Hash) (api.Block, bool) {
	return v.c.find(func(b api.Block) bool { return b.Hash == hash })
}

// FindRead is [Chain.Find], for a block whose header has been read. Any other has its number only on a batch's word.
func (v Chain) FindRead(hash common.Hash) (api.Block, bool) {
	return v.c.find(func(b api.Block) bool { return b.Hash == hash && v.c.wasRead(b) })
}

func (c *chain) find(match func(api.Block) bool) (api.Block, bool) {
	for k := range c.branch.Len() {
		if b := c.branch.slot(k).id(); match(b) {
			return b, true
		}
	}
	for b := range entries(c.gone) {
		if match(b) {
			return b, true
		}
	}
	return api.Block{}, false
}

// Explain says where a block stands, and why. A block below the finalized head
// has been forgotten, and is unknown unless it is gone.
func (s *State) Explain(i int, b api.Block) api.BlockReport {
	c := &s.chains[i]
	report := api.BlockReport{ChainID: c.id, Block: b, Standing: api.Unknown}
	if c.has(b) && b.Number > c.final() {
		report.ParentHash, report.Timestamp = c.slot(b.Number-1).id().Hash, hexutil.Uint64(c.slot(b.Number).time())
	}
	switch f := c.fateOf(b); {
	case c.isLive(b):
		report.Standing, report.Level = api.Live, c.levelOf(b.Number)
		support := s.Support(i, b.Number)
		if report.Level >= api.CrossSafe {
			report.Settlement = new(s.restsOn(support))
		}
		if report.Level < api.Finalized {
			report.Waiting = s.holdUp(i, support, report.Level+1)
		}
	case f == nil:
	case f.Invalid:
		report.Standing, report.Cause = api.InvalidBlock, f.Cause
		report.Path, report.Detail = s.pathToCause(api.ChainBlock{ChainID: c.id, Block: b}, f)
	default:
		report.Standing, report.Cause = api.RolledBack, f.Cause
	}
	return report
}

// ReturnsUnjudged reports whether a live block has come back from a rollback, and may have consumed from a fallen one.
// That source may have fallen long ago, while the block was off the branch.
func (s *State) ReturnsUnjudged(i int, b api.Block) bool {
	c := &s.chains[i]
	if !c.isLive(b) || !c.at(b.Number).Returned {
		return false
	}
	forFallen := func(w Wait) bool { return s.chains[w.Chain].hasFallenBy(w.Number) }
	return !c.slot(b.Number).digested() || slices.ContainsFunc(c.slot(b.Number).waits(), forFallen)
}

// FirstUndoneBy is [Chain.UndoneBy], for a report. That gives a block the notice of its lowest invalid ancestor. But a higher
// one may have fallen earlier and taken it along, and only that notice lists it. It scans, so it is not for checks.
func (v Chain) FirstUndoneBy(b api.Block) uint64 {
	first := v.UndoneBy(b)
	for b.Number > v.c.final() && v.c.isInvalid(b) {
		if notice := v.UndoneBy(b); notice > 0 {
			first = min(first, notice)
		}
		if v.c.has(b) {
			b = v.c.slot(b.Number - 1).id()
		} else {
			b = api.Block{Number: b.Number - 1, Hash: v.c.findGone(b).Parent}
		}
	}
	return first
}

// WaitsFor says what keeps a chain's head at a level, from cross-unsafe up, from rising. That
// may be a block of another chain, at any distance. It is nil if the level below is no higher.
func (s *State) WaitsFor(i int, level api.Level) *api.Wait {
	c := &s.chains[i]
	if c.Heads[level] == c.Heads[level-1] {
		return nil
	}
	return s.holdUp(i, s.Support(i, c.Heads[level]+1), level)
}

// restsOn returns a settlement block by which the whole of a posted cut was
// posted: the first such, unless that is below the finalized one.
func (s *State) restsOn(cut Cut) api.Block {
	highest := s.settlement.finalized()
	for i := range s.chains {
		if c := &s.chains[i]; cut[i] > c.final() {
			if in := c.batches.Get(c.batchOf(cut[i])).In; in.Number > highest.Number {
				highest = in
			}
		}
	}
	return highest
}

// holdUp finds a block of a cut that keeps it from a level, looking first at chain own.
func (s *State) holdUp(own int, support Cut, level api.Level) *api.Wait {
	for k := range s.chains {
		i := (own + k) % len(s.chains)
		c := &s.chains[i]
		need, ready := api.NeedFinality, c.postedBy(s.settlement.finalized().Number)
		switch level {
		case api.CrossUnsafe:
			need, ready = api.NeedReceipts, c.Matched
		case api.CrossSafe:
			need, ready = api.NeedPosting, c.Posted
		case api.Finalized:
			if s.unconfirmed || c.Uncompared {
				ready = c.final()
			} else if hashed := c.hashedCeiling(ready); hashed < ready {
				need, ready = api.NeedHashing, hashed
			}
		}
		if support[i] <= ready {
			continue
		}
		if waits := c.slot(ready + 1).waits(); len(waits) > 0 {
			return &api.Wait{For: api.NeedSource, ChainID: s.chains[waits[0].Chain].id, Number: hexutil.Uint64(waits[0].Number), NamedBy: new(c.name(ready + 1))}
		}
		return &api.Wait{For: need, ChainID: c.id, Number: hexutil.Uint64(ready + 1)}
	}
	return nil
}

// pathToCause returns the blocks from an invalid one back to the first cause, and what is wrong with that.
func (s *State) pathToCause(from api.ChainBlock, f *fate) (path []api.ChainBlock, detail string) {
	origin := f.Origin
	path = []api.ChainBlock{from}
	// A step that has since been forgotten, or has returned and fallen anew, ends the trail.
	for f != nil && f.Origin == origin && len(path) < maxPathBlocks {
		detail = f.Detail
		if f.Via == nil {
			break
		}
		path = append(path, *f.Via)
		f = s.chains[s.indexOf[f.Via.ChainID]].fateOf(f.Via.Block)
	}
	if path[len(path)-1] != origin {
		path = append(path, origin)
	}
	return path, detail
}
