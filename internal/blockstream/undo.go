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
		notice, fall := v.lastFall(v.lowers(live))
		if fall == nil {
			return events, v.errBelowLevel(after, live)
		}
		live = v.chain().At(max(head, v.keptBy(fall.New))).Block
		events = append(events, undo(live, notice))
	}
	return events, nil
}

// errBelowLevel is for a live block that lacks the level, though no notice that is kept has lowered it. Its client is
// early, and may wait. But if the block is older than all those notices, a forgotten one may have lowered it.
func (v *View) errBelowLevel(after, live api.Block) error {
	oldest := v.State.OldestNotice()
	mayHaveForgotten := v.Level != api.Finalized && v.chain().LastNotice() != 0 && oldest > v.State.NoticeRun().From+1
	if made := v.chain().At(live.Number).Time; mayHaveForgotten && made != 0 && made <= v.State.StampOf(oldest).ChainTime {
		return v.refuse(after, "it is not %v, and is older than the notices that are kept", v.Level)
	}
	return retry("the cursor %v has not reached %v", live, v.Level)
}

func undo(to api.Block, notice uint64) api.BlockEvent {
	return api.BlockEvent{Type: api.Undo, To: to, Notice: hexutil.Uint64(notice)}
}

// leaveFallen leads from a cursor down to its highest live ancestor, which may be itself.
func (v *View) leaveFallen(after api.Block) (events []api.BlockEvent, live api.Block, err error) {
	c, lowest := v.chain(), after
	for live = after; !c.IsLive(live); {
		parent, known := c.ParentOf(live)
		if !known {
			if err := v.checkFinal(live, after); err != nil {
				return nil, live, err
			}
			break
		}
		events = withUndo(events, undo(parent, c.UndoneBy(live)))
		lowest, live = live, parent
	}
	if len(events) == 0 {
		return nil, live, nil
	}
	if v.Level == api.Finalized {
		return nil, live, v.refuse(after, "it was undone, so it was never finalized")
	}
	// A block that is found invalid after its rollback no longer names the notice of that.
	if last := &events[len(events)-1]; last.Notice == 0 {
		notice, _ := v.lastFall(v.replaces(lowest))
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

// lowers fits a fall that took the view's level from a live block. A rival of that block may have lost it too.
func (v *View) lowers(live api.Block) func(*api.Fall) bool {
	return func(f *api.Fall) bool {
		if v.Level == api.Finalized || f.Old.At(v.Level).Number < live.Number {
			return false
		}
		// The heights rule most falls out, with no walk down their branches.
		crossed := f.New.At(v.Level).Number < live.Number || replacesHeight(f, live.Number)
		return crossed && v.keptBy(f.New) < live.Number && live.Number <= v.keptBy(f.Old)
	}
}

// keptBy returns the height up to which the present branch had the view's level under some earlier heads. It looks no
// lower than the present head at that level.
func (v *View) keptBy(heads api.Heads) uint64 {
	c, b := v.chain(), *heads.At(v.Level)
	for floor := v.height(v.Level); b.Number > floor && !c.Has(b); {
		parent, known := c.ParentOf(b)
		if !known {
			break // A restore has lost that branch, so only its height is left to go by.
		}
		b = parent
	}
	return b.Number
}

// replaces fits a fall that replaced a block.
func (v *View) replaces(fallen api.Block) func(*api.Fall) bool {
	return func(f *api.Fall) bool {
		if !replacesHeight(f, fallen.Number) {
			return false
		}
		b, known := *f.LastReplaced, true
		for known && b.Number > fallen.Number {
			b, known = v.chain().ParentOf(b)
		}
		return !known || b == fallen // as in [View.keptBy]
	}
}

func replacesHeight(f *api.Fall, height uint64) bool {
	return f.FirstReplaced != nil && f.FirstReplaced.Number <= height && height <= f.LastReplaced.Number
}
