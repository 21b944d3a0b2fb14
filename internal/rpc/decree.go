package rpc

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/message"
)

// handleDecrees adds the methods by which an operator ends a wait that nothing else would.
func (s *Server) handleDecrees() {
	s.HandleAdmin("admin_abandonChain", WithParam(s.abandon))
	s.HandleAdmin("admin_readmitChain", WithParam(s.readmit))
	s.HandleAdmin("admin_voidBlock", WithParam(s.void))
	s.HandleAdmin("admin_confirmChains", s.confirmChains)
}

func (s *Server) abandon(ctx context.Context, request api.AbandonRequest) (any, error) {
	switch err := sign(ctx, &request.By, request.Reason); {
	case request.ChainID == message.ChainID{}:
		return nil, malformed("an abandon must name its chain")
	case err != nil:
		return nil, err
	case request.DryRun:
		return s.backend.PreviewAbandon(ctx, request)
	}
	notice, err := s.backend.Abandon(ctx, request)
	return hexutil.Uint64(notice), err
}

func (s *Server) readmit(ctx context.Context, request api.ReadmitRequest) (any, error) {
	if request.ChainID == (message.ChainID{}) {
		return nil, malformed("a readmission must name its chain")
	}
	if err := sign(ctx, &request.By, request.Reason); err != nil {
		return nil, err
	}
	return nil, s.backend.Readmit(ctx, request)
}

func (s *Server) void(ctx context.Context, request api.VoidRequest) (any, error) {
	switch err := sign(ctx, &request.By, request.Reason); {
	case request.ChainID == message.ChainID{} || request.Hash == common.Hash{}:
		return nil, malformed("a void must name its chain, and its block's hash")
	case err != nil:
		return nil, err
	case request.DryRun:
		return s.backend.PreviewVoid(ctx, request)
	}
	notice, err := s.backend.Void(ctx, request)
	return hexutil.Uint64(notice), err
}

func (s *Server) confirmChains(ctx context.Context, params Params) (any, error) {
	var request api.ConfirmRequest
	if err := params.Decode(0, &request); err != nil {
		return nil, err
	}
	if err := sign(ctx, &request.By, request.Reason); err != nil {
		return nil, err
	}
	return nil, s.backend.ConfirmChains(ctx, request)
}

// sign bounds the text that an act puts in the agreed log, and credits it to the caller.
func sign(ctx context.Context, by *string, reason string) error {
	if len(*by)+len(reason) > maxHaltText {
		return errHaltText
	}
	*by = caller.Credit(ctx, *by)
	return nil
}
