package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// droppedBlocks are the blocks that reorganizations of settlement have removed. It is immutable.
type droppedBlocks struct {
	// inOrder has them as they were removed. A checkpoint has that list, so validators compare it.
	inOrder []api.Block
	// set has the same, and is nil if there are none. There may be thousands, and each block that is read is looked up.
	set map[api.Block]bool
}

func newDroppedBlocks(inOrder []api.Block) (d droppedBlocks) {
	if d.inOrder = inOrder; len(inOrder) > 0 {
		d.set = make(map[api.Block]bool, len(inOrder))
	}
	for _, b := range inOrder {
		d.set[b] = true
	}
	return d
}

func (d droppedBlocks) with(more []api.Block) droppedBlocks {
	return newDroppedBlocks(slices.Concat(d.inOrder, more))
}

func (d droppedBlocks) above(number uint64) droppedBlocks {
	return newDroppedBlocks(slices.DeleteFunc(slices.Clone(d.inOrder), func(b api.Block) bool { return b.Number <= number }))
}
