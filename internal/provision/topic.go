package provision

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/internal/ethrpc"
)

// LatestLog returns the highest block in which a search finds a log: top, or an ancestor that is above some number.
// It returns 0 if there is none.
func LatestLog(
	ctx context.Context, nodes *ethrpc.Chain, top ethrpc.Header, above uint64, search *ethrpc.LogSearch,
) (uint64, error) {
	if top.Number <= above {
		return 0, nil
	}
	var found atomic.Uint64
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	err := walkBack(ctx, nodes, top, top.Number-above-1, func(header ethrpc.Header) (bool, error) {
		reads.Go(func() error {
			_, logs, err := nodes.BatchesAndLogs(ctx, header, common.Address{}, nil, search)
			for was := found.Load(); len(logs) > 0 && was < header.Number; was = found.Load() {
				found.CompareAndSwap(was, header.Number)
			}
			return err
		})
		return found.Load() > 0, nil
	})
	err = errors.Join(reads.Wait(), err)
	return found.Load(), err
}
