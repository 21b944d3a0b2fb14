package safety

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestAChainCannotFillMemoryWithBlocksThatItNeverPosts(t *testing.T) {
	genesis, settled := api.Block{Hash: common.Hash{1}}, api.Block{Hash: common.Hash{2}}
	state := new(State)
	apply := func(record Record) (err error) {
		state, err = state.Apply(record)
		return err
	}
	fork := func(name byte, length int) *Head {
		head := &Head{Revision: state.Chain(0).Revision(), Base: genesis, Headers: make([]Header, length)}
		for k := range head.Headers {
			head.Headers[k].Hash[0], head.Headers[k].Time = name, 1
			binary.BigEndian.PutUint64(head.Headers[k].Hash[1:], uint64(k))
		}
		return head
	}
	rollBack := func() error {
		c := state.Chain(0)
		return apply(&Fall{Settlement: state.Basis(0).Settlement, First: c.At(1).Block, Newest: state.Newest()})
	}
	want := func(err error, top, notices uint64) {
		t.Helper()
		if err != nil || state.Chain(0).Top() != top || state.LatestNotice() != notices {
			t.Fatalf("the top is %d after %d notices, and not %d after %d: %v", state.Chain(0).Top(), state.LatestNotice(), top, notices, err)
		}
	}
	want(apply(&Network{
		Settlement: ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: settled},
		Chains:     []ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: genesis}},
	}), 0, 0)

	want(apply(fork('a', 1000)), 1000, 0)
	want(rollBack(), 0, 1)
	want(apply(fork('b', maxUnpostedBlocks)), maxUnpostedBlocks-1000, 1)
	if err := apply(fork('b', maxUnpostedBlocks)); !errors.Is(err, ErrInvalidRecord) {
		t.Fatalf("the rest of the branch gives %v", err)
	}

	// With no room left, a rollback is still reported, and posted blocks are still taken.
	want(rollBack(), 0, 2)
	if err := apply(fork('c', 5)); !errors.Is(err, ErrInvalidRecord) {
		t.Fatalf("a third branch gives %v", err)
	}
	batch := Batch{First: 1, Parent: genesis.Hash, Hashes: []common.Hash{{'c'}}}
	want(apply(&Settlement{Base: settled, Blocks: []SettlementBlock{{Hash: common.Hash{3}, Batches: []Batch{batch}}}}), 1, 2)
}
