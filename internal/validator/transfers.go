package validator

import (
	"context"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/transfers"
)

func (v *Validator) newTransfers() *transfers.Record {
	agreed := func() (*safety.State, uint64) {
		snapshot := v.replica.Load()
		return snapshot.State, snapshot.Index
	}
	nodes := func(chain int) transfers.Nodes {
		if chains := v.following.Load().Chains(); chain < len(chains) {
			return ethrpc.Rereader{Chain: chains[chain].RPC}
		}
		return nil
	}
	return transfers.New(transfers.Options{
		Dir: v.config.TransfersDir(), BudgetBytes: v.config.Tuning.TransfersBudgetMB << 20, Agreed: agreed, Nodes: nodes,
		Peers: v.health.Peers, Rank: v.health.Rank, Transport: v.transport, Link: v.nodeLimits.Link, Logger: v.logger,
	}, v.peerMux)
}

// keepTransfers begins once the validator follows the chains.
func (v *Validator) keepTransfers(ctx context.Context) {
	v.reportTroubles(v.transfers.Troubles)
	if c := v.config.Archive; c != nil {
		if b, err := bucket.Open(c); err == nil { // The log index has opened the same, or stopped the validator.
			defer b.Close()
			v.transfers.Archive = b
		}
	}
	v.transfers.Run(ctx)
}
