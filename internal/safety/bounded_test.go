package safety

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Every other block is rolled back, so that notices and gone blocks pile up as fast as they can.
func TestTheStateLevelsOffWhileFinalityGoesOn(t *testing.T) {
	hashOf := func(kind byte, n uint64) common.Hash {
		hash := common.Hash{kind}
		binary.BigEndian.PutUint64(hash[24:], n)
		return hash
	}
	const kept, lost, settlement = 1, 2, 3
	const first = 1 << 16 // so that numbers keep their length
	state := new(State)
	apply := func(record Record) {
		t.Helper()
		var err error
		if state, err = state.Apply(record); err != nil {
			t.Fatal(err)
		}
	}
	apply(&Network{
		Settlement: ChainSpec{ID: message.ChainIDFromUint64(1), Anchor: api.Block{Number: first, Hash: hashOf(settlement, first)}},
		Chains:     []ChainSpec{{ID: message.ChainIDFromUint64(2), Anchor: api.Block{Number: first, Hash: hashOf(kept, first)}, AnchorTime: first}},
	})
	var sizes []int
	for n := uint64(first + 1); len(sizes) < 2; n++ {
		parent, b := api.Block{Number: n - 1, Hash: hashOf(kept, n-1)}, api.Block{Number: n, Hash: hashOf(kept, n)}
		for _, hash := range []common.Hash{hashOf(lost, n), b.Hash} {
			apply(&Head{Revision: state.Chain(0).Revision(), Base: parent, Headers: []Header{{hash, n}}})
		}
		apply(&Digest{Block: b, Parent: parent.Hash, Time: n})
		head, _, revision := state.SettlementHeads()
		in := SettlementBlock{hashOf(settlement, n), []Batch{{First: n, Parent: parent.Hash, Hashes: []common.Hash{b.Hash}}}}
		apply(&Settlement{Revision: revision, Base: head, Blocks: []SettlementBlock{in}, Finalized: api.Block{Number: n, Hash: in.Hash}})
		if (n-first)%(noticesKept+300) == 0 {
			sizes = append(sizes, len(state.Checkpoint()))
		}
	}
	if state.LatestNotice() < 2*noticesKept || sizes[1] > sizes[0]+sizes[0]/100 {
		t.Fatalf("after %d notices, a checkpoint has grown from %d bytes to %d", state.LatestNotice(), sizes[0], sizes[1])
	}
}
