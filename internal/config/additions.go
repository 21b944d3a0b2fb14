package config

import (
	"errors"

	"github.com/meridian-network/belay/message"
)

// CheckChain holds a chain that is added while running to the rules for one in the file.
func (c *Config) CheckChain(chain Chain) error {
	var p problems
	p.chain("chain", chain, map[message.ChainID]bool{c.Network.Settlement.ID: true})
	return errors.Join(p...)
}
