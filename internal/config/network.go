package config

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// All returns settlement, and then each chain.
func (n *Network) All() []*Chain {
	all := []*Chain{&n.Settlement.Chain}
	for i := range n.Chains {
		all = append(all, &n.Chains[i])
	}
	return all
}

// Find returns the chain with an ID, which may be settlement, or nil.
func (n *Network) Find(id message.ChainID) *Chain {
	for _, chain := range n.All() {
		if chain.ID == id {
			return chain
		}
	}
	return nil
}

// Names lists settlement, and then each chain.
func (n *Network) Names() (names []api.ChainName) {
	for _, chain := range n.All() {
		names = append(names, api.ChainName{ChainID: chain.ID, Name: chain.Name})
	}
	return names
}

// Entry returns the chain as an item of a file's network.chains.
func (c Chain) Entry() []byte { return mustEncode([]Chain{c}) }
