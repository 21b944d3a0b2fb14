package rpc

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func (s *Server) transaction(ctx context.Context, params Params) (any, error) {
	var chain message.ChainID
	var hash common.Hash
	var skip hexutil.Uint64
	if err := params.Decode(2, &chain, &hash, &skip); err != nil {
		return nil, err
	}
	return s.backend.Transaction(ctx, chain, hash, uint64(skip))
}

func (s *Server) undone(ctx context.Context, params Params) (any, error) {
	var notice hexutil.Uint64
	var cursor *api.UndoneCursor
	if err := params.Decode(1, &notice, &cursor); err != nil {
		return nil, err
	}
	return s.backend.Undone(ctx, uint64(notice), cursor)
}
