package recovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/safety"
)

// A cluster ignores a takeover that another secret than its own has signed. So a restore must learn whether any cluster
// heeds another secret than its saved log names, and the two share only settlement. A cluster therefore takes a new secret
// only once a log there is final: the withdrawal of every other secret. A restore that finds its saved log's secret
// withdrawn must take a new one too. Only who has the agreed log can make a withdrawal, and none can be taken back.
//
// Anybody can post a withdrawal again. So each has a date, settlement's next block when it was made, and only that counts.

// withdrawalBlocks is how far settlement's finality may pass a withdrawal's date, while a cluster can take the secret that
// it spares. So no log that still heeds another has finalized further beyond it.
const withdrawalBlocks = 256

const takeNewSecret = "Give each voter the same takeover.hex, which may be new, and add --forget-old-secrets"

var (
	errUnknownSecret = errors.New("nothing was changed, as the saved log is a drill's, or names no takeover secret. " +
		"With another secret than the cluster had last, this one would ignore the takeover of a later backup. " + takeNewSecret)
	errWithdrawn = errors.New("nothing was changed, as the saved log's takeover secret has been withdrawn, " +
		"and the cluster needs another. " + takeNewSecret)
	errNewOneWithdrawn = errors.New("nothing was changed, as this voter's takeover secret has been withdrawn. " +
		"Give each voter the takeover.hex that took its place, or a new one")
)

// withdrawalTopic is that of one key's withdrawal, which 12f1ce31 made. For zero it is that of every key's but one.
func withdrawalTopic(state *safety.State, key safety.PublicKey) common.Hash {
	return crypto.Keccak256Hash([]byte("belay withdrawal topic"), state.Network().Key[:], key[:])
}

// withdrawal is that of every key but one.
type withdrawal struct {
	spared safety.PublicKey
	// date is zero in one that 12f1ce31 made, which ends a saved log's key as of its block, and spares nothing.
	date uint64
}

// data has a hash of the cluster's key too, lest a stranger who has seen the topic make a withdrawal.
func (w withdrawal) data(state *safety.State) []byte {
	said := slices.Clone(w.spared[:])
	if w.date > 0 {
		said = binary.BigEndian.AppendUint64(said, w.date)
	}
	return append(said, crypto.Keccak256([]byte("belay only key"), state.Network().Key[:], said)...)
}

// withdrawals finds each that is wanted.
func withdrawals(state *safety.State, isWanted func(withdrawal) bool) *ethrpc.LogSearch {
	return &ethrpc.LogSearch{Topic: withdrawalTopic(state, safety.PublicKey{}), Accepts: func(data []byte) bool {
		var w withdrawal
		if rest := data[copy(w.spared[:], data):]; len(rest) == 8+common.HashLength {
			w.date = binary.BigEndian.Uint64(rest)
		}
		return bytes.Equal(data, w.data(state)) && isWanted(w)
	}}
}

// withdrawalsOf finds each withdrawal of a key that has a date for which counts is true, or names that key alone.
func withdrawalsOf(state *safety.State, key safety.PublicKey, counts func(date uint64) bool) *ethrpc.LogSearch {
	search := withdrawals(state, func(w withdrawal) bool { return w.spared != key && counts(w.date) })
	search.Or = &ethrpc.LogSearch{
		Topic: withdrawalTopic(state, key), Accepts: func(data []byte) bool { return bytes.Equal(data, key[:]) },
	}
	return search
}

// goodAbove returns the block above which a withdrawal was still good when settlement had finalized some block.
func goodAbove(state *safety.State, final uint64) uint64 {
	return max(state.Network().Settlement.Anchor.Number, final-min(final, withdrawalBlocks))
}

// latestWithdrawal returns the number of the block that has it, or 0.
func latestWithdrawal(
	ctx context.Context, settlement *ethrpc.Chain, above uint64, top ethrpc.Header, search *ethrpc.LogSearch,
) (uint64, error) {
	in, err := provision.LatestLog(ctx, settlement, top, above, search)
	if err != nil {
		return 0, fmt.Errorf("asking settlement whether the takeover secret has been withdrawn: %w", err)
	}
	return in, nil
}

// mayKeepKey fails if the key that a saved state heeds has been withdrawn, up to settlement's head. also, which must accept
// no log, is shown those of the same blocks.
func mayKeepKey(
	ctx context.Context, settlement *ethrpc.Chain, state *safety.State, head ethrpc.Header, also ethrpc.LogSearch,
) error {
	_, final, _ := state.SettlementHeads()
	above := goodAbove(state, final.Number)
	also.Or = withdrawalsOf(state, state.HeededKey(), func(date uint64) bool { return date == 0 || date >= above })
	in, err := latestWithdrawal(ctx, settlement, above, head, &also)
	if in == 0 {
		return err
	}
	return errWithdrawn
}

// mayHeedOnly fails unless every other secret than one has lately been withdrawn, and that is final.
// It also fails if that one has been withdrawn since, up to settlement's head.
func (r Restoration) mayHeedOnly(
	ctx context.Context, settlement *ethrpc.Chain, state *safety.State, secret TakeoverSecret, head ethrpc.Header,
) error {
	if secret.IsAdminSecret {
		return fmt.Errorf("nothing was changed, as this voter has no takeover secret other than its admin secret. "+
			"Make one with `openssl rand -hex 32 > %s`, and copy it to each voter", r.Config.TakeoverSecretFile)
	}
	key := safety.PublicKeyOf(secret.Key)
	final, err := settlement.Concurred(ctx, (*ethrpc.Node).Finalized)
	if err != nil {
		return fmt.Errorf("asking settlement for its finalized block: %w", err)
	}
	above := goodAbove(state, final.Number)
	var date atomic.Uint64
	search := withdrawals(state, func(w withdrawal) bool {
		isGood := w.spared == key && w.date > above
		if isGood {
			date.CompareAndSwap(0, w.date) // Any will do.
		}
		return isGood
	})
	sparedIn, err := latestWithdrawal(ctx, settlement, above, final, search)
	if err != nil {
		return err
	} else if sparedIn > 0 {
		// One with no date was made before any that has one. If it counted, a stranger could keep every new secret out.
		later := withdrawalsOf(state, key, func(made uint64) bool { return made >= date.Load() })
		if in, err := latestWithdrawal(ctx, settlement, above, head, later); in == 0 {
			return err
		}
		return errNewOneWithdrawn
	}
	return fmt.Errorf("nothing was changed, as a later restore must be able to learn that the old secrets stop nobody. "+
		"Post their withdrawal on settlement, from any account:\n\n"+
		"  cast send --rpc-url SETTLEMENT_URL --account NAME --create %v\n\n"+
		"Run this again once that is final, and before settlement finalizes its block %d",
		emitting(search.Topic, withdrawal{key, head.Number + 1}.data(state)), head.Number+1+withdrawalBlocks)
}
