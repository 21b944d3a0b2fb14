package config

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// CheckChain holds a chain that is added while running to the rules for one in the file.
func (c *Config) CheckChain(chain Chain) error {
	var p problems
	p.chain("chain", chain, map[message.ChainID]bool{c.Network.Settlement.ID: true})
	p.require(chain.Derived || c.Network.Settlement.Inbox != common.Address{}, "chain.derived",
		"the network has no inbox, so every chain must be derived")
	return errors.Join(p...)
}
