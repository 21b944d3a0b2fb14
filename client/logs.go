package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
)

const (
	// nodeTimeout bounds the reading of one block's logs, and maxNodeOutage the attempts at that.
	nodeTimeout   = 10 * time.Second
	maxNodeOutage = time.Minute
)

// LogReader is a chain's node. go-ethereum's *ethclient.Client is one.
type LogReader interface {
	HeaderByHash(ctx context.Context, hash common.Hash) (*types.Header, error)
	FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error)
}

// LogsRequest asks for some of the logs in a stream of blocks.
type LogsRequest struct {
	api.BlocksRequest
	// Node is asked for each block's logs, by the block's hash. It is trusted to give them all, and no others.
	Node LogReader
	// Addresses and Topics select logs as in eth_getLogs.
	Addresses []common.Address
	Topics    [][]common.Hash
}

// LogsEvent is an event of a stream of blocks. An undo takes back the logs of every block above its To.
type LogsEvent struct {
	api.BlockEvent
	// Timestamp and Logs are those of a block to apply. It may have no logs.
	Timestamp uint64
	Logs      []types.Log
}

// FollowLogs is [Client.FollowBlocks], with each block's logs. It waits for a node that is behind or down, and fails
// once that has given nothing for a minute.
func (c *Client) FollowLogs(ctx context.Context, request LogsRequest, handle func(LogsEvent) error) error {
	if request.Node == nil {
		return errors.New("belay: FollowLogs needs a Node")
	}
	// failingFor leaves out the time in which Belay names no block, as the node is not asked then.
	var failingFor time.Duration
	for {
		var unread error
		err := c.FollowBlocks(ctx, request.BlocksRequest, func(step api.BlockEvent) error {
			began := time.Now()
			event, err := request.read(ctx, step)
			if unread = err; unread != nil {
				failingFor += time.Since(began) + heartbeatInterval
				return unread
			}
			request.After, failingFor = step.Cursor(), 0
			return handle(event)
		})
		if unread == nil || failingFor > maxNodeOutage {
			return err
		}
		// The node may have dropped that block for good, so Belay is asked again which comes next.
		if !sleep(ctx, heartbeatInterval) {
			return context.Cause(ctx)
		}
	}
}

func (r *LogsRequest) read(ctx context.Context, step api.BlockEvent) (LogsEvent, error) {
	if step.Type == api.Undo {
		return LogsEvent{BlockEvent: step}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	// The header comes first, as some nodes give no logs, and no error, for a block that they lack.
	header, err := r.Node.HeaderByHash(ctx, step.Block.Hash)
	if err != nil {
		return LogsEvent{}, fmt.Errorf("belay: the node has not given block %v: %w", step.Block, err)
	}
	logs, err := r.Node.FilterLogs(ctx, ethereum.FilterQuery{BlockHash: &step.Block.Hash, Addresses: r.Addresses, Topics: r.Topics})
	for _, log := range logs {
		if log.BlockHash != step.Block.Hash {
			err = fmt.Errorf("it gave one of block %v", log.BlockHash)
		}
	}
	if err != nil {
		return LogsEvent{}, fmt.Errorf("belay: the node has not given the logs of block %v: %w", step.Block, err)
	}
	return LogsEvent{step, header.Time, logs}, nil
}
