package api

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// SeatRequest is the parameter of admin_addVoter, which gives a running reader a seat.
type SeatRequest struct {
	Name string `json:"name"`
	// Raft and Etcd are where it is to listen, as host:port. They default to the two ports after its peer port.
	Raft string `json:"raft,omitempty"`
	Etcd string `json:"etcd,omitempty"`
	// Replaces names a voter to remove first.
	Replaces string `json:"replaces,omitempty"`
}

// ChainRequest is the parameter of admin_addChain. It is safe to repeat.
type ChainRequest struct {
	ChainID message.ChainID `json:"chainID"`
	// Endpoints has the head endpoint, and then any spares. A validator's own configuration overrides them.
	Endpoints []string `json:"endpoints"`
	// Anchor is the chain's last block posted up to settlement block SettledBy, which is final.
	Anchor          Block          `json:"anchor"`
	AnchorTimestamp hexutil.Uint64 `json:"anchorTimestamp"`
	SettledBy       hexutil.Uint64 `json:"settledBy"`
}
