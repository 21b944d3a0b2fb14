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

// MaxAgeSeconds is the longest age that a route may have. A posted block is old enough for any age.
const MaxAgeSeconds = 24 * 60 * 60

// RouteRequest is the parameter of admin_setRoute and belay_setRoute. It gives MinLevel, MinAge or both, and keeps
// the one that it leaves out.
type RouteRequest struct {
	From message.ChainID `json:"from,omitzero"`
	To   message.ChainID `json:"to,omitzero"`
	// MinLevel has a check of a message on the route answered as if it had asked for at least that level.
	// [LocalUnsafe] lifts the level with the same From and To.
	MinLevel Level `json:"minLevel,omitzero"`
	// MinAge is in seconds. A message on the route is [ReasonTooYoung] until its block, and each block that it depends
	// on, is posted or that much older than its own chain's head. Zero lifts the age with the same From and To.
	MinAge *hexutil.Uint64 `json:"minAge,omitempty"`
	Reason string          `json:"reason,omitempty"`
	By     string          `json:"by,omitempty"`
	// After keeps a late copy of the request from undoing a later one. It is the route's [RouteStatus.Changes], or
	// for a chain's key its OwnChanges, as the sender last saw it. If it is set, the request is refused once somebody
	// has given the route another setting.
	After *hexutil.Uint64 `json:"after,omitempty"`
}

// Route returns the route that the request sets.
func (r RouteRequest) Route() Route { return Route{r.From, r.To} }

// RouteLevel is a route that has been given a level or an age.
type RouteLevel struct {
	Route
	// MinLevel is at least cross-unsafe if there is an age.
	MinLevel Level          `json:"minLevel"`
	MinAge   hexutil.Uint64 `json:"minAge"`
}

// RouteStatus is one entry in the result of belay_routes.
type RouteStatus struct {
	Route
	// MinLevel is the level that every message on the route needs: the highest among the settings that include it.
	// It is at least cross-unsafe if there is an age.
	MinLevel Level `json:"minLevel"`
	// MinAge is likewise the longest age, in seconds, or zero.
	MinAge hexutil.Uint64 `json:"minAge"`
	// Exposed counts the messages on the route whose consuming blocks have been read, and are not yet cross-safe.
	Exposed hexutil.Uint64 `json:"exposed"`
	// Setting is what operators have set for just this route, if anything.
	Setting *RouteSetting `json:"setting,omitempty"`
	// Changes counts how often that has been made or lifted. It leaps at a restore.
	Changes hexutil.Uint64 `json:"changes,omitzero"`
	// OwnSetting and OwnChanges are the same, for what the destination has set with its own key.
	OwnSetting *RouteSetting  `json:"ownSetting,omitempty"`
	OwnChanges hexutil.Uint64 `json:"ownChanges,omitzero"`
}

// IsSet reports whether an operator, or the destination, has a setting for just this route.
func (r RouteStatus) IsSet() bool { return r.Setting != nil || r.OwnSetting != nil }

// RouteSetting is the level and the age that a route has been given, with who last changed them, when and why.
type RouteSetting struct {
	MinLevel Level          `json:"minLevel"`
	MinAge   hexutil.Uint64 `json:"minAge"`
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

// Threat is one entry in the result of belay_threats: another chain on whose unposted blocks a chain depends, at any distance.
type Threat struct {
	ChainID message.ChainID `json:"chainID"`
	// Depth counts the blocks of the shallowest rollback of that chain which would reach the threatened one.
	Depth hexutil.Uint64 `json:"depth"`
	// Age is how much older the lowest of those blocks is than its chain's head, in seconds.
	Age hexutil.Uint64 `json:"age"`
	// Blocks counts the threatened chain's blocks that would fall with all the unposted ones, and Messages what they consumed.
	Blocks   hexutil.Uint64 `json:"dependentBlocks"`
	Messages hexutil.Uint64 `json:"dependentMessages"`
}
