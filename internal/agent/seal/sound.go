package seal

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// A pool that asks no filter cannot be made to drop a message. go-ethereum even returns an undone one to its pool, and
// then offers it for every block. So that it holds up no other message, only the transactions at fault are left out.

// unfit is the error for a block with a transaction at fault: its message is not valid, or cannot be read.
type unfit struct{ error }

// buildWithSound builds a fetched block with only those of its messages that are valid, and checks the result.
// It returns nil unless that leaves a message, and the block may be sealed.
func (g *Guard) buildWithSound(
	ctx context.Context, c call, envelope json.RawMessage, more *refill, why error,
) *engine.Payload {
	if _, atFault := errors.AsType[unfit](why); !atFault || g.canEvict {
		return nil
	}
	fetched, err := engine.ParsePayload(envelope)
	if err != nil {
		return nil
	}
	forced := g.forcedIn(c, fetched)
	pooled := fetched.Transactions[forced:]
	faulty, err := g.find(ctx, pooled, fetched.Timestamp, isNotValid)
	if err != nil || !slices.Contains(faulty, true) {
		return nil
	}
	faultyInPool, unchecked := g.find(ctx, more.pool().Encoded(), fetched.Timestamp, isNotValid)
	left := without(pooled, func(k int) bool { return faulty[k] })
	for _, sound := range more.lists(left, func(k int) bool { return unchecked != nil || faultyInPool[k] }) {
		if claims, _ := engine.ClaimsOf(sound); len(claims) == 0 {
			return nil
		}
		if payload, err := g.buildWith(ctx, c, sound); err == nil && g.checkPayload(ctx, payload, forced) == nil {
			g.logger.Warn("the next block leaves out some messages", "reason", why)
			return payload
		}
	}
	return nil
}

func isNotValid(answer api.Answer) bool { return answer.Verdict != api.Valid }
