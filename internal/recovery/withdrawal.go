package recovery

import (
	"bytes"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/safety"
)

// A cluster that has forgotten a takeover secret ignores what that signs. A restore from an older backup must learn of
// this, or it would wait out a takeover that stops nobody. The two share only settlement. So a secret is forgotten only
// once a log there, its withdrawal, is final. Only who has the agreed log can make one, and it can only deny a takeover.

// withdrawalBlocks is for how many of settlement's blocks a final withdrawal lets its secret be forgotten.
// So no log that still heeds the secret has finalized further beyond it.
const withdrawalBlocks = 256

func withdrawalTopic(state *safety.State, key safety.PublicKey) common.Hash {
	return crypto.Keccak256Hash([]byte("belay withdrawal topic"), state.Network().Key[:], key[:])
}

// withdrawalData is for a cluster that goes from one key to another. If the first is zero, it withdraws every key but
// the second. It then has a hash of the cluster's key too, lest a stranger who has seen the topic withdraw that one.
func withdrawalData(state *safety.State, old, next safety.PublicKey) []byte {
	if old != (safety.PublicKey{}) {
		return old[:]
	}
	return append(next[:], crypto.Keccak256([]byte("belay only key"), state.Network().Key[:], next[:])...)
}

// withdrawalOf finds just the withdrawal with that data.
func withdrawalOf(state *safety.State, old, next safety.PublicKey) *ethrpc.LogSearch {
	return &ethrpc.LogSearch{
		Topic:   withdrawalTopic(state, old),
		Accepts: func(data []byte) bool { return bytes.Equal(data, withdrawalData(state, old, next)) },
	}
}

// anyWithdrawal finds both kinds, for the key that a state heeds.
func anyWithdrawal(state *safety.State) *ethrpc.LogSearch {
	var none safety.PublicKey
	sparesAnother := func(data []byte) bool {
		var spared safety.PublicKey
		copy(spared[:], data)
		return spared != state.HeededKey() && bytes.Equal(data, withdrawalData(state, none, spared))
	}
	search := withdrawalOf(state, state.HeededKey(), none)
	search.Or = &ethrpc.LogSearch{Topic: withdrawalTopic(state, none), Accepts: sparesAnother}
	return search
}

// isWithdrawn looks for a withdrawal, up to top, that was good when settlement had finalized some block, or later.
func isWithdrawn(
	ctx context.Context, settlement *ethrpc.Chain, state *safety.State, final uint64, top ethrpc.Header,
	search *ethrpc.LogSearch,
) (bool, error) {
	above := max(state.Network().Settlement.Anchor.Number, final-min(final, withdrawalBlocks))
	found, err := provision.HasLog(ctx, settlement, top, above, search)
	if err != nil {
		return false, fmt.Errorf("asking settlement whether the takeover secret has been withdrawn: %w", err)
	}
	return found, nil
}

// mayForget fails unless one key has lately been withdrawn for another. settlement is nil if it is skipped.
func mayForget(ctx context.Context, settlement *ethrpc.Chain, state *safety.State, old, next safety.PublicKey) error {
	search := withdrawalOf(state, old, next)
	if settlement != nil {
		final, err := settlement.Concurred(ctx, (*ethrpc.Node).Finalized)
		if err != nil {
			return fmt.Errorf("asking settlement for its finalized block: %w", err)
		}
		if withdrawn, err := isWithdrawn(ctx, settlement, state, final.Number, final, search); withdrawn || err != nil {
			return err
		}
	}
	return fmt.Errorf("nothing was changed, as a later restore must be able to learn that the old secret stops nobody. "+
		"Post its withdrawal on settlement, from any account:\n\n"+
		"  cast send --rpc-url SETTLEMENT_URL --account NAME --create %v\n\n"+
		"Once that is final, run this again within %d of settlement's blocks, and do not skip settlement",
		emitting(search.Topic, withdrawalData(state, old, next)), withdrawalBlocks)
}
