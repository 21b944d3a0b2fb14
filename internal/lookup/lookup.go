// Package lookup reads from a chain's nodes for a client, within the ration that clients have there.
package lookup

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// headerTimeout bounds a look at the chain for what the core does not keep.
const headerTimeout = 500 * time.Millisecond

// Header returns the header with a hash. Other clients are served meanwhile.
func Header(ctx context.Context, from *ethrpc.Chain, hash common.Hash) (ethrpc.Header, error) {
	defer admit.Pause(ctx).Resume()
	ctx, cancel := context.WithTimeout(ethrpc.ForClient(ctx), headerTimeout)
	defer cancel()
	return from.Header(ctx, hash)
}
