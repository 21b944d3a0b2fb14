package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/message"
)

// planAgents gives an agent to each chain that --agent names.
func (f *initFlags) planAgents(network *config.Network) (agents []*provision.Agent, err error) {
	chains := network.All()[1:] // Settlement has none.
	placeOf, err := f.byChain(chains, "agent", f.agents)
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

const stockAgentAdvice = "First copy the node's secret for the Engine API to " + provision.EngineSecretFile +
	" in its agent's folder, and test that with\n`belay doctor agent`. The agent only logs rebuilds until you turn off " +
	"obey.dry_run. See docs/using/op-stack.md."

// enginesByChain reads --engine, once the chains have their agents.
func (f *initFlags) enginesByChain(network *config.Network) (map[message.ChainID]string, error) {
	urls, err := f.byChain(network.All()[1:], "engine", f.engines)
	engines := map[message.ChainID]string{}
	for chain, url := range urls {
		if chain.Agent == nil {
			return nil, misuse("--engine: give chain %v an --agent too", chain.ID)
		}
		engines[chain.ID] = url
	}
	return engines, err
}

// writeAgent writes an agent's folder. With the URL of an Engine API, the agent acts for a stock sequencer.
func writeAgent(agent *provision.Agent, dir, engineURL string) error {
	if engineURL != "" {
		if err := agent.ActForSequencer(dir, engineURL); err != nil {
			return fmt.Errorf("--engine: %w", err)
		}
	}
	return agent.Write(dir)
}

func initAgentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agent DIR HOST --node URL",
		Short: "Write the folder of a chain's agent, for a cluster that exists",
		Long: `Write the folder of a chain's agent in DIR, and print what to add to the validators' files.

HOST, or HOST:PORT, is where validators will reach the agent. With --engine, the agent can
also obey, filter the pool and check blocks for a stock sequencer. Each replica that Belay
reads then needs an agent too, which only obeys.`,
		Example: `  belay init agent cluster 10.0.1.5 --node ws://10.0.1.5:8546
  belay init agent cluster 10.0.1.6 --node ws://10.0.1.6:8546 --engine http://127.0.0.1:8551 --replica`,
		Args: cobra.ExactArgs(2),
	}
	node := cmd.Flags().String("node", "", "the `URL` of the node that it is to run beside")
	_ = cmd.MarkFlagRequired("node")
	engine := cmd.Flags().String("engine", "", "the `URL` of that node's Engine API, as the agent reaches it")
	rollup := cmd.Flags().String("rollup-node", "", "the `URL` of the op-node that drives that node")
	replica := cmd.Flags().Bool("replica", false, "the node is a replica, so the agent only obeys")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *replica && *engine == "" {
			return misuse("--replica needs --engine")
		}
		references := config.References{}
		if err := references.Expand(node, "."); err != nil {
			return usageError{err}
		}
		chain, err := provision.GroupOne(cmd.Context(), []string{*node}, nil)
		if err != nil {
			return fmt.Errorf("--node: %w", err)
		}
		var agent *provision.Agent
		if *replica {
			agent, err = provision.NewReplicaAgent(chain, args[1])
		} else {
			agent, err = provision.NewAgent(new(config.Network), &chain, args[1])
		}
		if err != nil {
			return usageError{err}
		}
		references.Contract(agent)
		agent.Config.RollupNode = *rollup
		if err := writeAgent(agent, args[0], *engine); err != nil {
			return err
		}
		out := &output{cmd: cmd}
		return out.show(nil, func() {
			out.line("Move the folder to %s, and run:\n  belay agent --config %s", args[1], agent.ConfigPath(args[0]))
			if *engine != "" {
				out.line("%s", stockAgentAdvice)
			}
			if *replica {
				return
			}
			out.line("Add this to chain %v, with `belay config get` and `belay config apply`. No validator needs a restart.\n", chain.ID)
			out.line("agent: {address: %q, public_key: %v, token: %v}", chain.Agent.Address, chain.Agent.PublicKey, chain.Agent.Token)
		})
	}
	return cmd
}
