package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// Identify asks a node for its chain's ID. rollup is set for a rollup node, such as op-node, which serves no blocks.
func Identify(ctx context.Context, url string) (id message.ChainID, rollup bool, err error) {
	if err = Call(ctx, url, &id, "eth_chainId"); err == nil {
		return id, false, nil
	}
	var described ethrpc.RollupConfig
	if errors.Is(err, context.DeadlineExceeded) || Call(ctx, url, &described, "optimism_rollupConfig") != nil {
		return id, false, err
	}
	id, _, err = described.ChainIDs()
	return id, true, err
}

// OffersSyncStatus reports whether any of a chain's execution nodes answers as a rollup node too, as a proxy may.
func OffersSyncStatus(ctx context.Context, chain config.Chain) bool {
	return slices.ContainsFunc(chain.URLs(), func(url string) bool {
		var status struct {
			Safe any `json:"safe_l2"`
		}
		return Call(ctx, url, &status, "optimism_syncStatus") == nil && status.Safe != nil
	})
}

// ProbeSafeHead asks one of a derived chain's [config.Chain.SafeURLs] for its safe head, and says what it found.
func ProbeSafeHead(ctx context.Context, network *config.Network, chain config.Chain, url string) (string, error) {
	nodes := ethrpc.New(chain, slog.Default())
	defer nodes.Close()
	safe, err := nodes.Nodes().Safe[slices.Index(chain.SafeURLs(), url)].SafeHead(ctx)
	if err != nil {
		return "", fmt.Errorf("it gives no safe head, by optimism_syncStatus or by the safe tag: %w", err)
	}
	var described ethrpc.RollupConfig
	if Call(ctx, url, &described, "optimism_rollupConfig") == nil {
		if _, from, err := described.ChainIDs(); err == nil && from != network.Settlement.ID {
			return "", fmt.Errorf("it derives from chain %v, but settlement is chain %v", from, network.Settlement.ID)
		}
	}
	if safe.Posted == (api.Block{}) {
		return "", Warnf("it calls no block safe. It is starting, or the chain has posted nothing")
	}
	header, err := nodes.Header(ctx, safe.Posted.Hash)
	if err != nil {
		return "", Warnf("the chain's nodes do not serve its safe head %v: %w", safe.Posted, err)
	}
	method := "optimism_syncStatus"
	if safe.Origin == (api.Block{}) {
		method = "the safe tag"
	}
	age := time.Since(time.Unix(int64(header.Time), 0)).Round(time.Second)
	return fmt.Sprintf("%v is %v old, by %s", safe.Posted, age, method), nil
}

// findTaggedFinal is [candidate.findLastFinal] for a derived chain. Any of its blocks may be its anchor.
func (c *candidate) findTaggedFinal(ctx context.Context) (err error) {
	c.final, err = c.Concurred(ctx, finalizedOrFirst)
	if err != nil {
		return fmt.Errorf("finding its last final block, by its nodes' finalized tag: %w", err)
	}
	if c.before = c.final.Time; c.final.Number == 0 {
		c.before, err = c.timeOfChild(ctx, 0, c.final.Time)
	}
	return err
}

func finalizedOrFirst(n *ethrpc.Node, ctx context.Context) (ethrpc.Header, error) { //nolint:revive // As a method's.
	final, err := n.Finalized(ctx)
	if ethrpc.NothingFinal(err) {
		return n.HeaderAt(ctx, 0)
	}
	return final, err
}

func (c *candidate) derived() bool { return c.Nodes().Config.Derived }

// posting leaves out the derived chains, which have no batches for Belay to read.
func (all candidates) posting() candidates {
	return slices.DeleteFunc(slices.Clone(all), (*candidate).derived)
}
