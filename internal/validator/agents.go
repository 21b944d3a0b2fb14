package validator

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/verdict"
)

var (
	agentUpDesc       = desc("belay_agent_up", "1 if this validator reaches a chain's agent.", "chain")
	agentProblemsDesc = desc("belay_agent_problems", "How many things are wrong with a chain's agent.", "chain")
	agentUnsentDesc   = desc("belay_agent_says_unsent", "1 if an agent's word on unsent blocks would be taken.", "chain")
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
		for i, chain := range f.chains() {
			if agent := chain.RPC.Agent(); agent != nil && agent.NeedsCheck() {
				c := v.replica.Load().Chain(i)
				posted := c.At(c.Posted())
				isOurs := func(number, timestamp uint64) bool { return f.digester.WillBeFirst(i, number, timestamp) }
				heightBy := func(at time.Time) (uint64, bool) { return v.heightBy(ctx, i, chain.Watcher.Nodes(), at) }
				checks.Go(func() {
					agent.Check(ctx, posted.Number, posted.Time, heightBy)
					if agent.ServesDrafts() {
						readers.Go(func() { chain.RPC.ReadAhead(ctx, agent, isOurs) })
					}
				})
			}
		}
		checks.Wait()
	}
}

// heightBy returns a height that a chain had not passed by some time. Its nodes have all that it has kept, and the
// agreed state has what they have lost since.
func (v *Validator) heightBy(ctx context.Context, chain int, nodes *verdict.Nodes, at time.Time) (uint64, bool) {
	if nodes.Silent(verdict.Window{Since: at.Add(verdict.MaxLag), Now: time.Now()}) {
		return 0, false
	}
	snapshot, err := v.quorum.Read(ctx)
	if err != nil || chain >= len(snapshot.Network().Chains) {
		return 0, false
	}
	height := snapshot.Chain(chain).Top()
	for _, reading := range nodes.Readings {
		height = max(height, reading.Tip.Number)
	}
	return height, true
}

func (g gauges) agent(chain string, agent *api.AgentStatus) {
	if agent == nil {
		return
	}
	g.flag(agentUpDesc, agent.Reached, chain)
	g.set(agentProblemsDesc, uint64(len(agent.Problems)), chain)
	g.flag(agentUnsentDesc, agent.SaysUnsent, chain)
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
