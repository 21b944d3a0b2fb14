package main

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// firstRouteSeed is the first seed in which an operator sets and halts routes. They go on up to [firstWordSeed].
// No other seed draws anything for them.
const firstRouteSeed = 7_000_000

func (w *world) hasRoutes() bool { return firstRouteSeed <= w.seed && w.seed < firstWordSeed }

// routeLevel is an operator's attempt to give a route a level, or else an age.
type routeLevel struct {
	route api.Route
	level api.Level
	age   *hexutil.Uint64
	// ackedAt is when it was acknowledged, and endedAt when another attempt on its route began, or a restore lost it.
	ackedAt, endedAt time.Duration
}

func (w *world) drawRoutes() {
	if w.hasRoutes() {
		w.every(2*time.Second, func() { _ = !w.storm.over && pick(w, w.setRoute, w.setRoute, w.halt)() })
	}
}

// anyEnd draws a chain that Belay follows, or none.
func (w *world) anyEnd() (id message.ChainID) {
	if c := pick(w, w.chains...); c.followed && !w.oneIn(3) {
		return c.id
	}
	return id
}

// anyRoute returns the route of all messages, unless the seed has others.
func (w *world) anyRoute() (route api.Route) {
	if w.hasRoutes() {
		return api.Route{From: w.anyEnd(), To: w.anyEnd()}
	}
	return route
}

func (w *world) anyExecutingChain() message.ChainID {
	if w.hasRoutes() {
		return pick(w, w.chains[0].id, w.chains[1].id, message.ChainID{})
	}
	return w.chains[0].id
}

func (w *world) setRoute() bool {
	set := &routeLevel{route: w.anyRoute(), level: pick(w, api.Levels[:]...), ackedAt: never, endedAt: never}
	if len(w.judge.routes) > 0 && w.oneIn(2) {
		set.route = pick(w, w.judge.routes...).route
	}
	if set.age = w.drawAge(); set.age != nil {
		set.level = 0
	}
	w.judge.endRoutes(func(earlier *routeLevel) bool {
		return earlier.route == set.route && (earlier.age == nil) == (set.age == nil)
	})
	w.judge.routes = append(w.judge.routes, set)
	w.anyVoter().client(func(m *machine) {
		listed, err := m.validator.Routes(context.Background(), &set.route)
		if err != nil || set.endedAt != never {
			return
		}
		request := api.RouteRequest{From: set.route.From, To: set.route.To, MinLevel: set.level, MinAge: set.age}
		request.After = &listed[0].Changes
		if m.validator.SetRoute(context.Background(), request) != nil {
			return
		}
		set.ackedAt = now()
		w.judge.ackedRoutes = append(w.judge.ackedRoutes, set)
		w.note("%s acknowledges the level %q or the age %v for the route %v", m.name, set.level, set.age, set.route)
		w.count("path: a route's level is acknowledged")
		w.askAll(w.interestingBlock())
		w.aftershock()
	})
	return true
}

func (j *judge) endRoutes(ends func(*routeLevel) bool) {
	for _, set := range j.routes {
		if ends(set) {
			set.endedAt = min(set.endedAt, now())
		}
	}
}

func (q question) isOn(route api.Route) bool {
	var none message.ChainID
	fromMatches := route.From == none || route.From == q.block.chain.id
	return fromMatches && (route.To == none || route.To == q.executing || q.executing == none)
}

// isBelowRoute reports whether a level is too low for a route that was acknowledged before a question, and still holds.
func (q question) isBelowRoute(level api.Level) bool {
	return slices.ContainsFunc(q.known.routes, func(set *routeLevel) bool {
		return set.endedAt == never && q.isOn(set.route) && level < set.level
	})
}
