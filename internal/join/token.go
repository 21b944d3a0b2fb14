// Package join lets a new machine become a validator with one token, and renews a validator's certificate.
//
//	operator ──admin_invite──▶ voter ──token──▶ operator ──token──▶ new machine
//	new machine ──the token's secret, and a key of its own──▶ that voter ──configuration, certificate──▶ new machine
//
// The token names the voter and pins the cluster's authority, so the new machine shows the secret to nobody else.
// Only that voter's memory has the invitation. So one lock makes a token work once, and no disk or backup can bring one back.
package join

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/format"
)

const tokenPrefix = "belayjoin"

var tokenEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// Token is all that a new machine needs.
type Token struct {
	// Voter and Peer are the name and the address of the voter that has the invitation.
	Voter, Peer string
	// Authority is the [Pin] of the cluster's authority.
	Authority [sha256.Size]byte
	Secret    [16]byte
}

// Pin returns the hash of a certificate's public key, which stays the same when that is renewed.
func Pin(c *x509.Certificate) [sha256.Size]byte { return sha256.Sum256(c.RawSubjectPublicKeyInfo) }

// Text returns the token as one word, with a checksum.
func (t Token) Text() string {
	body, _ := rlp.EncodeToBytes(t) // It has no field that can fail.
	return tokenPrefix + strings.ToLower(tokenEncoding.EncodeToString(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))))
}

// ParseToken reads a token's text, in any case, and with any quotes or breaks that a terminal has added.
func ParseToken(text string) (t Token, err error) {
	text = strings.ToLower(strings.Trim(strings.Join(strings.Fields(text), ""), `"'`))
	text, isToken := strings.CutPrefix(text, tokenPrefix)
	if !isToken {
		return t, errors.New("that is no token: one begins with " + tokenPrefix + ", and `belay members invite` prints it on a voter")
	}
	whole, err := tokenEncoding.DecodeString(strings.ToUpper(text))
	end := len(whole) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(whole[:end]) != binary.BigEndian.Uint32(whole[end:]) {
		return t, errors.New("the token is mistyped, or cut short; copy it again")
	}
	return t, format.DecodeMessage(whole[:end], &t)
}
