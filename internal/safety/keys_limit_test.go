package safety

import (
	"errors"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

const chainsWithKeys = 120

// dailyKey is the kth key of a cluster in which each chain has had a new one every day.
func dailyKey(k int) *IssueKey {
	return &IssueKey{
		Name: "sequencer", Hash: common.BigToHash(big.NewInt(int64(k))),
		Act: Act{UnixMilli: uint64(k / chainsWithKeys * 24 * 60 * 60 * 1000)},
	}
}

func afterKeyRecord(t *testing.T, state *State, record Record) *State {
	t.Helper()
	next, err := state.Apply(record)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// withFullRing has had as many keys as it can keep, and has revoked each after a day.
func withFullRing(t *testing.T) *State {
	state := afterKeyRecord(t, new(State), &Network{Chains: []ChainSpec{{ID: message.ChainIDFromUint64(901)}}})
	all := make([]key, maxKeys)
	for k := range all {
		all[k] = key{*dailyKey(k), &dailyKey(k + chainsWithKeys).Act}
	}
	state.keys = newKeyRing(all)
	return state
}

func TestAKeyIsIssuedHoweverManyHaveBeenRevoked(t *testing.T) {
	before, next := withFullRing(t), dailyKey(maxKeys+chainsWithKeys)
	before.keys.all[0].Name, before.keys.all[0].Revoked = "gateway", nil
	state := afterKeyRecord(t, before, next)
	for _, hash := range []common.Hash{dailyKey(0).Hash, next.Hash} {
		if _, inForce := state.KeyInForce(hash); !inForce || len(state.Keys()) != maxKeys {
			t.Errorf("of %d keys, %v is not in force", len(state.Keys()), hash)
		}
	}
	if before.Keys()[1].Hash != dailyKey(1).Hash {
		t.Error("the earlier state has changed")
	}
}

func TestNoRecordBringsBackAKeyThatIsForgotten(t *testing.T) {
	state := withFullRing(t)
	for k := range 3 {
		next := dailyKey(maxKeys + chainsWithKeys + k)
		state = afterKeyRecord(t, afterKeyRecord(t, state, next), &RevokeKey{Hash: next.Hash, Act: next.Act})
		if _, err := state.Apply(dailyKey(k)); !errors.Is(err, ErrInvalidRecord) {
			t.Errorf("the record of key %d gives %v", k, err)
		}
	}
}

func TestNoKeyIsForgottenWithinADayOrUnderEarlierRules(t *testing.T) {
	state := withFullRing(t)
	early := dailyKey(maxKeys + chainsWithKeys)
	early.UnixMilli = state.keys.all[0].Revoked.UnixMilli + keptMillis
	if _, err := state.Apply(early); !errors.Is(err, ErrInvalidRecord) {
		t.Errorf("within a day, it gives %v", err)
	}
	state.rules = Rules3
	if _, err := state.Apply(dailyKey(maxKeys + chainsWithKeys)); !errors.Is(err, ErrInvalidRecord) {
		t.Errorf("under earlier rules, it gives %v", err)
	}
}

// The voters have gone back to disks from the first day, and have issued a key since.
func TestAKeyThatALostHistoryHasForgottenIsNamed(t *testing.T) {
	ours := withFullRing(t)
	ours.keys = newKeyRing([]key{{IssueKey: *dailyKey(0)}, {IssueKey: *dailyKey(maxKeys + chainsWithKeys + 1)}})
	lost := afterKeyRecord(t, withFullRing(t), dailyKey(maxKeys+chainsWithKeys))
	if got := ours.ForgottenIn(lost); !slices.Equal(got, []common.Hash{dailyKey(0).Hash}) {
		t.Errorf("got %v", got)
	}
}
