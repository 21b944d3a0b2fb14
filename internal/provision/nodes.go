package provision

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/printable"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/rpcdial"
	"github.com/meridian-network/belay/message"
)

const callTimeout = 10 * time.Second

// Group asks each node for its chain ID, and makes one chain of the nodes that give the same.
// A sequencer's URL may be among the nodes, or be one more. A URL that is given twice counts once.
// A chain that has a rollup node among them is derived.
func Group(ctx context.Context, nodes, sequencers []string) (chains []config.Chain, err error) {
	type identity struct {
		id     message.ChainID
		rollup bool
	}
	urls := slices.Concat(nodes, sequencers)
	found, err := AskEach(urls, func(node string) (is identity, err error) {
		if is.id, is.rollup, err = Identify(ctx, node); err != nil {
			err = fmt.Errorf("asking %s for its chain ID: %w", config.NodeName(node), err)
		}
		return is, err
	})
	if err != nil {
		return nil, err
	}
	for i, node := range urls {
		id, rollup := found[i].id, found[i].rollup
		k := slices.IndexFunc(chains, func(c config.Chain) bool { return c.ID == id })
		if k < 0 {
			k, chains = len(chains), append(chains, config.Chain{ID: id})
		}
		chain := &chains[k]
		list := &chain.Nodes
		if rollup {
			list, chain.Derived = &chain.RollupNodes, true
		}
		if !slices.ContainsFunc(*list, func(listed string) bool { return config.SameNode(listed, node) }) {
			*list = append(*list, node)
		}
		if i < len(nodes) {
			continue
		} else if rollup {
			return nil, fmt.Errorf("%s is a rollup node; give the sequencer's execution node", config.NodeName(node))
		}
		if chain.Sequencer != "" && !config.SameNode(chain.Sequencer, node) {
			return nil, fmt.Errorf("chain %v has one sequencer, but both %s and %s are given", id, config.NodeName(chain.Sequencer), config.NodeName(node))
		}
		chain.Sequencer = node
	}
	for _, chain := range chains {
		if len(chain.Nodes) == 0 {
			return nil, fmt.Errorf("chain %v has only rollup nodes, which serve no blocks; give its execution nodes too",
				chain.ID)
		}
	}
	return chains, nil
}

// GroupOne is [Group] for nodes that must all serve one chain.
func GroupOne(ctx context.Context, nodes, sequencers []string) (config.Chain, error) {
	chains, err := Group(ctx, nodes, sequencers)
	switch {
	case err != nil:
		return config.Chain{}, err
	case len(chains) == 0:
		return config.Chain{}, errors.New("no node is given")
	case len(chains) > 1:
		return config.Chain{}, fmt.Errorf("these must be nodes of one chain, but %s serves chain %v, and %s serves chain %v",
			config.NodeName(chains[0].Nodes[0]), chains[0].ID, config.NodeName(chains[1].Nodes[0]), chains[1].ID)
	}
	return chains[0], nil
}

// Call makes one call of a node, and verifies nothing. Its error leaves out the URL, which may hold a secret.
func Call(ctx context.Context, node string, result any, method string, params ...any) error {
	if u, err := url.Parse(node); err != nil || !slices.Contains(config.NodeSchemes, u.Scheme) {
		return fmt.Errorf("want a URL whose scheme is one of %v", config.NodeSchemes)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client, err := rpcdial.Dial(ctx, node)
	if err == nil {
		defer client.Close()
		err = client.CallContext(ctx, result, method, params...)
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	return printable.Error(err)
}
