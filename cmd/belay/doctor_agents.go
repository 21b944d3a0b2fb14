package main

import (
	"context"
	"strings"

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
	link.Check(ctx)
	if problems := link.Describe().Problems; len(problems) > 0 {
		return "", provision.Warnf("%s", strings.Join(problems, "; "))
	}
	return "it has the right key", nil
}
