package validator

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/chainspec"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	joinTimeout = 5 * time.Second
	joinPause   = 50 * time.Millisecond
)

// warnOfWrongChains logs each chain whose nodes serve another than the configuration says. That
// must not stop the validator: any chain could then keep all the others from being served.
func warnOfWrongChains(ctx context.Context, network config.Network, logger *slog.Logger) {
	var asking sync.WaitGroup
	for _, chain := range network.All() {
		asking.Go(func() {
			nodes := ethrpc.New(*chain, logger)
			defer nodes.Close()
			if err := nodes.Verify(ctx); errors.Is(err, ethrpc.ErrWrongChain) {
				logger.Error("a chain's nodes contradict the configuration; run belay doctor", "chain", chain.ID.String(), "error", err)
			}
		})
	}
	asking.Wait()
}

// join catches up with the log, and founds the network if nobody has: founded is then when. It fails if the
// cluster follows another network than this validator's configuration describes.
func (v *Validator) join(ctx context.Context) (snapshot *cluster.Snapshot, founded time.Time, err error) {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, joinTimeout)
		asked := time.Now()
		if snapshot, err = v.replica.CatchUp(attempt); err == nil && snapshot.Network() == nil {
			founded = asked
			snapshot, err = v.replica.Propose(attempt, chainspec.NewNetwork(v.config.Network))
		}
		// A new cluster has no earlier release to wait for. A reader may not say so, and would try for ever.
		isFounder := !founded.IsZero() && !v.config.Reader()
		if err == nil && isFounder && snapshot.Rules() < safety.LatestRules {
			snapshot, err = v.replica.Propose(attempt, &safety.Activate{Rules: safety.LatestRules})
		}
		if err == nil && snapshot.Network() != nil {
			err = v.takeover.OfferKey(attempt)
		}
		cancel()
		if err == nil && snapshot.Network() != nil {
			v.takeover.KeepSecret(v.config)
			return snapshot, founded, chainspec.SameNetwork(recovery.WithoutLostChains(v.config.Network, snapshot.State), snapshot.Network())
		}
		time.Sleep(joinPause)
	}
	return nil, founded, ctx.Err()
}
