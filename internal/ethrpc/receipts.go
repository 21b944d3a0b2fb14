package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// maxReceiptsBytes bounds the reply that carries a block's receipts.
	maxReceiptsBytes = 1 << 30
	// receiptsTimeout bounds a reply that trickles but never stalls.
	receiptsTimeout = 2 * time.Minute
)

// receiptsMethod fetches a block's receipts, and passes each on in hex as it arrives.
type receiptsMethod func(c *conn, params string, to *slicer) error

// part is what is made of a run of a block's logs.
type part interface {
	add(*rawLog)
	// finish follows the last add, as part of the same bulk job.
	finish()
}

// fromReceipts folds runs of a block's logs into parts, in parallel. It returns
// the parts in order, and only if the receipts match the header.
func fromReceipts[Part part](ctx context.Context, c *Chain, header Header, newPart func() Part) ([]Part, error) {
	if header.ReceiptRoot == types.EmptyReceiptsHash {
		return nil, nil
	}
	return fromAny(ctx, c, func(n *Node) (parts []Part, err error) {
		ctx, cancel := context.WithTimeout(ctx, receiptsTimeout)
		defer cancel()
		err = n.byEitherMethod(func(method receiptsMethod) error {
			return n.receipts.do(ctx, func(conn *conn) (err error) {
				parts, err = digest(header, newPart, func(to *slicer) error { return method(conn, `["`+header.Hash.Hex()+`"]`, to) })
				return err
			})
		})
		return parts, err
	})
}

// byEitherMethod tries raw receipts, then JSON. A mismatch is reason enough to
// go on: early OP Stack deposits have a raw form that their trie does not hold.
func (n *Node) byEitherMethod(try func(receiptsMethod) error) error {
	var rawErr error
	if !n.lacksRawReceipts.Load() {
		if rawErr = try((*conn).rawReceipts); !answered(rawErr) {
			return rawErr
		}
	}
	if err := try((*conn).jsonReceipts); err != nil {
		n.lacksRawReceipts.Store(false) // the node may have been replaced
		return errors.Join(rawErr, err)
	}
	if refused, ok := errors.AsType[*refusal](rawErr); ok && refused.Code == codeNoSuchMethod {
		n.lacksRawReceipts.Store(true)
	}
	return nil
}

// digest works on receipts while fetch is still receiving them.
func digest[Part part](header Header, newPart func() Part, fetch func(*slicer) error) ([]Part, error) {
	var parts []Part
	slices := newSlicer(func() part {
		parts = append(parts, newPart())
		return parts[len(parts)-1]
	})
	fetchErr := fetch(slices)
	leaves, err := slices.finish()
	switch {
	case fetchErr != nil:
		return nil, fetchErr
	case err != nil:
		return nil, fmt.Errorf("%w: a receipt of %v: %w", ErrBadReply, header.Block(), err)
	case receiptRoot(leaves) != header.ReceiptRoot:
		return nil, fmt.Errorf("%w: the receipts of %v don't match its root", ErrBadReply, header.Block())
	}
	return parts, nil
}
