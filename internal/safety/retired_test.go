package safety_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A posts A1, and is retired. Settlement drops that batch, and takes one of a rival.
func TestARetiredChainsNewBlockIsHaltedThoughItReplacesAnOldOne(t *testing.T) {
	at := func(number uint64, name byte) api.Block { return api.Block{Number: number, Hash: common.Hash{name}} }
	s0, s1, other, a0, a1, rival := at(0, 1), at(1, 2), at(1, 3), at(0, 4), at(1, 5), at(1, 6)
	posting := func(in, b api.Block) []safety.SettlementBlock {
		return []safety.SettlementBlock{{Hash: in.Hash, Batches: []safety.Batch{{First: 1, Parent: a0.Hash, Hashes: []common.Hash{b.Hash}}}}}
	}
	opened, err := new(safety.State).Apply(&safety.Restarted{Leap: 1 << 20, Rules: safety.Rules3})
	if err != nil {
		t.Fatal(err)
	}
	retired := mustApply(t, opened,
		&safety.Network{Settlement: safety.ChainSpec{ID: idOf(9), Anchor: s0}, Chains: []safety.ChainSpec{{ID: idOf(0), Anchor: a0}}},
		&safety.Head{Base: a0, Headers: []safety.Header{{Hash: a1.Hash, Time: 1}}},
		&safety.Digest{Block: a1, Parent: a0.Hash, Time: 1},
		&safety.Settlement{Base: s0, Blocks: posting(s1, a1)},
		&safety.Abandon{Force: true, Retire: true})
	dropped := mustApply(t, retired, &safety.Settlement{Replaces: s1, Base: s0, Blocks: []safety.SettlementBlock{{Hash: other.Hash}}})
	revision := dropped.Basis(0).Settlement
	fall := &safety.Fall{Settlement: revision, First: a1, Newest: dropped.Newest(), Abandon: retired.LatestNotice()}
	batch := &safety.Settlement{Revision: revision, Base: other, Blocks: posting(at(2, 7), rival)}
	for first, records := range map[string][]safety.Record{"fall": {fall, batch}, "batch": {batch, fall}} {
		switch c := mustApply(t, dropped, records...).Chain(0); {
		case !c.IsLive(rival) || c.RetiredBefore(a0.Number) || dropped.Chain(0).RetiredBefore(a1.Number):
			t.Fatalf("with the %s first, the batch does not count, or an old block is halted", first)
		case !c.RetiredBefore(rival.Number):
			t.Errorf("with the %s first, the rival's logs are not halted", first)
		}
	}
}

func TestAChainThatTheLastReleaseRetiredHasItsNewBlocksHalted(t *testing.T) {
	s0, a0 := api.Block{Hash: common.Hash{1}}, api.Block{Hash: common.Hash{2}}
	opened, err := new(safety.State).Apply(&safety.Restarted{Leap: 1 << 20, Rules: safety.Rules2})
	if err != nil {
		t.Fatal(err)
	}
	batch := safety.Batch{First: 1, Parent: a0.Hash, Hashes: []common.Hash{{3}}}
	c := mustApply(t, opened,
		&safety.Network{
			Settlement: safety.ChainSpec{ID: idOf(9), Anchor: s0}, Chains: []safety.ChainSpec{{ID: idOf(0), Anchor: a0}},
		},
		&safety.Abandon{Force: true, Retire: true},
		&safety.Activate{Rules: safety.Rules3},
		&safety.Settlement{Base: s0, Blocks: []safety.SettlementBlock{{Hash: common.Hash{4}, Batches: []safety.Batch{batch}}}},
	).Chain(0)
	if c.Posted() != 1 || c.RetiredBefore(0) || !c.RetiredBefore(1) {
		t.Error("the batch does not count, or it is not just the new block that is halted")
	}
}
