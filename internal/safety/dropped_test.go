package safety

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

func TestDroppedBlocksKeepTheirOrderAndAreLookedUpWithoutASearch(t *testing.T) {
	block := func(number uint64, hash byte) api.Block { return api.Block{Number: number, Hash: common.Hash{hash}} }
	first := droppedBlocks{}.with([]api.Block{block(2, 1), block(3, 1)})
	later := first.with([]api.Block{block(1, 2), block(2, 2), block(3, 2)}).above(1)
	if want := []api.Block{block(2, 1), block(3, 1), block(2, 2), block(3, 2)}; !slices.Equal(later.inOrder, want) {
		t.Errorf("a checkpoint would have %v", later.inOrder)
	}
	dropped := func(d droppedBlocks, b api.Block) bool {
		d.inOrder = nil
		return (&State{settlement: settlement{dropped: d}}).SettlementDropped(b)
	}
	if !dropped(later, block(2, 1)) || !dropped(later, block(3, 2)) || dropped(later, block(1, 2)) || dropped(first, block(2, 2)) {
		t.Errorf("the first state has %v, and the later one %v", first.set, later.set)
	}
}
