package ethrpc

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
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
	return agent.Describe(c.Nodes().Config.Sequencer != "")
}
