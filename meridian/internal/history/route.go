package history

import "github.com/meridian-network/belay/api"

// Route is the messages from one chain to another. An end that is [NoChain] means every chain.
type Route struct{ From, To int }

// SetRoute is a call of admin_setRoute, timed as a [Halt] is.
type SetRoute struct {
	Sent, Acked Time
	Route       Route
	// MinLevel is zero, or MinAge nil, if the call keeps that as it was. MinAge is in seconds.
	MinLevel api.Level `json:",omitzero"`
	MinAge   *uint64   `json:",omitempty"`
}

// Routes returns the routes that a halt covers.
func (h *Halt) Routes() []Route {
	if h.Route != nil {
		return []Route{*h.Route}
	}
	return []Route{{h.Chain, NoChain}, {NoChain, h.Chain}}
}
