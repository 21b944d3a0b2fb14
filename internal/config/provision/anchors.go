package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// AnyTime lets [FindAnchors] choose anchors as late as the chains allow.
const AnyTime = math.MaxUint64

// FindAnchors gives settlement and each chain an anchor, on which enough of its nodes agree.
//
// Belay trusts all that is below the anchors, so nothing there may have consumed from a block
// above them. A source is never later than its consumer, so it is enough to cut every chain at
// one time: before the last final block of each, and before the time given. Settlement is anchored
// just below the first batch that posts anything above the cut.
func FindAnchors(ctx context.Context, network *config.Network, before uint64, logger *slog.Logger) error {
	settlement, err := readSettlement(ctx, network.Settlement, logger)
	if err != nil {
		return err
	}
	defer settlement.Close()
	logger.Info("searching settlement for each chain's last finalized batch", "from", settlement.final.Number)
	chains := make([]*candidate, len(network.Chains))
	for i := range chains {
		chains[i] = &candidate{poster: poster{ethrpc.New(network.Chains[i], logger), settlement}}
		defer chains[i].Close()
		if err := chains[i].findLastFinal(ctx); err != nil {
			return fmt.Errorf("chain %v: %w", network.Chains[i].ID, err)
		}
		before = min(before, chains[i].before)
	}
	settledBy := settlement.final.Number
	for i, c := range chains {
		anchor, since, err := c.cut(ctx, before)
		if err != nil {
			return fmt.Errorf("chain %v: %w", network.Chains[i].ID, err)
		}
		if network.Chains[i].Anchor, settledBy = anchorAt(anchor), min(settledBy, since); since == neverPosted {
			logger.Warn("this chain has posted no batch, so it is new or the inbox is wrong; it is anchored at its own finalized block",
				"chain", network.Chains[i].ID.String(), "inbox", network.Settlement.Inbox)
		}
	}
	header, err := settlement.AgreedAt(ctx, settledBy)
	network.Settlement.Anchor = anchorAt(header)
	return err
}

// SettledBy returns a final settlement block, after which a chain posted all that is above its configured anchor.
func SettledBy(ctx context.Context, from config.Settlement, chain config.Chain, logger *slog.Logger) (uint64, error) {
	settlement, err := readSettlement(ctx, from, logger)
	if err != nil {
		return 0, err
	}
	defer settlement.Close()
	p := poster{ethrpc.New(chain, logger), settlement}
	defer p.Close()
	first, err := p.firstBatchAbove(ctx, chain.Anchor.Number, chain.Anchor.Timestamp)
	return min(first.since(), settlement.final.Number), err
}

func anchorAt(h ethrpc.Header) config.Anchor {
	return config.Anchor{Number: h.Number, Hash: h.Hash, Timestamp: h.Time}
}

// candidate is a chain whose anchor is being chosen.
type candidate struct {
	poster
	// final is its last block in a finalized batch. If it has none, it is the block that its batches will begin after.
	final ethrpc.Header
	// before is a time before which all of its blocks are final.
	before uint64
}

func (c *candidate) findLastFinal(ctx context.Context) error {
	batch, err := c.findBatch(ctx, AnyTime, func(b posted) bool { return b.in <= c.settlement.final.Number })
	switch {
	case err != nil:
		return err
	case batch == nil:
		c.final, err = c.Concurred(ctx, (*ethrpc.Node).Finalized)
	case batch.in > c.settlement.final.Number:
		c.final, err = c.AgreedAt(ctx, batch.First-1)
	default:
		c.final, err = c.AgreedAt(ctx, batch.last())
		c.before = c.final.Time
		return err
	}
	if err != nil {
		return fmt.Errorf("it has no finalized batch, and no finalized block: %w", err)
	}
	first, err := c.AgreedAt(ctx, c.final.Number+1)
	if errors.Is(err, ethrpc.ErrNotFound) {
		first, err = c.final, nil // The first block will be no earlier than this one.
	}
	c.before = first.Time
	return err
}

// cut returns the chain's last block before a time, and the last settlement block that posts nothing above it.
// A chain is never anchored below where its batches began, since the blocks there would never be posted.
func (c *candidate) cut(ctx context.Context, before uint64) (anchor ethrpc.Header, since uint64, err error) {
	if anchor, err = c.lastBefore(ctx, before); err != nil {
		return anchor, 0, err
	}
	batch, err := c.firstBatchAbove(ctx, anchor.Number, anchor.Time)
	switch {
	case batch == nil:
		anchor = c.final
	case err == nil && batch.First > anchor.Number+1:
		anchor, err = c.AgreedAt(ctx, batch.First-1)
	}
	return anchor, batch.since(), err
}

// lastBefore returns the last final block that is earlier than a time, or else genesis.
// It searches from the top, since a node may have dropped its oldest blocks.
func (c *candidate) lastBefore(ctx context.Context, before uint64) (found ethrpc.Header, err error) {
	found = c.final
	late := found.Number + 1
	for step := uint64(1); found.Time >= before && found.Number > 0 && err == nil; step *= 2 {
		late = found.Number
		found, err = c.AgreedAt(ctx, late-min(step, late))
	}
	for late-found.Number > 1 && err == nil {
		var middle ethrpc.Header
		if middle, err = c.AgreedAt(ctx, found.Number+(late-found.Number)/2); middle.Time < before {
			found = middle
		} else {
			late = middle.Number
		}
	}
	return found, err
}
