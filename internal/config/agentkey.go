package config

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
)

// ChainAgent says how to reach the chain's agent, if it has one. `belay init` writes it.
type ChainAgent struct {
	// Address is where the agent serves validators, as host:port.
	Address string `yaml:"address"`
	// PublicKey is the agent's. The validator believes nobody else at that address.
	PublicKey common.Hash `yaml:"public_key"`
	// Token is the secret that lets the validator in. It does not let anyone pose as the agent.
	Token Secret `yaml:"token"`
}

// AgentKey is an agent's one secret. It is no certificate of the cluster's, as a chain's operator must not be able to
// pose as a validator.
type AgentKey [32]byte

// Signer returns the key with which the agent proves who it is.
func (k AgentKey) Signer() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(k.derive("signer").Bytes())
}

// Token returns what the agent asks of validators.
func (k AgentKey) Token() common.Hash { return k.derive("token") }

// ChainAgent returns what validators need in order to use the agent at an address.
func (k AgentKey) ChainAgent(address string) *ChainAgent {
	public := common.Hash(k.Signer().Public().(ed25519.PublicKey))
	return &ChainAgent{Address: address, PublicKey: public, Token: Secret(k.Token().Hex())}
}

func (k AgentKey) derive(purpose string) common.Hash {
	return sha256.Sum256(append([]byte("belay agent "+purpose), k[:]...))
}

func (p *problems) chainAgent(field string, agent *ChainAgent) {
	if agent == nil {
		return
	}
	p.reachable(field+".address", agent.Address)
	hasKeys := agent.PublicKey != (common.Hash{}) && agent.Token.Bytes() != (common.Hash{})
	p.require(hasKeys, field, "give public_key and token, as `belay init agent` printed them")
}
