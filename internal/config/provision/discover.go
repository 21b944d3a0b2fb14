package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

const (
	// maxSearchBlocks is several hours of a settlement chain like Ethereum.
	maxSearchBlocks = 2000
	blocksPerStep   = 50
)

// Discover asks the endpoints for their chain IDs, and chooses anchors.
//
// Batches are read only above settlement's anchor, and must extend a chain's
// anchor exactly. So a chain's anchor is the last block posted at or below
// settlement's. A chain's own finalized tag may lag that, and is the last resort.
func Discover(ctx context.Context, settlementURL string, inbox common.Address, chainURLs []string, logger *slog.Logger) (config.Network, error) {
	var nodes []*node
	for _, url := range append([]string{settlementURL}, chainURLs...) {
		n, err := connect(ctx, url, logger)
		if err != nil {
			return config.Network{}, fmt.Errorf("asking %s for its chain ID: %w", url, err)
		}
		defer n.Close()
		nodes = append(nodes, n)
	}
	settlement, chains := nodes[0], nodes[1:]
	final, err := settlement.Nodes().Nodes[0].Finalized(ctx)
	if err != nil {
		return config.Network{}, fmt.Errorf("asking settlement for its finalized block: %w", err)
	}
	settlement.anchorAt(final)
	if err := searchBatches(ctx, settlement, final, inbox, chains, logger); err != nil {
		return config.Network{}, fmt.Errorf("searching settlement for batches: %w", err)
	}
	network := config.Network{Settlement: config.Settlement{Chain: settlement.config, Inbox: inbox}}
	for _, chain := range chains {
		if !chain.anchored() {
			logger.Warn("no finalized batch found, so the chain is new or the inbox is wrong; anchoring at its own finalized block",
				"chain", chain.config.ID.String(), "inbox", inbox)
			header, err := chain.Nodes().Nodes[0].Finalized(ctx)
			if err != nil {
				return config.Network{}, fmt.Errorf("chain %v has no finalized batch, and no finalized block: %w", chain.config.ID, err)
			}
			chain.anchorAt(header)
		}
		network.Chains = append(network.Chains, chain.config)
	}
	return network, nil
}

// node is an endpoint, and what has been learned of it.
type node struct {
	*ethrpc.Chain
	config config.Chain
}

func connect(ctx context.Context, url string, logger *slog.Logger) (*node, error) {
	client, err := rpc.DialContext(ctx, url)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	var id message.ChainID
	if err := client.CallContext(ctx, &id, "eth_chainId"); err != nil {
		return nil, err
	}
	chain := config.Chain{ID: id, RPC: url}
	return &node{ethrpc.New(chain, logger), chain}, nil
}

func (n *node) anchored() bool { return n.config.Anchor != config.Anchor{} }

func (n *node) anchorAt(h ethrpc.Header) {
	n.config.Anchor = config.Anchor{Number: h.Number, Hash: h.Hash, Timestamp: h.Time}
}

// searchBatches walks settlement backward until every chain has an anchor.
func searchBatches(ctx context.Context, settlement *node, final ethrpc.Header, inbox common.Address, chains []*node, logger *slog.Logger) error {
	unanchored := func(n *node) bool { return !n.anchored() }
	for headers := []ethrpc.Header{final}; len(headers) > 0 && final.Number-headers[0].Number < maxSearchBlocks; {
		logger.Info("searching settlement for each chain's last finalized batch", "block", headers[0].Number)
		for _, header := range headers {
			batches, err := settlement.Batches(ctx, header, inbox)
			if err != nil {
				return err
			}
			for _, chain := range chains {
				if err := chain.anchorIn(ctx, batches); err != nil {
					return err
				}
			}
			if !slices.ContainsFunc(chains, unanchored) {
				return nil
			}
		}
		var err error
		if headers, err = settlement.Ancestors(ctx, headers[len(headers)-1], blocksPerStep); err != nil {
			return err
		}
	}
	return nil
}

// anchorIn takes the last posted block that the chain still has. Any after it were invalid, or ignored.
func (n *node) anchorIn(ctx context.Context, batches []ethrpc.Batch) error {
	for _, batch := range slices.Backward(batches) {
		for i := len(batch.Hashes) - 1; i >= 0 && batch.ChainID == n.config.ID && !n.anchored(); i-- {
			posted := api.Block{Number: batch.First + uint64(i), Hash: batch.Hashes[i]}
			header, err := n.FinalHeader(ctx, posted.Number, posted)
			if err == nil {
				n.anchorAt(header)
			} else if !errors.Is(err, ethrpc.ErrNotFound) {
				return fmt.Errorf("chain %v: %w", n.config.ID, err)
			}
		}
	}
	return nil
}
