package api

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// everyChain is what a chain ID is when it is left out.
var everyChain message.ChainID

// Route is the messages from one chain to another. An end that is zero means every chain.
type Route struct {
	From message.ChainID `json:"from,omitzero"`
	To   message.ChainID `json:"to,omitzero"`
}

// Matches reports whether a message from one chain to another is on the route.
// A destination of zero could be any chain, so it matches every route from the source.
func (r Route) Matches(from, to message.ChainID) bool {
	if to == everyChain {
		to = r.To
	}
	return r.Includes(Route{from, to})
}

// Includes reports whether every message on another route is on this one too.
func (r Route) Includes(other Route) bool {
	return (r.From == everyChain || r.From == other.From) && (r.To == everyChain || r.To == other.To)
}

// IsPair reports whether the route names both its chains.
func (r Route) IsPair() bool { return r.From != everyChain && r.To != everyChain }

// RouteRequest is the parameter of admin_setRoute. A check of a message on the route is then answered as if it had
// asked for at least MinLevel. [LocalUnsafe] lifts the setting with the same From and To.
type RouteRequest struct {
	From     message.ChainID `json:"from,omitzero"`
	To       message.ChainID `json:"to,omitzero"`
	MinLevel Level           `json:"minLevel"`
	Reason   string          `json:"reason,omitempty"`
	By       string          `json:"by,omitempty"`
	// After keeps a late copy of the request from undoing a later one. It is the route's [RouteStatus.Changes] as
	// the sender last saw it. If it is set, the request is refused once somebody has given the route another level.
	After *hexutil.Uint64 `json:"after,omitempty"`
}

// Route returns the route that the request sets.
func (r RouteRequest) Route() Route { return Route{r.From, r.To} }

// RouteLevel is a route that an operator has given a level.
type RouteLevel struct {
	Route
	MinLevel Level `json:"minLevel"`
}

// RouteStatus is one entry in the result of belay_routes.
type RouteStatus struct {
	Route
	// MinLevel is the level that every message on the route needs: the highest among the settings that include it.
	MinLevel Level `json:"minLevel"`
	// Exposed counts the messages on the route whose consuming blocks have been read, and are not yet cross-safe.
	Exposed hexutil.Uint64 `json:"exposed"`
	// Setting is the route's own, if it has one.
	Setting *RouteSetting `json:"setting,omitempty"`
	// Changes counts how often the route's own setting has been made or lifted. It leaps at a restore.
	Changes hexutil.Uint64 `json:"changes,omitzero"`
}

// RouteSetting is the level that an operator has given a route, with who, when and why.
type RouteSetting struct {
	MinLevel Level `json:"minLevel"`
	Act
}

// ChainExposure is one entry in the result of belay_exposures: what rests on a chain's unposted blocks.
// That would be undone if the chain rolled them back, and would get retry while the chain was silent.
type ChainExposure struct {
	ChainID message.ChainID `json:"chainID"`
	// Unposted counts those blocks.
	Unposted hexutil.Uint64 `json:"unposted"`
	// Chains counts the other chains that depend on them, at any distance, and Blocks the dependent blocks there.
	Chains hexutil.Uint64 `json:"dependentChains"`
	Blocks hexutil.Uint64 `json:"dependentBlocks"`
	// Messages counts all that those dependent blocks have consumed, from any source.
	Messages hexutil.Uint64 `json:"dependentMessages"`
}
