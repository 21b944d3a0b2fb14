package feed

import (
	"context"
	"sync"

	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// Shared lets the sequencers of a process follow each chain once. Otherwise 120 of them would have 14,400 feeds.
// Each function starts its follower when it is first called.
type Shared struct {
	Chains     []func() *Follower
	Settlement func() *Follower
}

// Share returns followers that last until ctx ends, for the chains and the settlement at some URLs.
func Share(ctx context.Context, plan *traffic.Plan, chains []string, settlement string) *Shared {
	s := &Shared{Settlement: sync.OnceValue(func() *Follower { return FollowSettlement(ctx, plan, settlement) })}
	for chain, url := range chains {
		s.Chains = append(s.Chains, sync.OnceValue(func() *Follower { return FollowChain(ctx, plan, chain, url) }))
	}
	return s
}
