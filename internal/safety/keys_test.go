package safety_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

func TestARevokedKeyStaysRevoked(t *testing.T) {
	chain := message.ChainIDFromUint64(901)
	first := &safety.IssueKey{Name: "sequencer", ChainID: chain, Hash: common.Hash{1}}
	second := &safety.IssueKey{Name: "sequencer", ChainID: chain, Hash: common.Hash{2}}
	state := new(safety.State)
	for i, step := range []struct {
		record safety.Record
		want   error
	}{
		{&safety.Network{Chains: []safety.ChainSpec{{ID: chain}}}, nil},
		{&safety.IssueKey{Name: "stranger", ChainID: message.ChainIDFromUint64(9)}, safety.ErrInvalidRecord},
		{first, nil},
		{second, safety.ErrInvalidRecord}, // The name is taken.
		{&safety.RevokeKey{Hash: first.Hash}, nil},
		{first, safety.ErrNoNews},
		{second, nil},
		{&safety.RevokeKey{Hash: first.Hash}, safety.ErrNoNews},
	} {
		record, err := safety.Decode(safety.Encode(step.record))
		if err == nil {
			state, err = state.Apply(record)
		}
		if !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
	}
	restored, err := safety.Restore(state.Checkpoint())
	if err != nil || !reflect.DeepEqual(restored.Keys(), state.Keys()) {
		t.Fatalf("a checkpoint gave %v", err)
	}
	_, firstHolds := restored.KeyInForce(first.Hash)
	if key, secondHolds := restored.KeyInForce(second.Hash); firstHolds || !secondHolds || key.ChainID != chain {
		t.Errorf("the keys are %+v", restored.Keys())
	}
}

func TestAKeyChangesTheFingerprint(t *testing.T) {
	before, _ := new(safety.State).Apply(&safety.Network{Chains: []safety.ChainSpec{{ID: message.ChainIDFromUint64(901)}}})
	after, err := before.Apply(&safety.IssueKey{Name: "entry", Hash: common.Hash{1}})
	if err != nil || after.Fingerprint() == before.Fingerprint() {
		t.Errorf("a validator with a key that the others lack would go unnoticed (%v)", err)
	}
}
