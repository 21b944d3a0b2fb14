package provision

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/internal/ethrpc"
)

// HasLog reports whether a search finds a log in a block, or in its ancestors that are above some number.
func HasLog(
	ctx context.Context, nodes *ethrpc.Chain, top ethrpc.Header, above uint64, search *ethrpc.LogSearch,
) (bool, error) {
	if top.Number <= above {
		return false, nil
	}
	var found atomic.Bool
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	err := walkBack(ctx, nodes, top, top.Number-above-1, func(header ethrpc.Header) (bool, error) {
		reads.Go(func() error {
			_, logs, err := nodes.BatchesAndLogs(ctx, header, common.Address{}, nil, search)
			if len(logs) > 0 {
				found.Store(true)
			}
			return err
		})
		return found.Load(), nil
	})
	err = errors.Join(reads.Wait(), err)
	return found.Load(), err
}
