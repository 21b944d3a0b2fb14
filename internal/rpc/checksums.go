package rpc

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/message"
)

// leastBatch is the fewest messages that are faster hashed together than one by one.
const leastBatch = 3

// unhashed holds the messages that scan has read, whose claims still lack their checksums.
// Those take three hashes each, more than all the rest of a check, so they are done together.
type unhashed struct {
	claims  []int // indexes into the exchange's, rising
	origins []common.Address
	hashes  []common.Hash
}

func (u *unhashed) bytes() int { return bytesOf(u.claims) + bytesOf(u.origins) + bytesOf(u.hashes) }

func (x *exchange) addMessage(m message.Message) {
	u := &x.unhashed
	u.claims, u.origins, u.hashes = append(u.claims, len(x.checks.Claims)), append(u.origins, m.Identifier.Origin), append(u.hashes, m.PayloadHash)
	x.checks.Claims = append(x.checks.Claims, message.Claim{Position: m.Identifier.Position})
}

// dropClaims forgets the claims from an index on.
func (x *exchange) dropClaims(first int) {
	u, n := &x.unhashed, len(x.unhashed.claims)
	for n > 0 && u.claims[n-1] >= first {
		n--
	}
	x.checks.Claims, u.claims, u.origins, u.hashes = x.checks.Claims[:first], u.claims[:n], u.origins[:n], u.hashes[:n]
}

// completeClaims fills in the missing checksums.
func (x *exchange) completeClaims() {
	u := &x.unhashed
	position := func(i int) message.Position { return x.checks.Claims[u.claims[i]].Position }
	if len(u.hashes) < leastBatch {
		for i := range u.hashes {
			u.hashes[i] = position(i).Checksum(message.LogHash(u.origins[i], u.hashes[i]))
		}
	} else {
		for first := 0; first < len(u.hashes); first += stride {
			batch, end := hashing.NewBatch(), min(first+stride, len(u.hashes))
			batch.LogHashes(u.origins[first:end], u.hashes[first:end])
			batch.Checksums(u.hashes[first:end], func(i int) message.Position { return position(first + i) })
			batch.Release()
			x.turn.Yield()
		}
	}
	for i, claim := range u.claims {
		x.checks.Claims[claim].Checksum = u.hashes[i]
	}
	// The claims may have moved as they grew, and left the questions with old copies.
	shareOutClaims(&x.checks)
}

// shareOutClaims points each question at its own part of the batch's claims.
func shareOutClaims(b *check.Batch) {
	rest := b.Claims
	for i := range b.Questions {
		n := len(b.Questions[i].Claims)
		b.Questions[i].Claims, rest = rest[:n:n], rest[n:]
	}
}
