package safety

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
)

// Each of 120 chains has had a new key every day, and has revoked it.
func TestAKeyIsIssuedHoweverManyHaveBeenRevoked(t *testing.T) {
	if known.Bug(t, "DS8-keys", `16384 keys have been issued`) {
		return
	}
	const chains, dayMillis = 120, 24 * 60 * 60 * 1000
	state, err := new(State).Apply(&Network{Chains: []ChainSpec{{ID: message.ChainIDFromUint64(901)}}})
	if err != nil {
		t.Fatal(err)
	}
	issued := func(k int) IssueKey {
		return IssueKey{Name: "sequencer", Hash: common.BigToHash(big.NewInt(int64(k))), Act: Act{UnixMilli: uint64(k / chains * dayMillis)}}
	}
	all := make([]key, maxKeys)
	for k := range all {
		all[k] = key{issued(k), new(issued(k + chains).Act)}
	}
	state.keys = newKeyRing(all)
	if _, err := state.Apply(new(issued(maxKeys + chains))); err != nil {
		t.Error(err)
	}
}
