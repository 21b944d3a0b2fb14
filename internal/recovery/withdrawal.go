package recovery

import (
	"bytes"
	"context"
	"fmt"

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

// withdrawalOf describes that of the key which a state heeds.
func withdrawalOf(state *safety.State) (search *ethrpc.LogSearch, data []byte) {
	key := state.HeededKey()
	return &ethrpc.LogSearch{
		Topic:   crypto.Keccak256Hash([]byte("belay withdrawal topic"), state.Network().Key[:], key[:]),
		Accepts: func(data []byte) bool { return bytes.Equal(data, key[:]) },
	}, key[:]
}

// isWithdrawn looks for a withdrawal, up to top, that was good when settlement had finalized some block, or later.
func isWithdrawn(
	ctx context.Context, settlement *ethrpc.Chain, state *safety.State, final uint64, top ethrpc.Header,
) (bool, error) {
	search, _ := withdrawalOf(state)
	above := max(state.Network().Settlement.Anchor.Number, final-min(final, withdrawalBlocks))
	found, err := provision.HasLog(ctx, settlement, top, above, search)
	if err != nil {
		return false, fmt.Errorf("asking settlement whether the takeover secret has been withdrawn: %w", err)
	}
	return found, nil
}

// mayForget fails unless the key that a state heeds has lately been withdrawn. settlement is nil if it is skipped.
func mayForget(ctx context.Context, settlement *ethrpc.Chain, state *safety.State) error {
	if settlement != nil {
		final, err := settlement.Concurred(ctx, (*ethrpc.Node).Finalized)
		if err != nil {
			return fmt.Errorf("asking settlement for its finalized block: %w", err)
		}
		if withdrawn, err := isWithdrawn(ctx, settlement, state, final.Number, final); withdrawn || err != nil {
			return err
		}
	}
	search, data := withdrawalOf(state)
	return fmt.Errorf("nothing was changed, as a later restore must be able to learn that the old secret stops nobody. "+
		"Post its withdrawal on settlement, from any account:\n\n"+
		"  cast send --rpc-url SETTLEMENT_URL --account NAME --create %v\n\n"+
		"Once that is final, run this again within %d of settlement's blocks, and do not skip settlement",
		emitting(search.Topic, data), withdrawalBlocks)
}
