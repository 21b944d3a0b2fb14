package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
)

// planAgents gives an agent to each chain that --agent names.
func planAgents(network *config.Network, places map[string]string) (agents []*provision.Agent, err error) {
	chains := network.All()[1:] // Settlement has none.
	placeOf, err := byChain(chains, "agent", places)
	if err != nil {
		return nil, err
	}
	for _, chain := range chains {
		if place, given := placeOf[chain]; given {
			agent, err := provision.NewAgent(network, chain, place)
			if err != nil {
				return nil, misuse("--agent: %v", err)
			}
			agents = append(agents, agent)
		}
	}
	return agents, nil
}

func initAgentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agent DIR HOST --node URL",
		Short: "Write the folder of a chain's agent, for a cluster that exists",
		Long: `Write the folder of a chain's agent in DIR, and print what to add to the validators' files.

HOST, or HOST:PORT, is where validators will reach the agent.`,
		Example: "  belay init agent cluster 10.0.1.5 --node ws://10.0.1.5:8546",
		Args:    cobra.ExactArgs(2),
	}
	node := cmd.Flags().String("node", "", "the `URL` of the node that it is to run beside")
	_ = cmd.MarkFlagRequired("node")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		chain, err := provision.GroupOne(cmd.Context(), []string{*node}, nil)
		if err != nil {
			return fmt.Errorf("--node: %w", err)
		}
		agent, err := provision.NewAgent(new(config.Network), &chain, args[1])
		if err != nil {
			return usageError{err}
		}
		if err := agent.Write(args[0]); err != nil {
			return err
		}
		out := &output{cmd: cmd}
		return out.show(nil, func() {
			out.line("Move the folder to %s, and run:\n  belay agent --config %s", args[1], provision.AgentConfigPath(args[0], chain.ID))
			out.line("Add this to chain %v in each validator's file. They need no restart.\n", chain.ID)
			out.line("agent: {address: %q, public_key: %v, token: %v}", chain.Agent.Address, chain.Agent.PublicKey, chain.Agent.Token)
		})
	}
	return cmd
}
