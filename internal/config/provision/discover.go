package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// maxSearchBlocks is several hours of a settlement chain like Ethereum.
	maxSearchBlocks = 2000
	blocksPerStep   = 50
)

// FindAnchors gives settlement and each chain an anchor, on which enough of its nodes agree.
//
// Batches are read only above settlement's anchor, and must extend a chain's
// anchor exactly. So a chain's anchor is the last block posted at or below
// settlement's. A chain's own finalized tag may lag that, and is the last resort.
func FindAnchors(ctx context.Context, network *config.Network, logger *slog.Logger) error {
	var all []*reader
	for _, chain := range network.All() {
		chain.Anchor = config.Anchor{}
		r := &reader{ethrpc.New(*chain, logger), chain}
		defer r.Close()
		all = append(all, r)
	}
	settlement, chains, inbox := all[0], all[1:], network.Settlement.Inbox
	final, err := settlement.Concurred(ctx, (*ethrpc.Node).Finalized)
	if err != nil {
		return fmt.Errorf("asking settlement for its finalized block: %w", err)
	}
	settlement.anchorAt(final)
	logger.Info("searching settlement for each chain's last finalized batch", "from", final.Number)
	if err := searchBatches(ctx, settlement, final, inbox, chains); err != nil {
		return fmt.Errorf("searching settlement for batches: %w", err)
	}
	var unposted []string
	for _, chain := range slices.DeleteFunc(chains, (*reader).anchored) {
		unposted = append(unposted, chain.config.ID.String())
		header, err := chain.Concurred(ctx, (*ethrpc.Node).Finalized)
		if err != nil {
			return fmt.Errorf("chain %v has no finalized batch, and no finalized block: %w", chain.config.ID, err)
		}
		chain.anchorAt(header)
	}
	if len(unposted) > 0 {
		logger.Warn("these chains have no finalized batch, so they are new or the inbox is wrong; each is anchored at its own finalized block",
			"chains", unposted, "inbox", inbox)
	}
	return nil
}

// reader reads a chain, and fills in its configuration.
type reader struct {
	*ethrpc.Chain
	config *config.Chain
}

func (r *reader) anchored() bool { return r.config.Anchor != config.Anchor{} }

func (r *reader) anchorAt(h ethrpc.Header) {
	r.config.Anchor = config.Anchor{Number: h.Number, Hash: h.Hash, Timestamp: h.Time}
}

// searchBatches walks settlement backward until every chain has an anchor.
func searchBatches(ctx context.Context, settlement *reader, final ethrpc.Header, inbox common.Address, chains []*reader) error {
	return walkBack(ctx, settlement.Chain, final, maxSearchBlocks, func(header ethrpc.Header) (done bool, err error) {
		batches, err := settlement.Batches(ctx, header, inbox)
		for i := 0; i < len(chains) && err == nil; i++ {
			err = chains[i].anchorIn(ctx, batches)
		}
		return !slices.ContainsFunc(chains, func(r *reader) bool { return !r.anchored() }), err
	})
}

// walkBack visits a header and about so many of its ancestors, newest first, until visit is done or fails.
func walkBack(ctx context.Context, chain *ethrpc.Chain, from ethrpc.Header, blocks uint64, visit func(ethrpc.Header) (done bool, err error)) error {
	for headers := []ethrpc.Header{from}; ; {
		for _, header := range headers {
			if done, err := visit(header); done || err != nil {
				return err
			}
		}
		last := headers[len(headers)-1]
		if last.Number == 0 || from.Number-last.Number >= blocks {
			return nil
		}
		var err error
		if headers, err = chain.Ancestors(ctx, last, blocksPerStep); err != nil {
			return err
		}
	}
}

// anchorIn takes the last posted block that the chain still has. Any after it were invalid, or ignored.
func (r *reader) anchorIn(ctx context.Context, batches []ethrpc.Batch) error {
	for _, batch := range slices.Backward(batches) {
		for i := len(batch.Hashes) - 1; i >= 0 && batch.ChainID == r.config.ID && !r.anchored(); i-- {
			posted := api.Block{Number: batch.First + uint64(i), Hash: batch.Hashes[i]}
			header, err := r.FinalHeader(ctx, posted.Number, posted)
			if err == nil {
				r.anchorAt(header)
			} else if !errors.Is(err, ethrpc.ErrNotFound) {
				return fmt.Errorf("chain %v: %w", r.config.ID, err)
			}
		}
	}
	return nil
}
