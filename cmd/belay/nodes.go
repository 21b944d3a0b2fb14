package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

func nodesCommand() *cobra.Command {
	cmd := asking(&cobra.Command{
		Use:   "nodes",
		Short: "Show each chain's nodes, or add, replace or remove one",
		Long: `Show each chain's nodes, as one validator sees them. A node is:

  healthy      on the agreed branch, and up to date
  behind       without a block that the others showed over a second ago
  frozen       answering, but its head has not changed for four block times
  unreachable  not answering
  dissenting   on another branch than the agreed one, or serving false data

It exits 5 unless every node is healthy.`,
		Example: "  belay nodes\n  belay nodes --rpc http://10.0.0.2:9650 --json",
	}, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return r.showStale(ctx, c, err, func(known api.LastKnown) { r.nodes(sourcesOf(known.Status)) })
		}
		sources := sourcesOf(status)
		var outcome exit
		for _, s := range sources {
			if s.Healthy() < len(s.Nodes) {
				outcome = exitAttention
			}
		}
		return r.showThen(outcome, sources, func() { r.nodes(sources) })
	})
	cmd.AddCommand(editNodesCommands()...)
	return cmd
}

// namedSource is a chain or settlement, with its nodes.
type namedSource struct {
	ChainID message.ChainID `json:"chainID"`
	Name    string          `json:"name,omitempty"`
	api.Source
}

// sourcesOf lists settlement, and then the chains that are still followed.
func sourcesOf(status api.Status) []namedSource {
	sources := []namedSource{{status.Settlement.ChainID, "settlement", status.Settlement.Source}}
	for _, chain := range status.Chains {
		if !chain.Retired {
			sources = append(sources, namedSource{chain.ChainID, chain.Name, chain.Source})
		}
	}
	return sources
}

func (o *output) nodes(sources []namedSource) {
	o.row("CHAIN", "MUST AGREE", "NODE", "HEAD", "BLOCKS BEHIND", "STATE")
	for _, s := range sources {
		for _, node := range s.Nodes {
			if node.Sequencer {
				node.Name += " (sequencer)"
			}
			state := string(node.State)
			if node.Cause != "" {
				state += " (" + strings.ReplaceAll(string(node.Cause), "-", " ") + ")"
			}
			o.row(api.Label(s.ChainID, s.Name), uint64(s.Agree), node.Name, blockText(node.Head), uint64(node.LagBlocks), state)
		}
	}
}
