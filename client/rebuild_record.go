package client

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

var changingRebuildRecord = delivery{copies: 1, widenEvery: 250 * time.Millisecond, pause: 100 * time.Millisecond}

// RebuildRecord returns what a chain's agents have agreed about its latest rebuild.
func (c *Client) RebuildRecord(ctx context.Context, chain message.ChainID) (api.RebuildRecord, error) {
	return read[api.RebuildRecord](ctx, c, "belay_rebuildRecord", chain)
}

// SetRebuildRecord is for an agent. It needs the chain's [Options.Key], and is refused if another change came first.
// It keeps trying until ctx ends, or for 30 s if that has no deadline. After any error, read the record again.
func (c *Client) SetRebuildRecord(ctx context.Context, change api.RebuildRecordChange) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	return c.record(ctx, changingRebuildRecord, nil, "belay_setRebuildRecord", change)
}

// RebuildRecord is [Client.RebuildRecord] on the admin listeners.
func (a *Admin) RebuildRecord(ctx context.Context, chain message.ChainID) (api.RebuildRecord, error) {
	return a.client.RebuildRecord(ctx, chain)
}

// SetRebuildRecord changes a chain's record as an operator. It is refused if another change came first.
func (a *Admin) SetRebuildRecord(ctx context.Context, change api.RebuildRecordChange) error {
	return a.client.change(ctx, nil, "admin_setRebuildRecord", change)
}
