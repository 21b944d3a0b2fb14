package holdback

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/internal/config"
)

// upstream is a node to which calls are passed on. It connects when first asked.
type upstream struct {
	url    string
	client atomic.Pointer[rpc.Client]
}

// call returns the node's own result or error. If the node gives neither, the batcher gets the code -32000.
// That matters, because op-batcher exits when miner_setMaxDASize fails with one of JSON-RPC's standard codes.
func (u *upstream) call(ctx context.Context, method string, params ...any) (result json.RawMessage, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client, err := u.connect(ctx)
	if err == nil {
		err = client.CallContext(ctx, &result, method, params...)
	}
	if _, nodesOwn := errors.AsType[rpc.Error](err); nodesOwn || err == nil {
		return result, err
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err // The URL may hold a secret.
	}
	return nil, fmt.Errorf("asking %s: %w", config.NodeName(u.url), err)
}

func (u *upstream) connect(ctx context.Context) (*rpc.Client, error) {
	if u.client.Load() == nil {
		client, err := rpc.DialOptions(ctx, u.url, rpc.WithWebsocketMessageSizeLimit(maxBatchBytes))
		if err != nil {
			return nil, err
		}
		if !u.client.CompareAndSwap(nil, client) {
			client.Close()
		}
	}
	return u.client.Load(), nil
}

func (u *upstream) close() {
	if u != nil && u.client.Load() != nil {
		u.client.Load().Close()
	}
}
