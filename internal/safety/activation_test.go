package safety

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestADerivedChainsForkIsSetOnlyUnderTheFourthRules(t *testing.T) {
	anchor := api.Block{Hash: [32]byte{1}}
	state := new(State)
	apply := func(record Record, want error) {
		t.Helper()
		record, err := Decode(Encode(record))
		if err != nil {
			t.Fatal(err)
		}
		next, err := state.Apply(record)
		if !errors.Is(err, want) {
			t.Fatalf("%+v gave %v, and not %v", record, err, want)
		} else if err == nil {
			state = next
		}
	}
	apply(&Restarted{Leap: 1 << 20, Rules: Rules3}, nil)
	apply(&Network{
		Settlement: ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: anchor},
		Chains: []ChainSpec{
			{ID: message.ChainIDFromUint64(1), Anchor: anchor, Derived: true, Activation: 7}, {ID: message.ChainIDFromUint64(2), Anchor: anchor, Activation: 7},
		},
	}, nil)
	added, undated, passed := Fork{Time: 7}, Fork{Time: Undated}, Fork{Passed: true}
	apply(&SetFork{Old: added, New: undated}, ErrInvalidRecord)
	apply(&Activate{Rules: Rules4}, nil)
	apply(&SetFork{Chain: 1, Old: state.Chain(1).Fork(), New: undated}, ErrInvalidRecord)
	apply(&SetFork{Old: added, New: undated}, nil)
	apply(&SetFork{Old: added, New: undated}, ErrNoNews)
	apply(&SetFork{Old: added, New: passed}, ErrStale)
	for _, fork := range []Fork{{}, passed} {
		apply(&SetFork{Old: state.Chain(0).Fork(), New: fork}, nil)
		if restored, err := Restore(state.Checkpoint()); err != nil || restored.Chain(0).Fork() != fork {
			t.Errorf("a checkpoint loses the fork %+v: %v", fork, err)
		}
	}
}
