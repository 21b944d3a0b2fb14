package main

import (
	"context"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
)

// agentProbes only ever warn, as a validator works without its agents.
func agentProbes(chains []config.Chain) (all []probe) {
	for _, chain := range chains {
		if chain.Agent != nil {
			subject := "agent of " + api.Label(chain.ID, chain.Name) + " at " + chain.Agent.Address
			all = append(all, probe{subject, func(ctx context.Context) (string, error) { return probeAgent(ctx, chain) }})
		}
	}
	return all
}

func probeAgent(ctx context.Context, chain config.Chain) (string, error) {
	link := agentlink.NewClient(chain.ID, *chain.Agent)
	defer link.Close()
	anyHeight := func(time.Time) (uint64, bool) { return 0, true } // No block falls by this link.
	link.Check(ctx, chain.Anchor.Number, chain.Anchor.Timestamp, anyHeight)
	switch agent := link.Describe(chain.Sequencer != ""); {
	case len(agent.Problems) > 0:
		return "", provision.Warnf("%s", strings.Join(agent.Problems, "; "))
	case agent.SaysUnsent:
		return "it has the right key, and can say that blocks were never sent", nil
	}
	return "it has the right key. Without batcher.sole_source it cannot say that blocks were never sent", nil
}
