package ethrpc

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/config"
)

// Agent returns the client of the chain's agent, or nil if it has none.
func (c *Chain) Agent() *agentlink.Client { return c.agent.Load() }

// setAgent keeps the present client, with its connections, if the agent is the same.
func (c *Chain) setAgent(chain config.Chain) {
	var next *agentlink.Client
	if chain.Agent != nil {
		if old := c.Agent(); old != nil && old.Config == *chain.Agent {
			return
		}
		next = agentlink.NewClient(chain.ID, *chain.Agent)
	}
	if old := c.agent.Swap(next); old != nil {
		old.Close()
	}
}

// DescribeAgent says how the chain's agent is. It returns nil if there is none, or it has yet to be checked.
func (c *Chain) DescribeAgent() *api.AgentStatus {
	agent := c.Agent()
	if agent == nil {
		return nil
	}
	status := agent.Describe()
	if status != nil && c.agentConduct.liedLately() {
		status.Problems = append(status.Problems, "it has served receipts that do not match their block")
	}
	return status
}

// promptByAgent stands in for a subscription that a node does not offer, until the agent's stream fails.
// An agent runs beside the chain's first node, so it cannot say when another has a block.
func (n *Node) promptByAgent(ctx context.Context, prompts latest.Prompt) {
	agent := n.chain.Agent()
	if agent == nil || n != n.chain.Nodes().Nodes[0] {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	err := agent.Heads(ctx, prompts.Send)
	n.chain.logger.Debug("not subscribed to the agent's heads", "error", err)
}
