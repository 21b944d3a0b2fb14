package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/message"
)

func (s *Server) routes(ctx context.Context, params Params) (any, error) {
	var only *api.Route
	if err := params.Decode(0, &only); err != nil {
		return nil, err
	}
	routes, err := s.backend.Routes(ctx, only)
	return append([]api.RouteStatus{}, routes...), err
}

// A key may change routes routeChangesAtOnce times, and then once in each routeChangePace. Every change has all held
// checks decided again, and takes a place in the record of acts.
const routeChangesAtOnce, routeChangePace = 32, 30 * time.Second

var errTooManyRouteChanges = &api.Error{
	Code:    api.CodeRetry,
	Message: fmt.Sprintf("a chain may change its routes %d times, and then once in %v", routeChangesAtOnce, routeChangePace),
}

// handleRouteChanges lets an operator set any route, and a chain's key those to its own chain.
func (s *Server) handleRouteChanges() {
	s.HandleAdmin("admin_setRoute", WithParam(s.setRoute))
	var rations sync.Map
	s.handleChange("belay_setRoute", WithParam(func(ctx context.Context, request api.RouteRequest) (any, error) {
		if err := s.admitOwnRoute(ctx, request); err != nil {
			return nil, err
		}
		ration, _ := rations.LoadOrStore(request.To, rate.NewLimiter(rate.Every(routeChangePace), routeChangesAtOnce))
		if !ration.(*rate.Limiter).Allow() {
			return nil, errTooManyRouteChanges
		}
		defer admit.Pause(ctx).Resume()
		return nil, s.setOwnRoute(ctx, request)
	}))
}

func checkRoute(request api.RouteRequest) error {
	switch {
	case request.MinLevel == 0 && request.MinAge == nil:
		return malformed("a route needs a minLevel, one of %v, or a minAge in seconds", api.Levels)
	case request.MinAge != nil && *request.MinAge > api.MaxAgeSeconds:
		return malformed("minAge is in seconds, and may be %d at most", api.MaxAgeSeconds)
	case len(request.By)+len(request.Reason) > maxHaltText:
		return errHaltText
	}
	return nil
}

func (s *Server) setRoute(ctx context.Context, request api.RouteRequest) (any, error) {
	if err := checkRoute(request); err != nil {
		return nil, err
	}
	request.By = caller.Credit(ctx, request.By)
	return nil, s.backend.SetRoute(ctx, request)
}

func (s *Server) admitOwnRoute(ctx context.Context, request api.RouteRequest) error {
	if request.To == (message.ChainID{}) {
		return malformed(`a key sets only routes to its own chain: give that as "to"`)
	}
	if err := checkRoute(request); err != nil {
		return err
	}
	return s.requireSequencer(ctx, request.To)
}

// setOwnRoute credits the change to the key, under a name that no admin credential can have.
func (s *Server) setOwnRoute(ctx context.Context, request api.RouteRequest) error {
	from := exchangeOf(ctx).caller
	key, _ := s.backend.Key(from.token)
	credential := &proof{}
	credential.Name = "key:" + key.Name
	if from.conn != nil {
		credential.address = from.conn.RemoteAddr().String()
	}
	params, err := json.Marshal([]api.RouteRequest{request})
	if err != nil {
		return err
	}
	request.By = creditTo(credential.Name, request.By)
	return s.backend.SetOwnRoute(caller.WithAct(ctx, actOf(credential, "belay_setRoute", params)), request, CallerKey(ctx))
}
