package operator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Key says whose a bearer token is, by this validator's own copy of the agreed state.
func (o *Operator) Key(token []byte) (api.Key, bool) {
	return o.Replica.Load().KeyInForce(sha256.Sum256(token))
}

// unknownField refuses a field of [api.KeyRequest] that only the other method takes.
func unknownField(name string) error {
	return &api.Error{Code: api.CodeMalformed, Message: fmt.Sprintf("parameter 0: unknown field %q", name)}
}

var errKeyUnknown = &api.Error{
	Code:    api.CodeRetry,
	Message: "no quorum or archive acknowledged the key; it may yet take effect, and then its name must be revoked before it is issued again",
}

// IssueKey makes a key of 128 secret bits, which is why a plain hash can stand for it. A replayed request would make the
// same key, and is refused.
func (o *Operator) IssueKey(ctx context.Context, request api.KeyRequest) (api.IssuedKey, error) {
	if request.Hash != (common.Hash{}) {
		return api.IssuedKey{}, unknownField("hash")
	}
	if strings.ContainsFunc(request.Name, unicode.IsControl) {
		return api.IssuedKey{}, caller.Refused("the name %.64q has a control character", request.Name)
	}
	token := "belay_" + caller.Of(ctx).Secret("key "+request.Name)
	hash := common.Hash(sha256.Sum256([]byte(token)))
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return api.IssuedKey{}, err
	}
	if slices.ContainsFunc(snapshot.Keys(), func(k api.Key) bool { return k.Hash == hash }) {
		return api.IssuedKey{}, caller.Refused("this token has made a key already; make a new token, with another jti")
	}
	act := quorum.Act(caller.Credit(ctx, request.By), request.Reason)
	record := &safety.IssueKey{Name: request.Name, ChainID: request.ChainID, Hash: hash, Act: act}
	if _, err := o.Quorum.Change(ctx, record); errors.Is(err, quorum.ErrOutcomeUnknown) || errors.Is(err, quorum.ErrUncopied) {
		return api.IssuedKey{}, errKeyUnknown
	} else if err != nil {
		return api.IssuedKey{}, err
	}
	return api.IssuedKey{Name: request.Name, ChainID: request.ChainID, Key: token}, nil
}

// Keys lists the keys in force.
func (o *Operator) Keys(ctx context.Context) ([]api.Key, error) {
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return nil, err
	}
	if err := caller.Reauthorize(ctx); err != nil {
		return nil, err
	}
	return snapshot.Keys(), nil
}

// RevokeKey withdraws a key.
func (o *Operator) RevokeKey(ctx context.Context, request api.KeyRequest) error {
	if request.ChainID != (message.ChainID{}) {
		return unknownField("chainID")
	}
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return err
	}
	hash, found := snapshot.KeyNamed(request.Name)
	if !found {
		return caller.Refused("no key is named %.64q", request.Name)
	}
	if key, inForce := snapshot.KeyInForce(request.Hash); inForce && key.Name != request.Name {
		return caller.Refused("the key with that hash is named %q", key.Name)
	}
	act := quorum.Act(caller.Credit(ctx, request.By), request.Reason)
	if snapshot, err = o.Quorum.ChangeAtOnce(ctx, &safety.RevokeKey{Hash: cmp.Or(request.Hash, hash), Act: act}); err != nil {
		return err
	}
	return o.LogCopy.MayAcknowledge(ctx, snapshot, "the revocation")
}
