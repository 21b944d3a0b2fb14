package fill

import (
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
)

type sync_Map = logindex.OrderedMap

var maxHole int

func New(o Options) *Filler {
	if maxHole = 256; logindex.HasFiles() {
		maxHole = logindex.SegmentHeights
	}
	return originalNew(o)
}

// These only count the paths that were taken.

func (f *Filler) runFromPeers(top logindex.BlockID, lowest uint64, keep keeper) bool {
	return logindex.Counted(f.originalrunFromPeers(top, lowest, keep), "a run of blocks comes from a peer")
}

func (f *Filler) readPeersPage(id logindex.PageID, c class) (*logindex.Page, pace.Cost, error) {
	p, spent, err := f.originalreadPeersPage(id, c)
	logindex.Counted(err == nil, "a page comes from a peer")
	return p, spent, err
}
