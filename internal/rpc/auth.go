package rpc

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/admintoken"
)

// maxTokenAge is how far a token's iat may be from now, either way, as in the Engine API.
const maxTokenAge = time.Minute

// Credential is a secret that opens the admin listener. A token need not name it, so any client of the Engine API's
// kind can use any credential.
type Credential struct {
	Name   string
	Role   api.AdminRole
	Secret [32]byte
}

// MainCredential returns the credential of the admin secret.
func MainCredential(secret [32]byte) Credential {
	return Credential{Name: api.MainAdmin, Role: api.RoleAdmin, Secret: secret}
}

// Describe returns what may be shown of a credential.
func (c Credential) Describe() api.Admin {
	sum := sha256.Sum256(c.Secret[:])
	return api.Admin{Name: c.Name, Role: c.Role, Fingerprint: hex.EncodeToString(sum[:4])}
}

// SetCredentials replaces all the credentials, and closes the WebSockets of those that go. A zero secret lets nobody in.
func (s *Server) SetCredentials(all ...Credential) {
	s.credentials.Store(slices.DeleteFunc(slices.Clone(all), func(c Credential) bool { return c.Secret == [32]byte{} }))
}

func (s *Server) listAdmins(context.Context) ([]api.Admin, error) { return s.Admins(), nil }

// Admins describes the credentials in force.
func (s *Server) Admins() []api.Admin { return Describe(s.credentials.Load()) }

// Describe returns what may be shown of each credential.
func Describe(all []Credential) (admins []api.Admin) {
	for _, credential := range all {
		admins = append(admins, credential.Describe())
	}
	return admins
}

type tokenClaims struct {
	jwt.RegisteredClaims
	// Caller is the Engine API's optional name for the client.
	Caller string `json:"id"`
	// Body, if it is given, is the [admintoken.BodyClaim] of the one request for which the token was made.
	Body string `json:"body"`
}

// authenticate checks a request's JWT, and says who sent it.
func (s *Server) authenticate(r *http.Request) (sender, error) {
	token, found := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !found {
		return sender{}, errors.New("the admin listener needs a JWT as a bearer token")
	}
	credential, claims, err := s.verify(token)
	if err != nil {
		s.noteWrongCredential("admin", "address", r.RemoteAddr)
		return sender{}, err
	}
	s.metrics.adminRequests.WithLabelValues(credential.Name).Inc()
	proven := &proof{Credential: credential, address: r.RemoteAddr, body: claims.Body}
	if claims.Body != "" && r.Method == http.MethodPost {
		proven.signed = token[:strings.LastIndexByte(token, '.')] // A signature has several spellings.
	}
	return sender{admin: cmp.Or(claims.Caller, r.RemoteAddr, "admin"), proof: proven}, nil
}

// proof is what the admin listener knows for itself of one HTTP request, or of one WebSocket.
type proof struct {
	Credential
	address string
	// body is the token's claim, or empty if the token is for any request.
	body string
	// signed, unless empty, is what was signed in a token that is for one request.
	signed string
	// failsafes has, by its number, when each halt that it began as the failsafe was acknowledged.
	failsafes sync.Map
}

var errOtherRequest = errors.New("the token was made for another request")

// covers reports whether the token was made for a request with some body.
func (p *proof) covers(body []byte) bool { return p.body == "" || p.body == admintoken.BodyClaim(body) }

// endWithCredential ends an admin's session once its credential is changed or removed. No limit binds such a session.
func (c *session) endWithCredential() {
	isGone := func(all []Credential) bool { return !slices.Contains(all, c.caller.proof.Credential) }
	_, _ = c.server.credentials.Await(c.ctx, isGone) // It fails only if the session has ended.
	c.end()
}

func (s *Server) verify(token string) (_ Credential, claims tokenClaims, _ error) {
	for _, credential := range s.credentials.Load() {
		secret := func(*jwt.Token) (any, error) { return credential.Secret[:], nil }
		_, err := jwt.ParseWithClaims(token, &claims, secret, jwt.WithValidMethods([]string{"HS256"}))
		if errors.Is(err, jwt.ErrSignatureInvalid) {
			continue
		}
		isFresh := claims.IssuedAt != nil && time.Since(claims.IssuedAt.Time).Abs() <= maxTokenAge
		if errors.Is(err, jwt.ErrTokenMalformed) {
			err = errors.New("the token is no JWT")
		} else if err == nil && !isFresh {
			err = fmt.Errorf("the token's iat must be within %v of the validator's clock", maxTokenAge)
		}
		return credential, claims, err
	}
	return Credential{}, claims, errors.New("the token's signature is by no secret that this validator has")
}

// noteWrongCredential counts a key or a token that was not accepted, and now and then logs one.
func (s *Server) noteWrongCredential(listener string, attributes ...any) {
	s.metrics.wrongCredentials.WithLabelValues(listener).Inc()
	s.wrongCredentialLog.Do(func() {
		s.log.With(attributes...).Warn("a client gave a credential that is wrong or revoked", "listener", listener)
	})
}
