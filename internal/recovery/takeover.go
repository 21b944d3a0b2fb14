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

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/notes"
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

// takeoverKey returns that of the restoring voter, or nil.
func (r Restoration) takeoverKey() (ed25519.PrivateKey, error) {
	secret, err := r.Config.MainAdmin().ReadSecret()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	secret, err = TakeoverSecret(r.Config, secret)
	return TakeoverKeyOf(secret), err
}

var errUnknownSecret = errors.New("nothing was changed, as the saved log is too old to name its takeover secret. " +
	"With another secret than the cluster came to have, this one would ignore the takeover of a later backup. " +
	"Add --same-secret if no later release ran the cluster, or this voter has the takeover.hex that the voters had last. " +
	"Otherwise add --forget-old-secrets")

// withTakeover gives a restored state its takeover, and passes that to [Restoration.Takeover].
func (r Restoration) withTakeover(ctx context.Context, state *safety.State) (*safety.State, error) {
	key, err := r.takeoverKey()
	if err != nil {
		return nil, err
	}
	heeded := state.HeededKey()
	if heeded == (safety.PublicKey{}) && !r.SameSecret && !r.ForgetSecrets && !r.Drill {
		return nil, errUnknownSecret
	}
	var settlement *ethrpc.Chain
	if chain := r.Config.Network.Settlement.Chain; !slices.Contains(r.Skipped, chain.ID) {
		settlement = ethrpc.New(chain, r.Logger)
		defer settlement.Close()
	}
	public := safety.PublicKeyOf(key)
	if settlement == nil {
		state = state.WithTakeover(public, nil, r.Drill).WithEarlierTakeovers(r.madeHere(state).Takeovers)
	} else if state, err = r.withTakeoverAtHead(ctx, settlement, state, public); err != nil {
		return nil, err
	}
	if r.ForgetSecrets && public != heeded {
		if !r.Drill {
			if err := mayForget(ctx, settlement, state, heeded, public); err != nil {
				return nil, err
			}
		}
		state = state.WithNewKey(public)
	}
	r.noteTakeover(state)
	if r.Takeover != nil {
		r.Takeover(takeoverCode(state, key))
	}
	return state, nil
}

func (r Restoration) withTakeoverAtHead(
	ctx context.Context, settlement *ethrpc.Chain, state *safety.State, key safety.PublicKey,
) (*safety.State, error) {
	head, err := settlement.Concurred(ctx, (*ethrpc.Node).Head)
	if err != nil {
		return nil, fmt.Errorf("asking settlement for its head: %w", err)
	}
	signed := state.WithTakeover(key, new(head.Block()), r.Drill)
	heeded := state.HeededKey()
	mayBeReplaced := heeded != safety.PublicKey{} && key != heeded && !r.ForgetSecrets
	if _, postable := signed.OwnTakeover(); (!postable && !mayBeReplaced) || r.Drill {
		return signed, nil
	}
	_, final, _ := state.SettlementHeads()
	if withdrawn, err := isWithdrawn(ctx, settlement, state, final.Number, head, anyWithdrawal(state)); !withdrawn {
		return signed, err
	}
	if mayBeReplaced {
		return nil, errors.New("nothing was changed, as the saved log's takeover secret has been withdrawn, and this " +
			"voter has another. If that is the one which the voters had last, add --forget-old-secrets")
	}
	return state.WithTakeover(safety.PublicKey{}, new(head.Block()), false), nil
}

// maxNotedTakeovers bounds a [takeoversNote].
const maxNotedTakeovers = 64

// takeoversNote has those that were made on one machine. A restore there is later, whatever settlement would say.
type takeoversNote struct {
	// Network tells a cluster from one that was founded in its place.
	Network   common.Hash
	Takeovers []safety.Takeover
}

func (r Restoration) madeHere(state *safety.State) takeoversNote {
	network := crypto.Keccak256Hash(state.TakeoverTopic().Bytes())
	if note := notes.Recall[takeoversNote](notes.Of(r.Config).Takeovers()); note.Network == network {
		return note
	}
	return takeoversNote{Network: network}
}

func (r Restoration) noteTakeover(state *safety.State) {
	if own, postable := state.OwnTakeover(); postable && !own.Drill {
		note := r.madeHere(state)
		note.Takeovers = append(note.Takeovers[max(0, len(note.Takeovers)+1-maxNotedTakeovers):], own)
		_ = notes.Of(r.Config).Takeovers().Replace(note) // The restore warns of memory files that cannot be written.
	}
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
