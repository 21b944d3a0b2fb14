package validator

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// routesMeasured bounds the series for single routes. 120 chains have 14,400 routes.
const routesMeasured = 200

var (
	exposedFromDesc = desc("belay_exposed_messages_from",
		"Messages from a chain whose consuming blocks are not yet cross-safe.", "chain")
	exposedToDesc = desc("belay_exposed_messages_to",
		"Messages that a chain has consumed in blocks that are not yet cross-safe.", "chain")
	routeExposedDesc = desc("belay_route_exposed_messages",
		"Messages on a route whose consuming blocks are not yet cross-safe, for the first 200 that belay_routes lists.",
		"from", "to", "min_level")
)

// routes reports the exposure of each chain, and of the first of some routes.
func (g gauges) routes(chains []api.ChainStatus, routes []api.RouteStatus) {
	from, to := map[message.ChainID]uint64{}, map[message.ChainID]uint64{}
	for k, route := range routes {
		if route.IsPair() {
			from[route.From] += uint64(route.Exposed)
			to[route.To] += uint64(route.Exposed)
		}
		if k < routesMeasured {
			g.set(routeExposedDesc, uint64(route.Exposed),
				endLabel(route.From), endLabel(route.To), route.MinLevel.String())
		}
	}
	for _, c := range chains {
		g.set(exposedFromDesc, from[c.ChainID], c.ChainID.String())
		g.set(exposedToDesc, to[c.ChainID], c.ChainID.String())
	}
}

func endLabel(end message.ChainID) string {
	if end == (message.ChainID{}) {
		return "any"
	}
	return end.String()
}
