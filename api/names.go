package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/message"
)

// ChainName says what a validator calls a chain. belay_chains lists them, with settlement first.
type ChainName struct {
	ChainID message.ChainID `json:"chainID"`
	Name    string          `json:"name,omitempty"`
}

// FindChain returns the chain that has a name, in any case, among those that belay_chains lists.
// The first of them is also called "settlement".
func FindChain(names []ChainName, name string) (message.ChainID, error) {
	var found []message.ChainID
	for i, chain := range names {
		if (name != "" && strings.EqualFold(chain.Name, name)) || (i == 0 && name == "settlement") {
			found = append(found, chain.ChainID)
		}
	}
	switch found = slices.Compact(found); len(found) {
	case 0:
		var labels []string
		for _, chain := range names {
			labels = append(labels, Label(chain.ChainID, chain.Name))
		}
		const unknown = "%.64q is not a chain ID, nor the name of any of %s"
		return message.ChainID{}, fmt.Errorf(unknown, name, strings.Join(labels, ", "))
	case 1:
		return found[0], nil
	}
	return message.ChainID{}, fmt.Errorf("the chains %v are all named %q; give an ID", found, name)
}
