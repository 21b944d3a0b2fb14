package diagnosis_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// followed has the readings of each chain that a validator follows, by index.
type followed map[int]*verdict.Nodes

func (f followed) Nodes(chain int) *verdict.Nodes { return f[chain] }

func TestNothingIsTracedWhileAnAddedChainIsNotYetFollowed(t *testing.T) {
	spec := func(id byte) safety.ChainSpec {
		return safety.ChainSpec{ID: message.ChainIDFromUint64(uint64(id)), Anchor: api.Block{Hash: common.Hash{id}}}
	}
	state, err := new(safety.State).Apply(&safety.Network{Settlement: spec(9), Chains: []safety.ChainSpec{spec(1), spec(2)}})
	if err != nil {
		t.Fatal(err)
	}
	readings := followed{verdict.OfSettlement: {Agree: 1}, 0: {Agree: 1}}
	if holds := diagnosis.Trace(state, readings, api.Status{Chains: make([]api.ChainStatus, 1)}, start); len(holds) != 1 || holds[0] != nil {
		t.Errorf("the one chain that is followed has the holds %v", holds)
	}
}
