package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
)

// nodeChange removes one of a chain's nodes, adds one, or does both.
type nodeChange struct {
	// remove is a URL, or a name as "belay nodes" shows it. add is a URL.
	remove, add string
	sequencer   bool
	agree       int
	// rollup is set if the node to add is a rollup node, such as op-node.
	rollup bool
}

func editNodesCommands() []*cobra.Command {
	return []*cobra.Command{
		editingNodes(&cobra.Command{
			Use: "add CHAIN URL", Short: "Test a node, and follow a chain through it too", Args: cobra.ExactArgs(2),
			Example: "  belay nodes add 901 ws://one-c:8546 --config belay.yaml",
		}, func(c *nodeChange, args []string) { c.add = args[0] }),
		editingNodes(&cobra.Command{
			Use: "replace CHAIN OLD URL", Short: "Test a node, and put it in the place of another", Args: cobra.ExactArgs(3),
			Example: "  belay nodes replace 901 one-b:8546 ws://one-d:8546 --config belay.yaml",
		}, func(c *nodeChange, args []string) { c.remove, c.add = args[0], args[1] }),
		editingNodes(&cobra.Command{
			Use: "remove CHAIN NODE", Short: "Stop following a chain through a node", Args: cobra.ExactArgs(2),
			Example: "  belay nodes remove settlement l1-b:8546 --config belay.yaml",
		}, func(c *nodeChange, args []string) { c.remove = args[0] }),
	}
}

// editingNodes makes a command whose first argument is a chain. describe reads the others.
func editingNodes(cmd *cobra.Command, describe func(*nodeChange, []string)) *cobra.Command {
	cmd.Long = cmd.Short + `.

It changes one validator's configuration file, which that validator rereads with no
restart. Run it for each validator. CHAIN is an ID, a name, or "settlement".`
	var change nodeChange
	cmd.Flags().IntVar(&change.agree, "agree", 0, "how many nodes must now agree, or 0 for a majority (default: as the file has it)")
	if cmd.Name() == "add" {
		cmd.Flags().BoolVar(&change.sequencer, "sequencer", false, "it is the sequencer's own node")
	}
	out := &output{cmd: cmd}
	return withConfig(cmd, func(cmd *cobra.Command, _ *config.Config, args []string) error {
		describe(&change, args[1:])
		var edited *config.Chain
		path := cmd.Flag("config").Value.String()
		references := config.References{}
		if err := references.Expand([]any{&change.add, &change.remove}, filepath.Dir(path)); err != nil {
			return usageError{err}
		}
		err := references.EditNetwork(path, func(network *config.Network) (err error) {
			if edited, err = configuredChain(cmd.Context(), network, args[0]); err != nil {
				return err
			}
			if cmd.Flags().Changed("agree") {
				edited.Agree = change.agree
			}
			if edited.Derived && change.add != "" {
				_, change.rollup, _ = provision.Identify(cmd.Context(), change.add) // The probe reports any failure.
			}
			if err := change.apply(edited); err != nil {
				return err
			}
			return change.probe(cmd.Context(), out, network, *edited)
		})
		if err != nil {
			return err
		}
		return out.show(nil, func() {
			out.chainSetups([]*config.Chain{edited})
			out.line("\n%s is changed, and its validator needs no restart. Do the same for the other validators.", path)
		})
	})
}

func configuredChain(ctx context.Context, network *config.Network, text string) (*config.Chain, error) {
	id, err := parseChain(ctx, text)
	if chain := network.Find(id); err != nil || chain != nil {
		return chain, err
	}
	return nil, misuse("this file has no chain %s. If `belay chains add` added it, copy its entry from the file that was given then", text)
}

func (c nodeChange) apply(chain *config.Chain) error {
	if c.remove != "" {
		old, err := findNode(*chain, c.remove)
		if err != nil {
			return err
		}
		isOld := func(url string) bool { return config.SameNode(url, old) }
		chain.Nodes = slices.DeleteFunc(chain.Nodes, isOld)
		chain.RollupNodes = slices.DeleteFunc(chain.RollupNodes, isOld)
		if chain.Sequencer == old {
			chain.Sequencer = c.add
		}
	}
	list := &chain.Nodes
	if c.rollup && (c.sequencer || chain.Sequencer == c.add) {
		return fmt.Errorf("%s is a rollup node; give the sequencer's execution node", config.NodeName(c.add))
	} else if c.rollup {
		list = &chain.RollupNodes
	}
	listed := slices.ContainsFunc(*list, func(url string) bool { return config.SameNode(url, c.add) })
	if listed && (!c.sequencer || config.SameNode(chain.Sequencer, c.add)) {
		return fmt.Errorf("%s is already a node of chain %v", config.NodeName(c.add), chain.ID)
	}
	if c.add != "" && !listed {
		*list = append(*list, c.add)
	}
	if c.sequencer {
		chain.Nodes, chain.Sequencer = chain.URLs(), c.add // The node that was marked stays, unmarked.
	}
	return nil
}

func findNode(chain config.Chain, text string) (string, error) {
	var names, found []string
	chain.Nodes = slices.Concat(chain.Nodes, chain.RollupNodes)
	for _, url := range chain.URLs() {
		if names = append(names, config.NodeName(url)); config.SameNode(url, text) || config.NodeName(url) == text {
			found = append(found, url)
		}
	}
	if len(found) != 1 {
		return "", misuse("give exactly one of the nodes of chain %v, by its URL or as in %v", chain.ID, names)
	}
	return found[0], nil
}

// probe refuses a new node that a validator could not use.
func (c nodeChange) probe(ctx context.Context, out *output, network *config.Network, chain config.Chain) error {
	if c.add == "" {
		return nil
	}
	test := provision.ProbeNode
	if c.rollup {
		test = provision.ProbeSafeHead
	}
	_, err := test(ctx, network, chain, c.add)
	if _, mild := errors.AsType[provision.Warning](err); mild {
		out.progress("Warning: %v", err)
	} else if err != nil {
		return fmt.Errorf("nothing was changed, because %s failed its test: %w", config.NodeName(c.add), err)
	}
	return nil
}
