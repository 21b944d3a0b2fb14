package api

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// HeadsUpdate is what the subscription "heads" pushes. Each is whole, and replaces the one before.
// Its fields mean what they do in a [Status].
type HeadsUpdate struct {
	Chains []ChainHeads `json:"chains"`
	Halts  []Halt       `json:"halts"`
	// Notice is the latest notice. If a head has fallen, that notice or an earlier one says why.
	Notice hexutil.Uint64 `json:"notice"`
	// Stale is set if the validator cannot confirm its state with a quorum. Every head is then nil,
	// and the halts and the notice are the last that it knew.
	Stale bool `json:"stale,omitempty"`
}

// ChainHeads is one chain's part of a [HeadsUpdate].
type ChainHeads struct {
	ChainID message.ChainID `json:"chainID"`
	Heads   Heads           `json:"heads"`
}

// Head returns a chain's head at a level, or nil if the validator cannot vouch for it, or the update lacks the chain.
func (u HeadsUpdate) Head(chain message.ChainID, level Level) *Block {
	for _, c := range u.Chains {
		if c.ChainID == chain {
			return c.Heads.At(level)
		}
	}
	return nil
}

// AsStale returns what follows an update if nobody can vouch for any of it.
func (u HeadsUpdate) AsStale() HeadsUpdate {
	chains := make([]ChainHeads, len(u.Chains))
	for i := range chains {
		chains[i].ChainID = u.Chains[i].ChainID
	}
	return HeadsUpdate{Chains: chains, Halts: append([]Halt{}, u.Halts...), Notice: u.Notice, Stale: true}
}
