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
	agentHeldDesc     = desc("belay_agent_held_blocks", "Blocks that an agent keeps from its batcher.", "chain")

	// These count from the agent's start.
	agentRebuildsDesc  = desc("belay_agent_rebuilds", "Rebuilds that an agent made, or in a dry run would have.", "chain")
	agentChecksDesc    = desc("belay_agent_pool_checks", "Checks by an agent's pool, by Belay's answer.", "chain", "answer")
	agentFailsafeDesc  = desc("belay_agent_failsafe", "1 if an agent last told its pool that the failsafe is on.", "chain")
	agentDisagreesDesc = desc("belay_agent_disagreements", "Checks that Belay answered unlike the other filter.", "chain", "belay")
	agentSealsDesc     = desc("belay_agent_checked_blocks", "Blocks with messages that an agent checked.", "chain", "outcome")
	agentDeclaredDesc  = desc("belay_agent_declared_blocks", "Blocks whose links an agent declared.", "chain")
)

// keepCheckingAgents asks each chain's agent how it is, and reads ahead from those that offer it, until ctx ends.
func (v *Validator) keepCheckingAgents(ctx context.Context, f *following) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for ok := true; ok; ok = sleep.For(ctx, time.Second) {
		var checks sync.WaitGroup
		for i, chain := range f.Chains() {
			if agent := chain.RPC.Agent(); agent != nil && agent.NeedsCheck() {
				isOurs := func(number, timestamp uint64) bool { return f.digester.WillBeFirst(i, number, timestamp) }
				checks.Go(func() {
					agent.Check(ctx)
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
	g.set(agentHeldDesc, uint64(agent.HeldBlocks), chain)
	if obey := agent.Obey; obey != nil {
		g.set(agentRebuildsDesc, uint64(obey.Rebuilds), chain)
	}
	if filter := agent.Filter; filter != nil {
		g.set(agentChecksDesc, uint64(filter.Admitted), chain, "admitted")
		g.set(agentChecksDesc, uint64(filter.Refused), chain, "refused")
		g.flag(agentFailsafeDesc, filter.Failsafe, chain)
		g.set(agentDisagreesDesc, uint64(filter.Stricter), chain, "stricter")
		g.set(agentDisagreesDesc, uint64(filter.Looser), chain, "looser")
	}
	if engine := agent.Engine; engine != nil {
		g.set(agentSealsDesc, uint64(engine.Passed), chain, "passed")
		g.set(agentSealsDesc, uint64(engine.Emptied), chain, "emptied")
		g.set(agentDeclaredDesc, uint64(engine.Declared), chain)
	}
}
