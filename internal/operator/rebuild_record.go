package operator

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// RebuildRecord gives what a chain's agents have noted of its rebuild.
func (o *Operator) RebuildRecord(ctx context.Context, chain message.ChainID) (api.RebuildRecord, error) {
	snapshot, i, err := o.Quorum.ReadChain(ctx, chain)
	if err != nil {
		return api.RebuildRecord{}, err
	}
	return snapshot.RebuildRecord(i), nil
}

// SetRebuildRecord is for an agent as well as an operator. It does not wait for the archive, as the chain stands still
// meanwhile, and the agents put back what a restore has lost.
func (o *Operator) SetRebuildRecord(ctx context.Context, change api.RebuildRecordChange) error {
	_, i, err := o.Quorum.ReadChain(ctx, change.ChainID)
	if err != nil {
		return err
	}
	record := &safety.SetRebuildRecord{Chain: uint32(i), After: uint64(change.After), Record: change.Record}
	_, err = o.Quorum.ChangeAtOnce(ctx, record)
	return err
}
