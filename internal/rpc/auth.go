package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// maxTokenAge is how far a token's iat may be from now, either way, as in the Engine API.
const maxTokenAge = time.Minute

type tokenClaims struct {
	jwt.RegisteredClaims
	// Caller is the Engine API's optional name for the client.
	Caller string `json:"id"`
}

// authenticate checks a request's JWT, and returns a name for whoever sent it.
func (s *Server) authenticate(r *http.Request) (name string, err error) {
	token, found := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !found || s.secret == [32]byte{} {
		return "", errors.New("the admin listener needs a JWT as a bearer token")
	}
	var claims tokenClaims
	secret := func(*jwt.Token) (any, error) { return s.secret[:], nil }
	if _, err := jwt.ParseWithClaims(token, &claims, secret, jwt.WithValidMethods([]string{"HS256"})); err != nil {
		return "", err
	}
	if claims.IssuedAt == nil || time.Since(claims.IssuedAt.Time).Abs() > maxTokenAge {
		return "", fmt.Errorf("the token's iat must be within %v of the validator's clock", maxTokenAge)
	}
	return cmp.Or(claims.Caller, r.RemoteAddr, "admin"), nil
}
