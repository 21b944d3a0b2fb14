package entry

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// probedFalls bounds the chains probed for one notice, so that the probes don't
// slow the cascade that is being timed.
const probedFalls = 12

// probe asks every validator about the logs that a notice undid, the moment that
// any validator has pushed it. None may say valid from then on, and one that lags
// would do so only for the next few milliseconds.
func (w *watch) probe(notice api.Notice) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if uint64(notice.Number) <= w.probed {
		return
	}
	w.probed = uint64(notice.Number)
	falls := slices.Clone(notice.Chains)
	w.drawer.random.Shuffle(len(falls), func(i, j int) { falls[i], falls[j] = falls[j], falls[i] })
	if i := slices.IndexFunc(falls, func(f api.Fall) bool { return f.ChainID == notice.Fault.ChainID }); i > 0 {
		falls[0], falls[i] = falls[i], falls[0]
	}
	for _, fall := range falls[:min(len(falls), probedFalls)] {
		w.probeFall(fall)
	}
}

func (w *watch) probeFall(fall api.Fall) {
	chain := slices.IndexFunc(w.plan.Chains, func(p traffic.Pace) bool { return p.ID == fall.ChainID })
	if chain < 0 {
		return
	}
	for _, replaced := range []*api.Block{fall.FirstReplaced, fall.LastReplaced} {
		if block := find(w.branch(chain), replaced); block != nil {
			q := w.drawer.about(&block.Block, time.Now())
			for _, v := range w.watchers {
				v.ask(q)
			}
		}
	}
	// The block to rebuild on is the nearest that must not have fallen.
	for _, block := range []*api.Block{fall.FirstReplaced, fall.LastReplaced, fall.RebuildOn} {
		if block == nil {
			continue
		}
		for _, v := range w.watchers {
			select {
			case v.named <- api.ChainBlock{ChainID: fall.ChainID, Block: *block}:
			default: // The validator is too far behind to be asked about them all.
			}
		}
	}
}

// find returns a block whether or not its chain has left it yet, or nil.
func find(branch *feed.Branch, want *api.Block) *feed.Block {
	if want == nil {
		return nil
	}
	if block := branch.At(want.Number); block != nil && block.Hash == want.Hash {
		return block
	}
	if i := slices.IndexFunc(branch.RolledBack, func(b feed.Block) bool { return b.Hash == want.Hash }); i >= 0 {
		return &branch.RolledBack[i]
	}
	return nil
}
