package safety

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// Undone returns the blocks that are rolled back or invalid, and are still remembered: those of
// the latest notice first, and of those the highest. It scans, so it is not for checks.
func (v Chain) Undone() (blocks []api.Block) {
	notices := map[api.Block]uint64{}
	for n := v.c.live() + 1; n <= v.Top(); n++ {
		b := v.At(n).Block
		blocks, notices[b] = append(blocks, b), v.UndoneBy(b)
	}
	for b, gone := range entries(v.c.gone) {
		blocks, notices[b] = append(blocks, b), gone.Fate.Notice
	}
	slices.SortFunc(blocks, func(a, b api.Block) int {
		return cmp.Or(cmp.Compare(notices[b], notices[a]), cmp.Compare(b.Number, a.Number))
	})
	return blocks
}

// ParentOf returns the parent of a block that is gone, or is on the branch above the finalized head.
func (v Chain) ParentOf(b api.Block) (parent api.Block, known bool) {
	if v.c.has(b) && b.Number > v.c.final() {
		return v.c.slot(b.Number - 1).id(), true
	}
	gone := v.c.findGone(b)
	if gone == nil || gone.Parent == (common.Hash{}) {
		return api.Block{}, false
	}
	return api.Block{Number: b.Number - 1, Hash: gone.Parent}, true
}

// LogsOfGone counts the logs of a block that is gone. It is 0 unless the block was digested.
func (v Chain) LogsOfGone(b api.Block) uint64 {
	if gone := v.c.findGone(b); gone != nil {
		return gone.Logs
	}
	return 0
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
	return fallen != nil && fallen.Lived && v.UndoneBy(b) > notice && !v.c.invalidBy(b, notice)
}

// invalidBy reports whether a block of the branch was invalid as of a notice. An ancestor may have fallen since, which
// gives it a later fate.
func (c *chain) invalidBy(b api.Block, notice uint64) bool {
	if !c.has(b) {
		return false
	}
	for n := b.Number; n > c.live(); n-- {
		if own := c.slot(n).fate(); own != nil && own.Notice != 0 && own.Notice <= notice {
			return true
		}
	}
	return false
}
