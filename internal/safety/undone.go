package safety

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
)

// Undone returns the blocks that are rolled back or invalid, and are still remembered: those of
// the latest notice first, and of those the highest. It scans, so it is not for checks.
func (v Chain) Undone() []api.Block {
	type undone struct {
		api.Block
		notice uint64
	}
	var all []undone
	for n := v.Height(api.LocalUnsafe) + 1; n <= v.Top(); n++ {
		all = append(all, undone{v.At(n).Block, v.UndoneBy(v.At(n).Block)})
	}
	for it := v.c.gone.Iterator(); !it.Done(); {
		b, _, _ := it.Next()
		all = append(all, undone{b, v.UndoneBy(b)})
	}
	slices.SortFunc(all, func(a, b undone) int { return cmp.Or(cmp.Compare(b.notice, a.notice), cmp.Compare(b.Number, a.Number)) })
	blocks := make([]api.Block, len(all))
	for k, b := range all {
		blocks[k] = b.Block
	}
	return blocks
}

// RefutedLog returns the log whose message made a block invalid, if that is why it is, and it is still remembered.
func (v Chain) RefutedLog(b api.Block) (log uint32, refuted bool) {
	f := v.c.fateOf(b)
	if f == nil || f.Refuted == nil {
		return 0, false
	}
	return *f.Refuted, true
}

// FellAfter reports whether a block was live until a notice later than some other.
func (v Chain) FellAfter(b api.Block, notice uint64) bool {
	fallen := v.c.findGone(b)
	if v.c.has(b) {
		fallen = v.c.at(b.Number)
	}
	return fallen != nil && fallen.Lived && v.UndoneBy(b) > notice
}
