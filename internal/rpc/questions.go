package rpc

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/message"
)

// leastBatch is the fewest messages that are faster hashed together than one by one.
const leastBatch = 3

// questions turns the checks of a request or a frame into a batch, by the same rules for every transport.
type questions struct {
	checks *check.Batch
	// entries is the access list being read.
	entries []common.Hash
	// These are the whole messages that have been read, whose claims still lack their checksums. Those take three
	// hashes each, more than all the rest of a check, so they are done together. unhashed has the claims' indexes, rising.
	unhashed []int
	origins  []common.Address
	hashes   []common.Hash
}

// bytes leaves out the batch.
func (r *questions) bytes() int {
	return bytesOf(r.entries) + bytesOf(r.unhashed) + bytesOf(r.origins) + bytesOf(r.hashes)
}

func (r *questions) addMessage(m *message.Message) {
	r.unhashed = append(r.unhashed, len(r.checks.Claims))
	r.origins, r.hashes = append(r.origins, m.Identifier.Origin), append(r.hashes, m.PayloadHash)
	r.checks.Claims = append(r.checks.Claims, message.Claim{Position: m.Identifier.Position})
}

// addQuestion asks about the claims from an index on, or else about the entries. It reports false if the check is
// malformed: it has both, neither, or a broken list. But the OP Stack's operators probe with an empty list, so there
// that is a question with no claims.
func (r *questions) addQuestion(dialect dialect, q *check.Question, firstClaim int) bool {
	b := r.checks
	if len(b.Claims) == firstClaim {
		b.Claims, _ = message.AppendClaims(b.Claims, r.entries)
	} else if len(r.entries) > 0 {
		r.dropClaims(firstClaim)
	}
	if isProbe := dialect == opStackCheck && len(r.entries) == 0; len(b.Claims) == firstClaim && !isProbe {
		return false
	}
	q.Claims = slices.Clip(b.Claims[firstClaim:])
	b.Questions = append(b.Questions, *q)
	return true
}

// dropClaims forgets the claims from an index on.
func (r *questions) dropClaims(first int) {
	n := len(r.unhashed)
	for n > 0 && r.unhashed[n-1] >= first {
		n--
	}
	r.checks.Claims, r.unhashed, r.origins, r.hashes = r.checks.Claims[:first], r.unhashed[:n], r.origins[:n], r.hashes[:n]
}

// completeClaims fills in the missing checksums.
func (r *questions) completeClaims(turn *admit.Turn) {
	claims := r.checks.Claims
	if len(r.hashes) < leastBatch {
		for i, claim := range r.unhashed {
			r.hashes[i] = claims[claim].Position.Checksum(message.LogHash(r.origins[i], r.hashes[i]))
		}
	} else {
		for first := 0; first < len(r.hashes); first += stride {
			batch, end := hashing.NewBatch(), min(first+stride, len(r.hashes))
			batch.LogHashes(r.origins[first:end], r.hashes[first:end])
			batch.Checksums(r.hashes[first:end], func(i int) message.Position { return claims[r.unhashed[first+i]].Position })
			batch.Release()
			turn.Yield()
		}
	}
	for i, claim := range r.unhashed {
		claims[claim].Checksum = r.hashes[i]
	}
	r.unhashed, r.origins, r.hashes = r.unhashed[:0], r.origins[:0], r.hashes[:0]
	// The claims may have moved as they grew, and left the questions with old copies.
	for i := range r.checks.Questions {
		q := &r.checks.Questions[i]
		n := len(q.Claims)
		q.Claims, claims = claims[:n:n], claims[n:]
	}
}
