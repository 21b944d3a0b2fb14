// Package admintoken has what the admin listener and its clients must agree on of a token.
package admintoken

import (
	"crypto/sha256"
	"encoding/hex"
)

// BodyClaim returns the claim "body" of an admin token, which ties it to one request. Whoever sees that token can then
// only repeat the request. A GET has no body, so its path takes the place of one.
func BodyClaim(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:])
}
