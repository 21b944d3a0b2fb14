package safety_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A is abandoned by the first rules, and posts a block that nobody reads.
// B then waits for that block, or for older logs.
func TestAnAbandonOfTheFirstRulesSparesPostedBlocksOnceTheSecondAreActive(t *testing.T) {
	at := func(number uint64, name byte) api.Block { return api.Block{Number: number, Hash: common.Hash{name}} }
	s0, a0, b0, b1 := at(0, 1), at(0, 2), at(0, 3), at(1, 4)
	batch := safety.Batch{First: 1, Parent: a0.Hash, Hashes: []common.Hash{{5}}}
	s1 := safety.SettlementBlock{Hash: common.Hash{6}, Batches: []safety.Batch{batch}}
	for _, wait := range []safety.Wait{{Number: 1}, {InVain: true}} {
		for _, rules := range []safety.Rules{safety.Rules1, safety.Rules2} {
			records := []safety.Record{
				&safety.Restarted{Leap: 1 << 20},
				&safety.Network{
					Settlement: safety.ChainSpec{ID: idOf(9), Anchor: s0},
					Chains:     []safety.ChainSpec{{ID: idOf(0), Anchor: a0}, {ID: idOf(1), Anchor: b0}},
				},
				&safety.Abandon{Force: true},
			}
			if rules == safety.Rules2 {
				records = append(records, &safety.Activate{Rules: rules})
			}
			records = append(records,
				&safety.Settlement{Base: s0, Blocks: []safety.SettlementBlock{s1}},
				&safety.Head{Chain: 1, Base: b0, Headers: []safety.Header{{Hash: b1.Hash, Time: 1}}},
				&safety.Digest{Chain: 1, Block: b1, Parent: b0.Hash, Time: 1, Waits: []safety.Wait{wait}})
			state, err := new(safety.State), error(nil)
			for _, record := range records {
				if state, err = state.Apply(record); err != nil {
					t.Fatal(err)
				}
			}
			if live := state.Chain(1).IsLive(b1); live != (rules == safety.Rules2) {
				t.Errorf("by rules %d, that a block with the wait %+v is live is %v", rules, wait, live)
			}
		}
	}
}

// A is derived, and has published A1. B1 waits for a later block of A.
func TestADerivedChainIsOnlyVoidedAndRetiredOnceTheThirdRulesAreActive(t *testing.T) {
	at := func(number uint64, name byte) api.Block { return api.Block{Number: number, Hash: common.Hash{name}} }
	s0, a0, a1, b0, b1 := at(0, 1), at(0, 2), at(1, 3), at(0, 4), at(1, 5)
	opened, err := new(safety.State).Apply(&safety.Restarted{Leap: 1 << 20, Rules: safety.Rules2})
	if err != nil {
		t.Fatal(err)
	}
	old := mustApply(t, opened,
		&safety.Network{
			Settlement: safety.ChainSpec{ID: idOf(9), Anchor: s0},
			Chains:     []safety.ChainSpec{{ID: idOf(0), Anchor: a0, Derived: true}, {ID: idOf(1), Anchor: b0}},
		},
		&safety.Head{Base: a0, Headers: []safety.Header{{Hash: a1.Hash, Time: 1}}},
		&safety.Head{Chain: 1, Base: b0, Headers: []safety.Header{{Hash: b1.Hash, Time: 2}}},
		&safety.Digest{Chain: 1, Block: b1, Parent: b0.Hash, Time: 2, Waits: []safety.Wait{{Number: 2}}})
	if mustApply(t, old, &safety.Abandon{Force: true}).Chain(1).IsLive(b1) {
		t.Error("an old log does not replay as it did")
	}

	state := mustApply(t, old, &safety.Activate{Rules: safety.Rules3})
	retirement := &safety.Abandon{Force: true, Retire: true}
	for _, record := range []*safety.Abandon{{Basis: state.Basis(0), Last: a1}, {Force: true}, retirement} {
		if _, err := state.Apply(record); err == nil || !strings.Contains(err.Error(), a1.Hash.Hex()) {
			t.Errorf("%+v is not refused with the block to void: %v", record, err)
		}
	}
	if !mustApply(t, state, &safety.Void{ChainID: idOf(0), Hash: a1.Hash}, retirement).Chain(1).IsLive(b1) {
		t.Error("the waiter has fallen, and its source may be safe")
	}
}

func TestADerivedChainThatWasRetiredBeforeAnUpgradeIsStillFinalized(t *testing.T) {
	at := func(number uint64, name byte) api.Block { return api.Block{Number: number, Hash: common.Hash{name}} }
	s0, s1, a0, a1 := at(0, 1), at(1, 2), at(0, 3), at(1, 4)
	opened, err := new(safety.State).Apply(&safety.Restarted{Leap: 1 << 20, Rules: safety.Rules2})
	if err != nil {
		t.Fatal(err)
	}
	state := mustApply(t, opened,
		&safety.Network{
			Settlement: safety.ChainSpec{ID: idOf(9), Anchor: s0},
			Chains:     []safety.ChainSpec{{ID: idOf(0), Anchor: a0, Derived: true}},
		},
		&safety.Head{Base: a0, Headers: []safety.Header{{Hash: a1.Hash, Time: 1}}},
		&safety.Digest{Block: a1, Parent: a0.Hash, Time: 1},
		&safety.Settlement{Base: s0, Blocks: []safety.SettlementBlock{{Hash: s1.Hash}}},
		&safety.Safe{Block: a1, In: s1, Traced: true},
		&safety.Abandon{Force: true, Retire: true},
		&safety.Activate{Rules: safety.Rules3},
		&safety.Settlement{Base: s1, Finalized: s1})
	if got := state.Chain(0).Height(api.Finalized); got != a1.Number {
		t.Errorf("it is finalized up to %d", got)
	}
}
