package rpc

import (
	"context"
	"encoding/json"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/message"
)

// blocks serves belay_blocks.
func (s *Server) blocks(ctx context.Context, request api.BlocksRequest) ([]api.BlockEvent, error) {
	if err := checkTopic(request.ChainID, request.MinLevel); err != nil {
		return nil, err
	}
	if request.After == (api.Block{}) {
		return nil, malformed("give as after the last block that you have applied; to start from now, take the head that belay_block gives for that level")
	}
	events, err := s.backend.Blocks(ctx, request)
	return append([]api.BlockEvent{}, events...), err
}

// awaitBlocks serves belay_awaitBlocks.
func (s *Server) awaitBlocks(ctx context.Context, request api.AwaitRequest) ([]api.BlockOutcome, error) {
	if err := checkTopic(request.ChainID, request.MinLevel); err != nil {
		return nil, err
	}
	if len(request.Blocks) == 0 || len(request.Blocks) > api.MaxAwaitedBlocks {
		return nil, malformed("give from 1 to %d blocks, each as {number, hash}", api.MaxAwaitedBlocks)
	}
	outcomes, err := s.backend.AwaitBlocks(ctx, request)
	return append([]api.BlockOutcome{}, outcomes...), err
}

func checkTopic(chain message.ChainID, level api.Level) error {
	switch {
	case chain == message.ChainID{}:
		return malformed("give the chainID to follow")
	case level == 0:
		return malformed("give a minLevel, one of %v", api.Levels)
	}
	return nil
}

// subscribeToBlocks takes ("blocks", request). It places the cursor first, as no error can be sent once it has begun.
func (s *Server) subscribeToBlocks(ctx context.Context, c *session, params Params) (pusher, error) {
	var request api.BlocksRequest
	if err := params.Decode(2, new(string), &request); err != nil {
		return nil, err
	}
	exchangeOf(ctx).setAside(true) // An old cursor is read from the disk.
	_, err := s.blocks(ctx, request)
	return func(ctx context.Context, opening []byte) { c.pushBlocks(ctx, opening, request) }, err
}

// pushBlocks sends events until ctx ends. A subscriber is only a cursor, so one that falls behind holds no queue.
func (c *session) pushBlocks(ctx context.Context, opening []byte, request api.BlocksRequest) {
	var turn admit.Turn
	defer turn.End()
	ctx = turn.In(ctx)
	account, _ := c.server.accountOf(c.caller)
	if !turn.Take(ctx, account) {
		return
	}
	err := c.server.backend.FollowBlocks(ctx, request, func(event api.BlockEvent) bool {
		text, _ := json.Marshal(event) // None of its types can fail.
		turn.Yield()
		return ctx.Err() == nil && c.pushOne(ctx, account, opening, text)
	})
	if turn.End(); err != nil {
		// A notification cannot carry an error. Subscribing again will give it.
		_ = c.conn.Close(websocket.StatusPolicyViolation, "the subscriber's cursor can no longer be placed")
	}
}
