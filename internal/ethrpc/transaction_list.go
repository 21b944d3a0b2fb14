package ethrpc

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// ListTransactions is [Chain.Transactions] for a caller that asks about every block. It asks one node after another,
// and no more of them than must agree. It caches nothing.
func (c *Chain) ListTransactions(ctx context.Context, header Header) ([]common.Hash, error) {
	if header.ReceiptRoot == types.EmptyReceiptsHash {
		return nil, nil
	}
	var answers []hashList
	failures := []error{ErrNoAgreement}
	for _, n := range c.inOrder(header.Number) {
		var list hashList
		err := n.lookups.do(ctx, func(conn *conn) (err error) {
			list.hashes, err = conn.transactionsOf(header.Hash)
			return err
		})
		if err != nil {
			failures = append(failures, err)
			continue
		}
		answers = append(answers, list)
		if list.countIn(answers) == c.Nodes().Config.MustAgree() {
			return list.hashes, nil
		}
	}
	return nil, errors.Join(failures...)
}

// AnyThrottled reports whether some node has lately refused a call as too many.
func (c *Chain) AnyThrottled() bool { return slices.ContainsFunc(c.Nodes().Nodes, (*Node).Throttled) }
