package query

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// tallies has a tally for each chain, by index.
type tallies struct {
	mu  sync.Mutex
	all []safety.ExposedTally
}

func (t *tallies) count(state *safety.State, chain int) []int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.all) <= chain {
		t.all = append(t.all, safety.ExposedTally{})
	}
	return t.all[chain].Count(state, chain)
}

// exposed counts the messages whose consuming blocks are not yet cross-safe, for each route that has any.
// Those with an end left out are among them.
func (e *Explainer) exposed(ctx context.Context, state *safety.State) map[api.Route]uint64 {
	exposed, chains := map[api.Route]uint64{}, state.Network().Chains
	for to := range chains {
		for from, messages := range e.tallies.count(state, to) {
			if messages == 0 {
				continue
			}
			for _, route := range including(api.Route{From: chains[from].ID, To: chains[to].ID}) {
				exposed[route] += uint64(messages)
			}
		}
		admit.TurnOf(ctx).Yield()
	}
	return exposed
}

// including returns the routes that include one. Some are the same, if it has an end left out.
func including(r api.Route) [4]api.Route { return [...]api.Route{r, {From: r.From}, {To: r.To}, {}} }

// Routes lists each route that has a setting, and each pair of chains with exposed messages, the most exposed first.
// Given a route, it lists that one alone.
func (e *Explainer) Routes(ctx context.Context, only *api.Route) ([]api.RouteStatus, error) {
	snapshot, err := e.Quorum.Read(ctx)
	if err != nil {
		return nil, err
	}
	if only != nil {
		if err := requireChains(snapshot.State, *only); err != nil {
			return nil, err
		}
	}
	return e.RoutesIn(ctx, snapshot.State, only), nil
}

// RoutesIn is [Explainer.Routes], for a state that need not be confirmed.
func (e *Explainer) RoutesIn(ctx context.Context, state *safety.State, only *api.Route) []api.RouteStatus {
	exposed, set := e.exposed(ctx, state), state.RouteSettings()
	describe := func(route api.Route) api.RouteStatus {
		status, everSet := set[route]
		if !everSet {
			status = state.UnsetRoute(route)
		}
		status.Exposed = hexutil.Uint64(exposed[route])
		for _, wider := range including(route) {
			status.MinLevel, status.MinAge = max(status.MinLevel, set[wider].MinLevel), max(status.MinAge, set[wider].MinAge)
		}
		return status
	}
	if only != nil {
		return []api.RouteStatus{describe(*only)}
	}
	listed := map[api.Route]api.RouteStatus{}
	for route, status := range set {
		if status.IsSet() {
			listed[route] = describe(route)
		}
	}
	for route := range exposed {
		if route.IsPair() {
			listed[route] = describe(route)
		}
	}
	admit.TurnOf(ctx).Yield()
	return slices.SortedFunc(maps.Values(listed), mostExposedFirst)
}

func requireChains(state *safety.State, route api.Route) error {
	for _, id := range []message.ChainID{route.From, route.To} {
		if _, err := quorum.IndexOf(state, id); err != nil && id != (message.ChainID{}) {
			return err
		}
	}
	return nil
}

func mostExposedFirst(a, b api.RouteStatus) int {
	if a.Exposed != b.Exposed {
		return cmp.Compare(b.Exposed, a.Exposed)
	}
	return cmp.Or(bytes.Compare(a.From[:], b.From[:]), bytes.Compare(a.To[:], b.To[:]))
}
