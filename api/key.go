package api

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// KeyRequest is the parameter of admin_issueKey, and of admin_revokeKey, which needs only the name.
type KeyRequest struct {
	// Name says whose the key is. No two keys in force have the same.
	Name string `json:"name"`
	// ChainID is the chain whose sequencer gets the key. It is zero for an entry
	// point's key, which gives reserved capacity and nothing else.
	ChainID message.ChainID `json:"chainID,omitzero"`
	By      string          `json:"by,omitempty"`
	Reason  string          `json:"reason,omitempty"`
	// Hash, in a revocation, says which key of that name is meant, so that a late copy of the request cannot end the next one.
	Hash common.Hash `json:"hash,omitzero"`
}

// IssuedKey is the result of admin_issueKey.
type IssuedKey struct {
	Name    string          `json:"name"`
	ChainID message.ChainID `json:"chainID,omitzero"`
	// Key is the bearer token. Belay keeps only its hash, and cannot show it again.
	Key string `json:"key"`
}

// Key is what Belay knows of a key. admin_keys lists them.
type Key struct {
	Name    string          `json:"name"`
	ChainID message.ChainID `json:"chainID,omitzero"`
	// Hash is the SHA-256 of the secret. It tells the keys of one name apart.
	Hash    common.Hash `json:"hash"`
	Issued  Act         `json:"issued"`
	Revoked *Act        `json:"revoked,omitempty"`
}

// WrongKeyHeader is set in the reply to an HTTP call whose key is unknown or revoked. The call was served as the public's.
const WrongKeyHeader = "Belay-Wrong-Key"
