package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/client"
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

It changes every validator, with no restart. CHAIN is an ID, a name, or "settlement".`
	var change nodeChange
	cmd.Flags().IntVar(&change.agree, "agree", 0, "how many nodes must now agree, or 0 for a majority (default: as it is)")
	if cmd.Name() == "add" {
		cmd.Flags().BoolVar(&change.sequencer, "sequencer", false, "it is the sequencer's own node")
	}
	return patient(commanding(attributed(cmd), func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		describe(&change, args[1:])
		if err := (config.References{}).Expand([]any{&change.add, &change.remove}, filepath.Dir(*r.configPath)); err != nil {
			return usageError{err}
		}
		id, err := parseChain(ctx, args[0])
		if err != nil {
			return err
		}
		if change.add != "" {
			_, change.rollup, _ = provision.Identify(ctx, change.add) // The voters' tests report any failure.
		}
		outcome, err := r.editSettings(ctx, admin, func(s *config.Settings) error {
			chain := s.Find(id)
			if chain == nil {
				return misuse("the cluster has no chain %s", args[0])
			}
			if cmd.Flags().Changed("agree") {
				chain.Agree = change.agree
			}
			return change.apply(chain)
		})
		if err != nil {
			return err
		}
		return r.settingsChanged(outcome, changedEverywhere)
	}))
}

func (c nodeChange) apply(chain *config.ChainNodes) error {
	if c.remove != "" {
		old, err := findNode(config.Chain{}.With(*chain), c.remove)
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
		chain.Nodes, chain.Sequencer = config.Chain{}.With(*chain).URLs(), c.add // The node that was marked stays, unmarked.
	}
	return nil
}

// isNamed reports whether a text names a node. The settings hide all of a URL that follows its host, so only that much is compared.
func isNamed(url, text string) bool {
	isHidden := strings.Contains(url, config.HiddenMark) && !strings.Contains(text, config.HiddenMark)
	return config.SameNode(url, text) || config.NodeName(url) == text || (isHidden && config.NodeName(url) == config.NodeName(text))
}

func findNode(chain config.Chain, text string) (string, error) {
	var names, found []string
	chain.Nodes = slices.Concat(chain.Nodes, chain.RollupNodes)
	for _, url := range chain.URLs() {
		if names = append(names, config.NodeName(url)); isNamed(url, text) {
			found = append(found, url)
		}
	}
	if len(found) != 1 {
		return "", misuse("give exactly one of the nodes of chain %v, as in %v. If two have one host, give its URL as `belay config get` prints it",
			chain.ID, names)
	}
	return found[0], nil
}
