package validator

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Key says whose a bearer token is, by this validator's own copy of the agreed state.
func (v *Validator) Key(token []byte) (api.Key, bool) {
	return v.replica.Load().KeyInForce(sha256.Sum256(token))
}

func (v *Validator) serveKeys(server *rpc.Server) {
	server.HandleAdmin("admin_issueKey", rpc.WithParam(v.issueKey))
	server.HandleAdmin("admin_keys", rpc.WithoutParams(v.keys))
	server.HandleAdmin("admin_revokeKey", command(v.revokeKey))
}

// unknownField refuses a field of [api.KeyRequest] that only the other method takes.
func unknownField(name string) error {
	return &api.Error{Code: api.CodeMalformed, Message: fmt.Sprintf("parameter 0: unknown field %q", name)}
}

// issueKey makes a key of 128 random bits, which is why a plain hash can stand for it.
func (v *Validator) issueKey(ctx context.Context, request api.KeyRequest) (api.IssuedKey, error) {
	if request.Hash != (common.Hash{}) {
		return api.IssuedKey{}, unknownField("hash")
	}
	token := "belay_" + rand.Text()
	record := &safety.IssueKey{Name: request.Name, ChainID: request.ChainID, Hash: sha256.Sum256([]byte(token)), Act: act(request.By, "")}
	if _, err := v.change(ctx, record); err != nil {
		return api.IssuedKey{}, err
	}
	return api.IssuedKey{Name: request.Name, ChainID: request.ChainID, Key: token}, nil
}

func (v *Validator) keys(ctx context.Context) ([]api.Key, error) {
	snapshot, err := v.read(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.Keys(), nil
}

func (v *Validator) revokeKey(ctx context.Context, request api.KeyRequest) error {
	if request.ChainID != (message.ChainID{}) {
		return unknownField("chainID")
	}
	snapshot, err := v.read(ctx)
	if err != nil {
		return err
	}
	hash, found := snapshot.KeyNamed(request.Name)
	if !found {
		return refused("no key is named %.64q", request.Name)
	}
	if key, inForce := snapshot.KeyInForce(request.Hash); inForce && key.Name != request.Name {
		return refused("the key with that hash is named %q", key.Name)
	}
	_, err = v.change(ctx, &safety.RevokeKey{Hash: cmp.Or(request.Hash, hash), Act: act(request.By, "")})
	return err
}
