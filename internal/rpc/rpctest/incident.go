package rpctest

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// Incident implements [rpc.Backend].
func (b *Backend) Incident(ctx context.Context, notice hexutil.Uint64) (api.Incident, error) {
	notices, err := b.Notices(ctx, uint64(notice)-1)
	at := func(second int64) time.Time { return time.Unix(second, 0).UTC() }
	return api.Incident{
		Notices: notices, Validator: "validator-0", Doubt: &api.IncidentDoubt{At: at(1), Sign: api.SignNodes}, NoticedAt: at(15),
		Waits:    []api.IncidentWait{{Kind: "silent", ChainID: Chain, Text: "It is silent.", Since: at(1), Until: at(14)}},
		Rebuilds: []api.IncidentRebuild{{ChainID: Chain, RebuildOn: *Block(99), RebuiltAt: at(16), CrossUnsafeAt: at(17)}},
		Lost:     []api.IncidentPart{api.PartWaits},
	}, err
}
