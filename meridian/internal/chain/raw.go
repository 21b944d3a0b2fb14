package chain

import (
	"context"
	"encoding/json"
	"time"
)

// inDemandFor is how long after a request for new receipts a replica goes on preparing them unasked.
const inDemandFor = 10 * time.Second

func (n *Node) getRawReceipts(ctx context.Context, b *Block, _ []json.RawMessage) ([]byte, error) {
	if n.falsifies() {
		_, receipts, err := n.shownReceipts(ctx, b, true)
		if err != nil {
			return nil, err
		}
		return receipts.rawJSON(), nil
	}
	if n.isNew(b) {
		n.receiptsAskedAt.Store(time.Now().UnixNano())
	}
	return n.trueRawReceipts(b)
}

func (n *Node) isNew(b *Block) bool { return b.Number+cachedReceipts > n.pace.NumberAt(time.Now()) }

// trueRawReceipts makes a block's receipts again, unless they are cached. It does not cache
// an old block's: a backfill must not push out the new blocks.
func (n *Node) trueRawReceipts(b *Block) ([]byte, error) {
	return n.once("receipts", b, func() ([]byte, error) {
		if raw, ok := n.rawReceipts.Peek(b.Hash); ok {
			return raw, nil
		}
		_, receipts, err := n.shownReceipts(context.Background(), b, false)
		if err != nil {
			return nil, err
		}
		raw := receipts.rawJSON()
		if n.isNew(b) {
			n.rawReceipts.Add(b.Hash, raw)
		}
		return raw, nil
	})
}

// prepareReceipts has a replica's receipts ready as a real node's would be, if validators have been
// asking this replica for them. Preparing them on every replica would double the simulator's cost.
func (n *Node) prepareReceipts(b *Block) {
	if n.isNew(b) && time.Since(time.Unix(0, n.receiptsAskedAt.Load())) < inDemandFor {
		go n.trueRawReceipts(b) //nolint:errcheck // Whoever asks for them will meet the same error.
	}
}

// shownReceipts makes a block's receipts. False ones are well formed, but hold a fork's made-up logs.
func (n *Node) shownReceipts(ctx context.Context, b *Block, falsified bool) (*body, *receipts, error) {
	stored, err := n.body(b.Hash, true)
	if err != nil {
		return nil, nil, err
	}
	shown := *stored
	if c := &shown.Contents; falsified {
		c.Logs, c.Layers = max(c.Logs, 1), n.plan.MadeUp(b.Chain, b.Number).Layers
	}
	receipts, err := expand(ctx, n.plan, &shown.Contents, nil)
	return &shown, receipts, err
}
