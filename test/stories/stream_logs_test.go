package stories

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// trailingReader lacks every block until it has caught up.
type trailingReader struct {
	caughtUp atomic.Bool
	misses   atomic.Int64
}

func (r *trailingReader) HeaderByHash(context.Context, common.Hash) (*types.Header, error) {
	if r.caughtUp.Load() {
		return new(types.Header), nil
	}
	r.misses.Add(1)
	return nil, ethereum.NotFound
}

func (*trailingReader) FilterLogs(context.Context, ethereum.FilterQuery) ([]types.Log, error) {
	return nil, nil
}

func TestStream_AFollowerOfLogsDoesNotBlameItsNodeForBelaysOutage(t *testing.T) {
	n, v := alone(t)
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", a2)
	follower, err := newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{})
	must(t, err)
	defer follower.Close()
	reader, ended, errGiven := new(trailingReader), make(chan error, 1), errors.New("a block was given")
	go func() {
		request := client.LogsRequest{BlocksRequest: streamAfter(a1, api.CrossUnsafe), Node: reader}
		ended <- follower.FollowLogs(t.Context(), request, func(client.LogsEvent) error { return errGiven })
	}()
	waitFor(t, "a miss", func() bool { return reader.misses.Load() > 0 })
	v.stop()
	time.Sleep(65 * time.Second)
	before := reader.misses.Load()
	v.start()
	waitFor(t, "another miss", func() bool { return reader.misses.Load() > before })
	reader.caughtUp.Store(true)
	waitFor(t, "the end", func() bool { return len(ended) > 0 })
	if err := <-ended; !errors.Is(err, errGiven) {
		t.Errorf("it ended with %v", err)
	}
}
