package config

import (
	"errors"

	"github.com/meridian-network/belay/message"
)

// CheckSeat holds a voter that is added while running to the rules for one in the file.
func (c *Config) CheckSeat(seat Voter) error {
	with := Config{Name: seat.Name, Listen: Listen{Peer: seat.Peer}, Voters: []Voter{seat}, TLS: c.TLS, InsecurePeers: c.InsecurePeers}
	var p problems
	p.voters(&with)
	p.distinct(&with)
	p.security(&with)
	return errors.Join(p...)
}

// CheckChain does the same for a chain.
func (c *Config) CheckChain(chain Chain) error {
	var p problems
	p.chain("chain", chain, map[message.ChainID]bool{c.Network.Settlement.ID: true})
	return errors.Join(p...)
}
