package recovery

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/safety"
)

// This file makes the takeover that safety/takeover.go explains. Whoever has a signed one can stop the old cluster with
// it. So it is never in the agreed log or a public answer: the restore prints it, and so does a refusal on the admin listener.

// takeoverCode returns the data of a transaction, with no recipient, that emits a restored cluster's takeover.
// It needs no contract on settlement, and leaves none. It is nil unless the old voters heed the key.
func takeoverCode(state *safety.State, key ed25519.PrivateKey) hexutil.Bytes {
	data := state.SignTakeover(key)
	if data == nil {
		return nil
	}
	return emitting(state.TakeoverTopic(), data)
}

// emitting returns the data of a transaction, with no recipient, that emits one log.
func emitting(topic common.Hash, data []byte) hexutil.Bytes {
	const stop, codecopy, push1, push32, log1 = 0x00, 0x39, 0x60, 0x7f, 0xa1
	const codeBytes = 46 // The data follows the code.
	size := byte(len(data))
	return slices.Concat(
		[]byte{push1, size, push1, codeBytes, push1, 0, codecopy},
		[]byte{push32}, topic.Bytes(), []byte{push1, size, push1, 0, log1, stop},
		data,
	)
}

// withTakeover gives a restored state its takeover, and passes that to [Restoration.Takeover].
// ofDrill is set if the saved log is a drill's, which may heed a secret that the real cluster never had.
// inPlace is [raftlog.Contents.InPlace].
func (r Restoration) withTakeover(ctx context.Context, state *safety.State, ofDrill, inPlace bool) (*safety.State, error) {
	secret, err := ReadTakeoverSecret(r.Config)
	if err != nil {
		return nil, err
	}
	settlement := ethrpc.New(r.Config.Network.Settlement.Chain, r.Logger)
	defer settlement.Close()
	head, err := settlement.Concurred(ctx, (*ethrpc.Node).Head)
	if err != nil {
		return nil, fmt.Errorf("asking settlement for its head: %w", err)
	}
	key := safety.PublicKeyOf(secret.Key)
	namesKey := state.HeededKey() != safety.PublicKey{} && !ofDrill
	changesKey := r.ForgetSecrets && (key != state.HeededKey() || !namesKey)
	var missedARestore atomic.Bool
	switch {
	case r.Drill:
	case changesKey:
		err = r.mayHeedOnly(ctx, settlement, state, secret, head)
	case namesKey:
		err = mayKeepKey(ctx, settlement, state, head, unknownTakeovers(state, &missedARestore))
	default:
		err = errUnknownSecret
	}
	if err != nil {
		return nil, err
	}
	if state = state.WithTakeover(key, head.Block(), r.Drill); changesKey {
		state = state.WithNewKey(key)
	}
	// This machine may have become a voter's only by a drill, or by an earlier restore whose takeover was never posted.
	if !inPlace || missedARestore.Load() || notes.Of(r.Config).OwesTakeover().MayExist() {
		state = state.RestoredElsewhere()
	}
	if r.Takeover != nil {
		r.Takeover(takeoverCode(state, secret.Key))
	}
	return state, nil
}

// unknownTakeovers sets found at the takeover of a restore that a saved state has not heard of. That restore's
// voters may be on other machines, and could start again without this one.
func unknownTakeovers(state *safety.State, found *atomic.Bool) ethrpc.LogSearch {
	return ethrpc.LogSearch{Topic: state.TakeoverTopic(), Accepts: func(data []byte) bool {
		if signed, genuine := state.ParseTakeover(data); genuine && !signed.Drill && !state.HasSpent(signed.Takeover) {
			found.Store(true)
		}
		return false
	}}
}

// OfferKey puts a voter's key in the agreed log, so that readers can check a takeover too.
// A cluster whose voters have no takeover secret of their own heeds none.
func (t *Takeover) OfferKey(ctx context.Context) error {
	record := &safety.TakeoverKey{Key: safety.PublicKeyOf(t.Key)}
	snapshot := t.Replica.Load()
	if _, err := snapshot.Apply(record); errors.Is(err, safety.ErrNoNews) || t.IsAdminSecret || !snapshot.HasVoter(t.Name) {
		return nil
	}
	_, err := t.Replica.Propose(ctx, record)
	return err
}

// noteTakeover keeps [notes.Place.OwesTakeover] true of a state.
func (c *LogCopy) noteTakeover(state *safety.State) {
	if !state.LeftOldVoters() {
		c.notes.OwesTakeover().Remove()
	} else if err := c.notes.OwesTakeover().Create(); err != nil {
		c.logger.Warn("cannot note that the takeover is owed; post it even if you restore again here", "error", err)
	}
}
