package client

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const (
	// transactionHold is how long one validator is asked to wait. So one that stops costs that, and the timeout.
	transactionHold = 3 * time.Second
	// transactionPause parts two requests, even if nobody will hold them.
	transactionPause = 500 * time.Millisecond
)

// AwaitTransaction returns a transaction's report once it has reached a level, or has been undone: its Standing says
// which. It waits for a transaction that is in no block yet, and through the loss of validators. If ctx ends first, it
// returns the last report that it got, if any, with an error.
//
// An undone transaction can return, and be finalized, until another with its nonce is final. [Client.AwaitTransactionLive] waits for that.
//
// Each wait reads the chain's nodes, which are rationed. For many users, give their receipts' blocks to [Client.AwaitBlock].
func (c *Client) AwaitTransaction(
	ctx context.Context, chain message.ChainID, hash common.Hash, level api.Level,
) (api.TransactionReport, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(c.closing, func() { stop(ErrClosed) })()
	report, err := c.Transaction(ctx, chain, hash, 0)
	options := api.TransactionOptions{MinLevel: level, WaitMS: api.Milliseconds(transactionHold.Milliseconds())}
	body, badLevel := encodeRequest("belay_transaction", chain, hash, options)
	if badLevel != nil {
		return report, badLevel
	}
	// Each validator has a turn, as one may be unable to vouch for a level that another can.
	for turn, order := 0, c.router.trustedFirst(); !definite(err) && (err != nil || !report.Settles(level)); turn++ {
		pause, held := time.After(transactionPause), make(chan returned, 1)
		go func() { held <- c.callAside(order[turn%len(order)], transactionHold, body) }()
		var next api.TransactionReport
		select {
		case got := <-held:
			if err = got.into(&next); err == nil {
				report = next
			}
		case <-ctx.Done():
			return report, errors.Join(context.Cause(ctx), err)
		}
		if !next.Settles(level) {
			select {
			case <-pause:
			case <-ctx.Done():
				return report, errors.Join(context.Cause(ctx), err)
			}
		}
	}
	return report, err
}

// AwaitTransactionLive is [Client.AwaitTransaction], except that an undo does not end it: with no error, the transaction has
// the level. It tells onUndone, unless that is nil, of each undo that it sees.
func (c *Client) AwaitTransactionLive(
	ctx context.Context, chain message.ChainID, hash common.Hash, level api.Level, onUndone func(api.TransactionReport),
) (api.TransactionReport, error) {
	for told := new(api.BlockReport); ; {
		report, err := c.AwaitTransaction(ctx, chain, hash, level)
		if err != nil || report.Standing == api.Live {
			return report, err
		}
		if in := report.Block; onUndone != nil && in != nil && (in.Block != told.Block || in.Notice != told.Notice) {
			told = in
			onUndone(report)
		}
		select {
		case <-time.After(transactionHold): // No validator holds a call for one that is undone, and each call reads the nodes.
		case <-ctx.Done():
			return report, context.Cause(ctx)
		case <-c.closing.Done():
			return report, ErrClosed
		}
	}
}
