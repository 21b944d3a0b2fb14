package safety

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// SetRoute gives a route its least level. It changes answers to checks, and no block's level.
type SetRoute struct {
	Route api.Route
	// MinLevel is local-unsafe to lift the route's setting.
	MinLevel api.Level
	Act
	// After counts the changes of this route that its proposer knew of. So a delayed record cannot undo a later one.
	After uint64
}

// routeSettings has the last [SetRoute] of each route, even if that lifted it, for the sake of its After.
type routeSettings struct {
	last []SetRoute
	// changes counts all the records that have been applied.
	changes uint64
}

func newRouteSettings(last []SetRoute) routeSettings {
	settings := routeSettings{last: nilIfEmpty(last)}
	for k := range last {
		settings.changes += last[k].After + 1
	}
	return settings
}

// apply takes a record that repeats the route's level as a change too, so that it outdates any that is still on its way.
func (r *SetRoute) apply(t *step) error {
	if err := t.requireChains(r.Route.From, r.Route.To); err != nil {
		return err
	}
	if r.MinLevel < api.LocalUnsafe || r.MinLevel > api.Finalized {
		return fmt.Errorf("%w: a route needs a level", ErrInvalidRecord)
	}
	level, changes := t.RouteSetting(r.Route)
	switch {
	case r.After < changes && r.MinLevel == level:
		return ErrNoNews
	case r.After != changes:
		return fmt.Errorf("%w: the route has had %d changes, not %d, and is at %v", ErrStale, changes, r.After, level)
	}
	others := slices.DeleteFunc(slices.Clone(t.routes.last), func(set SetRoute) bool { return set.Route == r.Route })
	t.routes = newRouteSettings(append(others, *r))
	t.demands = t.workOutDemands()
	return nil
}

// requireChains fails unless each ID is a known chain's, or zero.
func (s *State) requireChains(ids ...message.ChainID) error {
	for _, id := range ids {
		if _, known := s.indexOf[id]; !known && id != (message.ChainID{}) {
			return fmt.Errorf("%w: no chain %s", ErrInvalidRecord, id)
		}
	}
	return nil
}

// RouteSetting returns the level of a route's own setting, which is local-unsafe if it has none, and
// its number of changes. At a restore that leaps, as notices' numbers do, past any that a lost log can have reached.
func (s *State) RouteSetting(route api.Route) (level api.Level, changes uint64) {
	for k := range s.routes.last {
		if set := &s.routes.last[k]; set.Route == route {
			return set.MinLevel, s.changesAfter(set)
		}
	}
	return api.LocalUnsafe, s.notices.base
}

func (s *State) changesAfter(set *SetRoute) uint64 { return max(set.After+1, s.notices.base) }

// RouteSettings returns each route that has ever been set. It fills in only Route, Setting and Changes.
func (s *State) RouteSettings() []api.RouteStatus {
	return mapped(s.routes.last, func(set SetRoute) api.RouteStatus {
		status := api.RouteStatus{Route: set.Route, Changes: hexutil.Uint64(s.changesAfter(&set))}
		if set.MinLevel > api.LocalUnsafe {
			status.Setting = &api.RouteSetting{MinLevel: set.MinLevel, Act: set.wire()}
		}
		return status
	})
}

// RoutesTo returns the settings that apply to some messages to a chain.
func (s *State) RoutesTo(chain message.ChainID) (routes []api.RouteLevel) {
	for k := range s.routes.last {
		if set := &s.routes.last[k]; set.MinLevel > api.LocalUnsafe && set.Route.Matches(set.Route.From, chain) {
			routes = append(routes, api.RouteLevel{Route: set.Route, MinLevel: set.MinLevel})
		}
	}
	return routes
}
