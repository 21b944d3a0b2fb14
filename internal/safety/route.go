package safety

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A route may have two settings: the operators', and its destination's own, which that chain's key makes. The higher
// level and the longer age apply, so a key cannot lower what an operator has set.

// Each age in use is a cut that every validator keeps up to date, so their number is bounded. The operators have
// their own share, which no key can use up, and no one key can use up the keys' share.
const (
	MaxOperatorAges = 8
	MaxKeyAges      = 8
	MaxAgesOfOneKey = 3
)

// SetRoute gives a route its least level, its least age, or both. It changes answers to checks, and no block's level.
// Before [Rules4] it must have a level, and no later field.
type SetRoute struct {
	Route api.Route
	// MinLevel is local-unsafe to lift the route's level, and zero to keep it.
	MinLevel api.Level
	Act
	// After counts the changes of this setting that its proposer knew of. So a delayed record cannot undo a later one.
	After uint64
	// Key is the hash of the destination's key, or zero for an operator.
	Key common.Hash `rlp:"optional"`
	// MinAge is in seconds. It is zero to lift the route's age, and nil to keep it.
	MinAge *uint64 `rlp:"optional"`
}

// routeSetting is what the records of a route have left. It is kept even once it is lifted, for the sake of its After.
type routeSetting struct {
	Route    api.Route
	MinLevel api.Level
	Act
	After uint64
	// Own is set for the destination's own setting.
	Own    bool   `rlp:"optional"`
	MinAge uint64 `rlp:"optional"`
}

func (set *routeSetting) lifted() bool { return set.MinLevel == api.LocalUnsafe && set.MinAge == 0 }

// level returns the level that the setting demands. Only of a cross-unsafe block is it known what it depends on.
func (set *routeSetting) level() api.Level {
	if set.MinAge > 0 {
		return max(set.MinLevel, api.CrossUnsafe)
	}
	return set.MinLevel
}

type routeSettings struct {
	last []routeSetting
	// changes counts all the records that have been applied.
	changes uint64
	// ages has each age in use, in seconds, from the shortest. An [Age] is a place in it, from 1.
	ages []uint64
}

func newRouteSettings(last []routeSetting) routeSettings {
	settings := routeSettings{last: nilIfEmpty(last)}
	for k := range last {
		settings.changes += last[k].After + 1
	}
	settings.ages = settings.agesOf(func(*routeSetting) bool { return true })
	return settings
}

// agesOf returns the different ages of some settings, from the shortest.
func (r routeSettings) agesOf(counts func(*routeSetting) bool) (ages []uint64) {
	for k := range r.last {
		if set := &r.last[k]; set.MinAge > 0 && counts(set) && !slices.Contains(ages, set.MinAge) {
			ages = append(ages, set.MinAge)
		}
	}
	slices.Sort(ages)
	return ages
}

// find returns the place of a setting, or -1.
func (r routeSettings) find(route api.Route, own bool) int {
	return slices.IndexFunc(r.last, func(set routeSetting) bool { return set.Route == route && set.Own == own })
}

func (r *SetRoute) own() bool { return r.Key != common.Hash{} }

// apply takes a record that repeats the route's setting as a change too, so that it outdates any that is still on its way.
func (r *SetRoute) apply(t *step) error {
	if err := r.validate(t); err != nil {
		return err
	}
	was, changes := t.routeSetting(r.Route, r.own())
	set := routeSetting{Route: r.Route, Act: r.Act, After: r.After, Own: r.own()}
	set.MinLevel, set.MinAge = cmp.Or(r.MinLevel, was.MinLevel), *cmp.Or(r.MinAge, &was.MinAge)
	switch same := set.MinLevel == was.MinLevel && set.MinAge == was.MinAge; {
	case r.After < changes && same:
		return ErrNoNews
	case r.After != changes:
		return fmt.Errorf("%w: the route has had %d changes, not %d, and is at %v with an age of %d s",
			ErrStale, changes, r.After, was.MinLevel, was.MinAge)
	}
	last := slices.DeleteFunc(slices.Clone(t.routes.last), func(old routeSetting) bool {
		return old.Route == set.Route && old.Own == set.Own
	})
	r.liftOwn(last)
	routes := newRouteSettings(append(last, set))
	if err := routes.checkRoomFor(set); err != nil {
		return err
	}
	t.routes = routes
	t.demands = t.workOutDemands()
	return nil
}

