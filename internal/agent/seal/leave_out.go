package seal

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
)

// A message that may not be sealed, and stays in the pool, must hold up no transaction but its sender's later ones.
// The node offers it for every block. It stays in three cases:
//
//   - It is too young: the pool has no filter, or the age was set later, or a shallow rollback has made it young again.
//   - The gate warns that its source block will probably fall. To seal it would cost the chain a whole rebuild.
//   - It is not valid, and the pool cannot be made to drop it. go-ethereum even returns an undone one to its pool.

// putOff is the error for a block with messages that only have to wait.
type putOff struct {
	error
	// doubted is nil unless the gate has warned of some.
	doubted func(message.Claim) bool
}

// unfit is the error for a block with a transaction at fault: its message is not valid, or cannot be read.
type unfit struct{ error }

var errNoneIsValid = unfit{errors.New("none of its messages is valid")}

// refuseIfDoubted takes back the pass of a block that consumes from one in doubt.
func (g *Guard) refuseIfDoubted(hash common.Hash) error {
	block, _ := g.sealed.Get(hash)
	doubted := func(claim message.Claim) bool { return block.pass.Doubts(claim.ChainID, claim.BlockNumber) }
	if !slices.ContainsFunc(block.claims, doubted) {
		return nil
	}
	g.sealed.Remove(hash)
	return putOff{errors.New("a message's source block is in doubt"), doubted}
}

// buildWithoutStuck builds a block that failed its check without the messages that stay in the pool, and checks the
// result. If it fails, the block must lose all its messages.
func (g *Guard) buildWithoutStuck(ctx context.Context, r *refill, why error) (*engine.Payload, error) {
	for range 2 { // The gate is asked, and so warns, only once every message is valid.
		waits, isPutOff := errors.AsType[putOff](why)
		_, isAtFault := errors.AsType[unfit](why)
		if !isPutOff && (!isAtFault || g.canEvict) {
			break
		}
		stuck, anyAtFault := g.findStuck(ctx, r, waits.doubted)
		staying := r.choose(func(k int) bool { return stuck[k] })
		if claims, _ := engine.ClaimsOf(staying); anyAtFault && len(claims) == 0 {
			if !isAtFault {
				why = errNoneIsValid
			}
			break
		}
		payload, err := g.buildWithMost(ctx, r.call, staying)
		if err != nil {
			return nil, errors.Join(why, err)
		}
		if isAtFault {
			g.logger.Warn("the next block leaves out some messages", "reason", why)
		}
		if why = g.checkPayload(ctx, payload, r.forced); why == nil {
			return payload, nil
		}
	}
	return nil, why
}

// findStuck says which of a block's candidates must be left out, and whether any that the node chose is at fault.
// One that Belay does not answer for in time is not valid.
func (g *Guard) findStuck(
	ctx context.Context, r *refill, doubted func(message.Claim) bool,
) (stuck []bool, anyAtFault bool) {
	candidates := r.candidates()
	stuck = make([]bool, len(candidates))
	isAtFault := func(k int) {
		if !g.canEvict { // Otherwise it is left in, to fail the block's check, and so empty the pool.
			stuck[k], anyAtFault = true, anyAtFault || k < len(r.own)
		}
	}
	var checks []api.Check
	var owners []int
	for k, candidate := range candidates {
		claims, err := engine.ClaimsOf([]hexutil.Bytes{candidate})
		if err != nil {
			isAtFault(k)
		} else if doubted != nil && slices.ContainsFunc(claims, doubted) {
			stuck[k] = true
		}
		for some := range slices.Chunk(claims, claimsPerCheck) {
			checks, owners = append(checks, g.checkOf(some, r.fetched.Timestamp)), append(owners, k)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, g.blockTime/4)
	defer cancel()
	answers, _ := g.belay.CheckAll(ctx, checks)
	for n, answer := range answers {
		if isYoung(answer) {
			stuck[owners[n]] = true
		} else if answer.Verdict != api.Valid {
			isAtFault(owners[n])
		}
	}
	return stuck, anyAtFault
}

// buildWithoutMessages builds a block with only transactions that surely consume none.
func (g *Guard) buildWithoutMessages(ctx context.Context, r *refill) (*engine.Payload, error) {
	candidates := r.candidates()
	return g.buildWithMost(ctx, r.call, r.choose(func(k int) bool { return !isPlain(candidates[k]) }))
}
