package client_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

var errEnough = errors.New("the test has all that it wants")

// flakyNode has one log in each block. It first lacks a block, and then gives the logs of another, before it mends.
type flakyNode struct {
	headers int
	queries []ethereum.FilterQuery
}

func (n *flakyNode) HeaderByHash(_ context.Context, hash common.Hash) (*types.Header, error) {
	if n.headers++; n.headers == 1 {
		return nil, ethereum.NotFound
	}
	return &types.Header{Time: 2 * uint64(hash[31])}, nil
}

func (n *flakyNode) FilterLogs(_ context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if n.queries = append(n.queries, query); len(n.queries) == 2 {
		return []types.Log{{BlockHash: common.Hash{1}}}, nil
	}
	return []types.Log{{BlockHash: *query.BlockHash}}, nil
}

func TestFollowLogsGivesEachEventOnceThoughTheNodeFails(t *testing.T) {
	cluster, node := startCluster(t, 2), new(flakyNode)
	cluster.validators[0].Stop()
	request := client.LogsRequest{
		BlocksRequest: api.BlocksRequest{ChainID: rpctest.Chain, MinLevel: api.CrossUnsafe, After: rpctest.Fallen},
		Node:          node, Addresses: []common.Address{{7}}, Topics: [][]common.Hash{{{8}}},
	}
	var cursors []uint64
	err := cluster.connect(t, client.Options{}).FollowLogs(t.Context(), request, func(event client.LogsEvent) error {
		hasItsLog := len(event.Logs) == 1 && event.Logs[0].BlockHash == event.Block.Hash && event.Timestamp == 2*event.Block.Number
		if hasItsLog != (event.Type == api.Apply) {
			t.Errorf("an event is %+v", event)
		}
		if cursors = append(cursors, event.Cursor().Number); len(cursors) == 3 {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) || !slices.Equal(cursors, []uint64{88, 89, 90}) {
		t.Fatalf("the cursors were %v, and then came %v", cursors, err)
	}
	if q := node.queries[0]; !slices.Equal(q.Addresses, request.Addresses) || !slices.Equal(q.Topics[0], request.Topics[0]) {
		t.Errorf("the node was asked %+v", q)
	}
}

func TestOnlyTheNextEventFollowsACursor(t *testing.T) {
	block := rpctest.Block
	request := api.BlocksRequest{MinLevel: api.CrossSafe, After: *block(5)}
	for event, follows := range map[api.BlockEvent]bool{
		{Type: api.Apply, Block: *block(6), ParentHash: block(5).Hash}: true,
		{Type: api.Apply, Block: *block(7), ParentHash: block(5).Hash}: false,
		{Type: api.Apply, Block: *block(6), ParentHash: block(4).Hash}: false,
		{Type: "skip", Block: *block(6), ParentHash: block(5).Hash}:    false,
		{Type: api.Undo, To: *block(3), Notice: 1}:                     true,
		{Type: api.Undo, To: *block(5), Notice: 1}:                     false,
		{Type: api.Undo, To: *block(3)}:                                false,
	} {
		if event.Follows(request) != follows {
			t.Errorf("%+v follows: %v", event, !follows)
		}
	}
	if request.MinLevel = api.Finalized; (api.BlockEvent{Type: api.Undo, To: *block(3), Notice: 1}).Follows(request) {
		t.Error("an undo follows at finalized")
	}
}

// olderValidator answers as one from before the stream does.
func olderValidator(t *testing.T) string {
	server := rpctest.NewServer(new(rpctest.Backend))
	for method, code := range map[string]int{"belay_blocks": api.CodeNoSuchMethod, "belay_awaitBlocks": api.CodeNoSuchMethod, "belay_subscribe": api.CodeMalformed} {
		server.Handle(method, func(context.Context, rpc.Params) (any, error) { return nil, &api.Error{Code: code, Message: "no"} })
	}
	door := rpctest.Open(server)
	t.Cleanup(door.Stop)
	return door.URL
}

func TestAValidatorFromBeforeTheStreamIsPassedOverUnlessAllAre(t *testing.T) {
	old, c := olderValidator(t), startCluster(t, 1)
	request := api.BlocksRequest{ChainID: rpctest.Chain, MinLevel: api.CrossUnsafe, After: rpctest.Fallen}
	follow := func(belay *client.Client) error {
		return belay.FollowBlocks(t.Context(), request, func(api.BlockEvent) error { return errEnough })
	}
	c.urls = []string{old, old, c.urls[0]}
	mixed := c.connect(t, client.Options{})
	if err := follow(mixed); !errors.Is(err, errEnough) {
		t.Errorf("the follower ended with %v", err)
	}
	if outcome, err := mixed.AwaitBlock(t.Context(), rpctest.Chain, rpctest.Fallen, api.CrossUnsafe); outcome.Standing != api.RolledBack {
		t.Errorf("the wait ended with %+v, %v", outcome, err)
	}

	c.urls = c.urls[:2]
	allOld := c.connect(t, client.Options{})
	_, waitErr := allOld.AwaitBlock(t.Context(), rpctest.Chain, rpctest.Fallen, api.CrossUnsafe)
	for _, err := range []error{follow(allOld), waitErr} {
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeNoSuchMethod {
			t.Errorf("with only old validators, the error is %v", err)
		}
	}
}

// One that is paused takes seconds to fail, and a crowd's waits would each pay that.
func TestALaterWaitDoesNotReturnToAValidatorThatFailedOne(t *testing.T) {
	var asked atomic.Int64
	server := rpctest.NewServer(new(rpctest.Backend))
	server.Handle("belay_awaitBlocks", func(context.Context, rpc.Params) (any, error) {
		asked.Add(1)
		return nil, &api.Error{Code: api.CodeRetry, Message: "no"}
	})
	door, c := rpctest.Open(server), startCluster(t, 1)
	t.Cleanup(door.Stop)
	c.urls = []string{door.URL, c.urls[0]}
	belay := c.connect(t, client.Options{Timeout: time.Minute})
	for _, level := range api.Levels {
		if outcome, err := belay.AwaitBlock(t.Context(), rpctest.Chain, rpctest.Fallen, level); outcome.Standing != api.RolledBack {
			t.Fatalf("the wait ended with %+v, %v", outcome, err)
		}
	}
	if asked.Load() != 1 {
		t.Errorf("the first validator was asked %d times", asked.Load())
	}
}
