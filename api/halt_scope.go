package api

import (
	"slices"

	"github.com/meridian-network/belay/message"
)

// HaltScope is the messages that a halt covers: those from or to one chain, or else those on a route.
// The zero value covers all.
type HaltScope struct {
	ChainID message.ChainID
	Route   Route
}

// Scope returns the messages that the halt covers.
func (h Halt) Scope() HaltScope { return HaltScope{h.ChainID, Route{h.From, h.To}} }

// Scope returns the messages that the halt is to cover.
func (r HaltRequest) Scope() HaltScope { return HaltScope{r.ChainID, Route{r.From, r.To}} }

// Routes returns the routes that make up the scope.
func (s HaltScope) Routes() []Route {
	if s.ChainID != everyChain {
		return []Route{{From: s.ChainID}, {To: s.ChainID}}
	}
	return []Route{s.Route}
}

// Covers reports whether the halt covers a message from one chain to another. A destination of zero could be any chain.
func (h Halt) Covers(from, to message.ChainID) bool {
	return slices.ContainsFunc(h.Scope().Routes(), func(r Route) bool { return r.Matches(from, to) })
}

// CoversAllTo reports whether the halt covers every message to a chain. For a chain of zero, only a halt of all does.
func (h Halt) CoversAllTo(chain message.ChainID) bool {
	return slices.ContainsFunc(h.Scope().Routes(), func(r Route) bool { return r.Includes(Route{To: chain}) })
}

// Describe returns the words that follow "messages" to name the scope, such as "from 901 to 902".
func (s HaltScope) Describe(name func(message.ChainID) string) string {
	switch {
	case s == HaltScope{}:
		return "on any chain"
	case s.ChainID != everyChain:
		return "from or to " + name(s.ChainID)
	case s.Route.To == everyChain:
		return "from " + name(s.Route.From)
	case s.Route.From == everyChain:
		return "to " + name(s.Route.To)
	}
	return "from " + name(s.Route.From) + " to " + name(s.Route.To)
}
