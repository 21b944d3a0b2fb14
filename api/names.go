package api

import "github.com/meridian-network/belay/message"

// ChainName says what a validator calls a chain. belay_chains lists them, with settlement first.
type ChainName struct {
	ChainID message.ChainID `json:"chainID"`
	Name    string          `json:"name,omitempty"`
}
