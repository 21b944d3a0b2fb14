package recovery

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// This file makes the takeover that safety/takeover.go explains. Whoever has a signed one can stop the old cluster with
// it. So it is never in the agreed log or a public answer: the restore prints it, and so does a refusal on the admin listener.

// TakeoverKeyOf derives the key that signs takeovers from the takeover secret, which no reader has. It is nil for none.
func TakeoverKeyOf(secret [32]byte) ed25519.PrivateKey {
	if secret == [32]byte{} {
		return nil
	}
	seed := hmac.New(sha256.New, secret[:])
	seed.Write([]byte("belay takeover key"))
	return ed25519.NewKeyFromSeed(seed.Sum(nil))
}

// takeoverCode returns the data of a transaction, with no recipient, that emits a restored cluster's takeover.
// It needs no contract on settlement, and leaves none. It is nil unless the old voters heed the key.
func takeoverCode(state *safety.State, key ed25519.PrivateKey) hexutil.Bytes {
	data := state.SignTakeover(key)
	if data == nil {
		return nil
	}
	const stop, codecopy, push1, push32, log1 = 0x00, 0x39, 0x60, 0x7f, 0xa1
	const codeBytes = 46 // The data follows the code.
	size := byte(len(data))
	return slices.Concat(
		[]byte{push1, size, push1, codeBytes, push1, 0, codecopy},
		[]byte{push32}, state.TakeoverTopic().Bytes(), []byte{push1, size, push1, 0, log1, stop},
		data,
	)
}

// withTakeover gives a restored state its takeover, and passes that to [Restoration.Takeover].
func (r Restoration) withTakeover(ctx context.Context, state *safety.State) (*safety.State, error) {
	secret, err := r.Config.MainAdmin().ReadSecret()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if secret, err = TakeoverSecret(r.Config, secret); err != nil {
		return nil, err
	}
	var head *api.Block
	if settlement := r.Config.Network.Settlement; !slices.Contains(r.Skipped, settlement.ID) {
		nodes := ethrpc.New(settlement.Chain, r.Logger)
		defer nodes.Close()
		header, err := nodes.Concurred(ctx, (*ethrpc.Node).Head)
		if err != nil {
			return nil, fmt.Errorf("asking settlement for its head: %w", err)
		}
		head = new(header.Block())
	}
	key := TakeoverKeyOf(secret)
	state = state.WithTakeover(safety.PublicKeyOf(key), head, r.Drill)
	if r.ForgetSecrets {
		state = state.WithNewKey(safety.PublicKeyOf(key))
	}
	if r.Takeover != nil {
		r.Takeover(takeoverCode(state, key))
	}
	return state, nil
}

// OfferKey puts a voter's key in the agreed log, so that readers can check a takeover too.
func (t *Takeover) OfferKey(ctx context.Context) error {
	record := &safety.TakeoverKey{Key: safety.PublicKeyOf(t.Key)}
	snapshot := t.Replica.Load()
	if _, err := snapshot.Apply(record); errors.Is(err, safety.ErrNoNews) || !snapshot.HasVoter(t.Name) {
		return nil
	}
	_, err := t.Replica.Propose(ctx, record)
	return err
}
