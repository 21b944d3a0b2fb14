package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// maxEmptyBlocks bounds the search for an old block that has receipts.
const maxEmptyBlocks = 32

// ProbeHistory reads the oldest receipts that a message may still name, from one of a chain's nodes. If the node has
// pruned them, that is a [Warning], since another node, the log index or an archive may have their logs.
func ProbeHistory(ctx context.Context, window time.Duration, chain config.Chain, url string) (string, error) {
	alone := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{url}}, slog.Default())
	defer alone.Close()
	oldest, err := oldestInWindow(ctx, alone.Nodes().Nodes[0], window)
	if err != nil {
		return "", Warnf("its oldest blocks in the expiry window could not be read: %w", err)
	}
	if oldest.ReceiptRoot == types.EmptyReceiptsHash {
		return "none of the old blocks that were tried has receipts", nil
	}
	if _, err := alone.Postings(ctx, oldest); err != nil {
		return "", Warnf("it may have pruned the receipts of block %d, which is in the expiry window. "+
			"A block that consumes a log which Belay cannot read stalls its chain, so keep %v of receipts: %w",
			oldest.Number, window, err)
	}
	return fmt.Sprintf("it serves receipts back to block %d", oldest.Number), nil
}

// oldestInWindow returns a block near the far end of the expiry window, if possible one that has receipts.
func oldestInWindow(ctx context.Context, node *ethrpc.Node, window time.Duration) (ethrpc.Header, error) {
	head, err := node.Head(ctx)
	if err != nil {
		return head, err
	}
	oldest, since := head, head.Time-min(head.Time, uint64(window.Seconds()))
	// parentErr is set if the node lacks the highest block tried below oldest. That block may be in the window.
	var parentErr error
	for low := uint64(0); low < oldest.Number; {
		middle := low + (oldest.Number-low)/2
		switch header, err := node.HeaderAt(ctx, middle); {
		case err != nil && !errors.Is(err, ethrpc.ErrNotFound):
			return oldest, err
		case err != nil || header.Time < since:
			low, parentErr = middle+1, err
		default:
			oldest = header
		}
	}
	if parentErr != nil {
		return oldest, fmt.Errorf("it has none below block %d: %w", oldest.Number, parentErr)
	}
	for range maxEmptyBlocks {
		if err != nil || oldest.ReceiptRoot != types.EmptyReceiptsHash || oldest.Number == head.Number {
			break
		}
		oldest, err = node.HeaderAt(ctx, oldest.Number+1)
	}
	return oldest, err
}