func (r *SetRoute) validate(t *step) error {
	if err := t.requireChains(r.Route.From, r.Route.To); err != nil {
		return err
	}
	switch {
	case t.rules < Rules4 && (r.own() || r.MinAge != nil):
		return fmt.Errorf("%w: an age, or a chain's own setting, needs rules %d: finish upgrading every validator",
			ErrInvalidRecord, Rules4)
	case r.MinLevel > api.Finalized || (r.MinLevel == 0 && r.MinAge == nil):
		return fmt.Errorf("%w: a route needs a level or an age", ErrInvalidRecord)
	case r.MinAge != nil && *r.MinAge > api.MaxAgeSeconds:
		return fmt.Errorf("%w: an age may be %d seconds at most", ErrInvalidRecord, api.MaxAgeSeconds)
	case r.own() && (r.Route.To == message.ChainID{} || !t.IsKeyOf(r.Key, r.Route.To)):
		return fmt.Errorf("%w: a key may set only the routes to its own chain, while it is in force", ErrInvalidRecord)
	}
	return nil
}

// liftOwn has an operator's lift take the destination's own level or age along. So a stolen key leaves nothing that an
// operator cannot undo.
func (r *SetRoute) liftOwn(last []routeSetting) {
	k := routeSettings{last: last}.find(r.Route, true)
	if k < 0 || r.own() {
		return
	}
	if r.MinLevel == api.LocalUnsafe {
		last[k].MinLevel = api.LocalUnsafe
	}
	if r.MinAge != nil && *r.MinAge == 0 {
		last[k].MinAge = 0
	}
}

// checkRoomFor fails if one of the settings has brought its share one age too many.
func (r routeSettings) checkRoomFor(set routeSetting) error {
	check := func(whose string, limit int, counts func(*routeSetting) bool) error {
		ages := r.agesOf(counts)
		if len(ages) <= limit {
			return nil
		}
		others := slices.DeleteFunc(ages, func(age uint64) bool { return age == set.MinAge })
		return fmt.Errorf("%w: %s may have %d different ages, and have %v seconds: choose one of those, or lift one first",
			ErrInvalidRecord, whose, limit, others)
	}
	if !set.Own {
		return check("the routes that operators set", MaxOperatorAges, func(other *routeSetting) bool { return !other.Own })
	}
	ofSameKey := func(other *routeSetting) bool { return other.Own && other.Route.To == set.Route.To }
	return cmp.Or(check("the routes that one chain sets", MaxAgesOfOneKey, ofSameKey),
		check("the routes that all chains set", MaxKeyAges, func(other *routeSetting) bool { return other.Own }))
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

// RouteChanges counts the changes of the operators' setting of a route, or of its destination's own. At a restore that
// leaps, as notices' numbers do, past any that a lost log can have reached.
func (s *State) RouteChanges(route api.Route, own bool) uint64 {
	_, changes := s.routeSetting(route, own)
	return changes
}

func (s *State) routeSetting(route api.Route, own bool) (set routeSetting, changes uint64) {
	if k := s.routes.find(route, own); k >= 0 {
		return s.routes.last[k], s.changesAfter(&s.routes.last[k])
	}
	return routeSetting{MinLevel: api.LocalUnsafe}, s.notices.base
}

func (s *State) changesAfter(set *routeSetting) uint64 { return max(set.After+1, s.notices.base) }

// UnsetRoute returns what [State.RouteSettings] would give for a route that it lacks.
func (s *State) UnsetRoute(route api.Route) api.RouteStatus {
	changes := hexutil.Uint64(s.notices.base)
	return api.RouteStatus{Route: route, MinLevel: api.LocalUnsafe, Changes: changes, OwnChanges: changes}
}

// RouteSettings returns each route that has ever been set. Its MinLevel and MinAge leave out those of wider routes,
// and it has no Exposed.
func (s *State) RouteSettings() map[api.Route]api.RouteStatus {
	all := map[api.Route]api.RouteStatus{}
	for k := range s.routes.last {
		set := &s.routes.last[k]
		status, found := all[set.Route]
		if !found {
			status = s.UnsetRoute(set.Route)
		}
		setting, changes := &status.Setting, &status.Changes
		if set.Own {
			setting, changes = &status.OwnSetting, &status.OwnChanges
		}
		*changes = hexutil.Uint64(s.changesAfter(set))
		if !set.lifted() {
			*setting = &api.RouteSetting{MinLevel: set.MinLevel, MinAge: hexutil.Uint64(set.MinAge), Act: set.wire()}
		}
		status.MinLevel, status.MinAge = max(status.MinLevel, set.level()), max(status.MinAge, hexutil.Uint64(set.MinAge))
		all[set.Route] = status
	}
	return all
}

// RoutesTo returns the settings that apply to some messages to a chain. A route that has two is there twice.
func (s *State) RoutesTo(chain message.ChainID) (routes []api.RouteLevel) {
	for k := range s.routes.last {
		if set := &s.routes.last[k]; !set.lifted() && set.Route.Matches(set.Route.From, chain) {
			routes = append(routes, api.RouteLevel{Route: set.Route, MinLevel: set.level(), MinAge: hexutil.Uint64(set.MinAge)})
		}
	}
	return routes
}
