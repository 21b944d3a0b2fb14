package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// Acts returns a page of the record of operators' acts, newest first, without what only [Admin.Acts] shows.
// Give 0 for the first page, and then the number of the last act returned, until there is none.
func (c *Client) Acts(ctx context.Context, before uint64) ([]api.RecordedAct, error) {
	return read[[]api.RecordedAct](ctx, c, "belay_acts", hexutil.Uint64(before))
}

// Acts is [Client.Acts], with each act's reason and details.
func (a *Admin) Acts(ctx context.Context, before uint64) ([]api.RecordedAct, error) {
	return a.client.Acts(ctx, before)
}

// Admins lists the credentials that the first validator accepts.
func (a *Admin) Admins(ctx context.Context) (admins []api.Admin, err error) {
	err = a.Call(ctx, &admins, "admin_admins")
	return admins, err
}

// Chains returns what a validator calls settlement, and then each chain. It needs no quorum.
func (c *Client) Chains(ctx context.Context) ([]api.ChainName, error) {
	return read[[]api.ChainName](ctx, c, "belay_chains")
}

// Chains is [Client.Chains].
func (a *Admin) Chains(ctx context.Context) ([]api.ChainName, error) { return a.client.Chains(ctx) }
