package validator

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

var (
	agentUpDesc       = desc("belay_agent_up", "1 if this validator reaches a chain's agent.", "chain")
	agentProblemsDesc = desc("belay_agent_problems", "How many things are wrong with a chain's agent.", "chain")
	agentUnsentDesc   = desc("belay_agent_says_unsent", "1 if an agent's word on unsent blocks would be taken.", "chain")
	agentHeldDesc     = desc("belay_agent_held_blocks", "Blocks that an agent keeps from its batcher.", "chain")
)

// keepCheckingAgents asks each chain's agent how it is, and reads ahead from those that offer it, until ctx ends.
func (v *Validator) keepCheckingAgents(ctx context.Context, f *following) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for ok := true; ok; ok = sleep.For(ctx, time.Second) {
		var checks sync.WaitGroup
		for i, chain := range f.chains() {
			if agent := chain.RPC.Agent(); agent != nil && agent.NeedsCheck() {
				c := v.replica.Load().Chain(i)
				posted := c.At(c.Posted())
				isOurs := func(number, timestamp uint64) bool { return f.digester.WillBeFirst(i, number, timestamp) }
				checks.Go(func() {
					agent.Check(ctx, posted.Number, posted.Time)
					if agent.ServesDrafts() {
						readers.Go(func() { chain.RPC.ReadAhead(ctx, agent, isOurs) })
					}
				})
			}
		}
		checks.Wait()
	}
}

func (g gauges) agent(chain string, agent *api.AgentStatus) {
	if agent == nil {
		return
	}
	g.flag(agentUpDesc, agent.Reached, chain)
	g.set(agentProblemsDesc, uint64(len(agent.Problems)), chain)
	g.flag(agentUnsentDesc, agent.SaysUnsent, chain)
	g.set(agentHeldDesc, uint64(agent.HeldBlocks), chain)
}
