package blockstream

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// undos leads from a cursor down to its highest ancestor that is at the view's level, with one event for each notice.
// A notice stays true whatever the nodes show, so these need no more than the quorum. With an error they end short.
func (v *View) undos(after api.Block) ([]api.BlockEvent, error) {
	events, live, err := v.leaveFallen(after)
	if err != nil {
		return nil, err
	}
	// Settlement has reorganized, or the block has returned from a rollback and has yet to rise again.
	for head := v.height(v.Level); live.Number > head; {
		notice, fall := v.lastFall(lowers(v.Level, live.Number))
		if fall == nil {
			return events, retry("the cursor %v has not reached %v", live, v.Level)
		}
		live = v.chain().At(max(head, fall.New.At(v.Level).Number)).Block
		events = append(events, undo(live, notice))
	}
	return events, nil
}

func undo(to api.Block, notice uint64) api.BlockEvent {
	return api.BlockEvent{Type: api.Undo, To: to, Notice: hexutil.Uint64(notice)}
}

// leaveFallen leads from a cursor down to its highest live ancestor, which may be itself.
func (v *View) leaveFallen(after api.Block) (events []api.BlockEvent, live api.Block, err error) {
	c := v.chain()
	for live = after; !c.IsLive(live); {
		parent, known := c.ParentOf(live)
		if !known {
			if err := v.checkFinal(live, after); err != nil {
				return nil, live, err
			}
			break
		}
		events, live = withUndo(events, undo(parent, c.UndoneBy(live))), parent
	}
	if len(events) == 0 {
		return nil, live, nil
	}
	if v.Level == api.Finalized {
		return nil, live, v.refuse(after, "it was undone, so it was never finalized")
	}
	// A block that is found invalid after its rollback no longer names the notice of that.
	if last := &events[len(events)-1]; last.Notice == 0 {
		notice, _ := v.lastFall(replaces(live.Number + 1))
		if notice == 0 {
			return nil, live, v.refuse(after, "it is not on the chain's branch, and no notice that is kept has undone it")
		}
		last.Notice = hexutil.Uint64(notice)
	}
	return events, live, nil
}

// withUndo adds the undo of one more ancestor. A block falls no later than its ancestor does, so that undo takes the
// place of those that name the same notice, a later one, or none.
func withUndo(events []api.BlockEvent, next api.BlockEvent) []api.BlockEvent {
	for len(events) > 0 {
		last := events[len(events)-1]
		fellEarlier := last.Notice != 0 && (next.Notice == 0 || last.Notice < next.Notice)
		if fellEarlier {
			break
		}
		events = events[:len(events)-1]
	}
	return append(events, next)
}

// maxLeadBlocks is how far a client's node may be ahead of all that Belay has seen. A chain that is vouched for has moved
// within seconds, so a sound cursor is well within this, and a wrong one is refused once the chain has its height.
const maxLeadBlocks = 256

// mayCome reports whether a block may be one that Belay has yet to agree, or even to see.
func (v *View) mayCome(b api.Block) bool {
	head := v.height(api.LocalUnsafe)
	seen := max(head, v.NodesReach)
	return b.Number > head && (b.Number <= seen || b.Number-seen <= maxLeadBlocks)
}

// checkFinal fails unless a block that the core does not hold, which is a cursor or its ancestor, is a final one.
func (v *View) checkFinal(b, after api.Block) error {
	switch {
	case v.mayCome(b):
		return retry("the cursor %v is above the blocks that are agreed so far", after)
	case b.Number < v.height(api.Finalized):
		if final, found := v.blockAt(b.Number); !found {
			return v.errLacks(after, b.Number)
		} else if final == b {
			return nil
		}
	}
	return v.refuse(after, "Belay has never had that block, or has forgotten it since it was undone, or has lost it in a restore")
}

// lastFall returns the latest notice that is kept whose fall of the view's chain fits, and that fall. Otherwise it is nil.
func (v *View) lastFall(fits func(*api.Fall) bool) (notice uint64, _ *api.Fall) {
	id := v.chain().ID()
	notices, _ := v.State.Notices(v.State.OldestNotice() - 1)
	for _, n := range slices.Backward(notices) {
		for k := range n.Chains {
			if fall := &n.Chains[k]; fall.ChainID == id && fits(fall) {
				return uint64(n.Number), fall
			}
		}
	}
	return 0, nil
}

// lowers fits a fall that took the head at a level from a height, or from above it, to below it.
func lowers(level api.Level, height uint64) func(*api.Fall) bool {
	return func(f *api.Fall) bool {
		return level != api.Finalized && f.New.At(level).Number < height && height <= f.Old.At(level).Number
	}
}

// replaces fits a fall that replaced the block at a height.
func replaces(height uint64) func(*api.Fall) bool {
	return func(f *api.Fall) bool {
		return f.FirstReplaced != nil && f.FirstReplaced.Number <= height && height <= f.LastReplaced.Number
	}
}
