package digest

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest/watch"
)

// Source gives the digester its first reading of a chain's blocks. It returns only what it has verified against
// the block's hash. [ethrpc.Chain] is one.
type Source interface {
	// OnHead has a function called with each new head, so that its fetch can begin before the block is agreed.
	OnHead(func(ethrpc.Header))
	// Header returns the header with a hash.
	Header(ctx context.Context, hash common.Hash) (ethrpc.Header, error)
	// Logs returns a block's hashed logs. It reports a stall through the [ethrpc.Progress] in ctx.
	Logs(ctx context.Context, header ethrpc.Header) (*ethrpc.Logs, error)
}

// Chain is a validator's access to one chain.
type Chain struct {
	Source Source
	// RPC reads from the chain's nodes. Second readings, audits and proofs of timestamps always use it, so no
	// refutation rests on Source alone.
	RPC     *ethrpc.Chain
	Watcher *watch.Watcher
}
