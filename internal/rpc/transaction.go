package rpc

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func (s *Server) transaction(ctx context.Context, params Params) (any, error) {
	var chain message.ChainID
	var hash common.Hash
	var last json.RawMessage
	if err := params.Decode(2, &chain, &hash, &last); err != nil {
		return nil, err
	}
	// A quantity is short for options with only that skip.
	var asked api.TransactionOptions
	var target any = &asked.Skip
	if bytes.HasPrefix(last, []byte("{")) {
		target = &asked
	}
	if err := params.Decode(2, &chain, &hash, target); err != nil {
		return nil, err
	}
	return s.backend.Transaction(ctx, chain, hash, asked)
}

func (s *Server) undone(ctx context.Context, params Params) (any, error) {
	var notice hexutil.Uint64
	var cursor *api.UndoneCursor
	if err := params.Decode(1, &notice, &cursor); err != nil {
		return nil, err
	}
	return s.backend.Undone(ctx, uint64(notice), cursor)
}
