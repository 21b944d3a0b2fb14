package rpc

import (
	"context"

	"github.com/meridian-network/belay/api"
)

func (s *Server) routes(ctx context.Context, params Params) (any, error) {
	var only *api.Route
	if err := params.Decode(0, &only); err != nil {
		return nil, err
	}
	routes, err := s.backend.Routes(ctx, only)
	return append([]api.RouteStatus{}, routes...), err
}

func (s *Server) setRoute(ctx context.Context, request api.RouteRequest) (any, error) {
	if request.MinLevel == 0 {
		return nil, malformed("a route needs a minLevel, one of %v", api.Levels)
	}
	if err := sign(ctx, &request.By, request.Reason); err != nil {
		return nil, err
	}
	return nil, s.backend.SetRoute(ctx, request)
}
