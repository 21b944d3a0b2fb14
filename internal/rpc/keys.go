package rpc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"

	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// revocationPace is how soon a revoked key's connections are closed. Its requests count as the public's at once.
const revocationPace = 200 * time.Millisecond

// sender says where a request came from.
type sender struct {
	// admin names whoever passed the admin listener's guard. It is empty on the public one.
	admin string
	// proof is nil on the public listener.
	proof *proof
	// token is what was given to the public listener as a key. It may be none.
	token []byte
	conn  *admit.Conn
	// sentKeyInTheClear is set if the token has been dropped for that.
	sentKeyInTheClear bool
	// brief is set if the request has said that its body is small.
	brief bool
	// session is nil over HTTP.
	session *session
}

// tokenOf returns the bearer token in an Authorization header, or its password, or nil.
func tokenOf(authorization []byte) []byte {
	switch scheme, credentials, _ := bytes.Cut(authorization, []byte(" ")); {
	case bytes.EqualFold(scheme, []byte("Bearer")):
		return credentials
	case bytes.EqualFold(scheme, []byte("Basic")):
		userAndPassword, _ := base64.StdEncoding.AppendDecode(nil, credentials)
		_, password, _ := bytes.Cut(userAndPassword, []byte(":"))
		return password
	}
	return nil
}

// keyholder is a key that has been used here. A key that is issued again, under the same name, is another.
type keyholder struct {
	hash  common.Hash
	token []byte
	// account has all that the key holds. aside only gives it turns, for work that may be long.
	account, aside *admit.Account
	revoke         context.CancelFunc
	singles        *singles
	allowance      allowance
	// subscriptions has room for those of a chain's key that are on no account.
	subscriptions *semaphore.Weighted
}

// accountOf returns the account that a caller is served on now, and its key if that is in force.
func (s *Server) accountOf(from sender) (*admit.Account, *keyholder) {
	if from.admin != "" || from.conn == nil {
		return nil, nil
	}
	if len(from.token) > 0 {
		if _, inForce := s.backend.Key(from.token); inForce {
			holder := s.holderOf(from.token)
			return holder.account, holder
		}
		if s.knowsKeys() {
			s.noteWrongCredential("public")
		}
	}
	return from.conn.Public(), nil
}

func (s *Server) knowsKeys() bool { return s.starting == nil || !s.starting() }

func (s *Server) holderOf(token []byte) *keyholder {
	hash := common.Hash(sha256.Sum256(token))
	holder, known := s.keyholders.Load(hash)
	if !known {
		life, revoke := context.WithCancel(context.Background())
		fresh := &keyholder{
			hash: hash, token: bytes.Clone(token), revoke: revoke,
			account: s.classes.keyed.OpenUntil(life), aside: s.classes.aside.Open(), subscriptions: semaphore.NewWeighted(ownSubscriptions),
		}
		fresh.singles = s.newSingles(fresh)
		holder, _ = s.keyholders.LoadOrStore(hash, fresh)
	}
	return holder.(*keyholder)
}

// dropRevokedKeys closes their connections, and so frees all that they hold, until ctx ends.
func (s *Server) dropRevokedKeys(ctx context.Context) {
	for sleep.For(ctx, revocationPace) {
		for hash, held := range s.keyholders.Range {
			holder := held.(*keyholder)
			if _, inForce := s.backend.Key(holder.token); !inForce {
				s.keyholders.Delete(hash)
				holder.revoke()
			}
		}
	}
}
