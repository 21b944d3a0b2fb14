// Package chainspec converts between a network as it is configured, and as the agreed log has it.
package chainspec

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

// NewNetwork returns the record that founds a configured network, with a new key.
func NewNetwork(configured config.Network) *safety.Network {
	network := &safety.Network{
		ExpiryWindowSeconds: uint64(configured.ExpiryWindow / time.Second),
		Settlement:          Of(configured.Settlement.Chain),
		Inbox:               configured.Settlement.Inbox,
	}
	for _, chain := range configured.Chains {
		network.Chains = append(network.Chains, Of(chain))
	}
	rand.Read(network.Key[:])
	return network
}

// Of describes a founding chain, whose nodes each validator takes from its own configuration.
func Of(chain config.Chain) safety.ChainSpec {
	anchor := api.Block{Number: chain.Anchor.Number, Hash: chain.Anchor.Hash}
	return safety.ChainSpec{
		ID: chain.ID, Anchor: anchor, AnchorTime: chain.Anchor.Timestamp, Voided: chain.Voided,
		Derived: chain.Derived, Activation: chain.Activation,
	}
}

// WithNodes reverses [Config].
func WithNodes(chain config.Chain) safety.ChainSpec {
	spec := Of(chain)
	spec.Endpoints, spec.Name, spec.Sequencer = chain.Nodes, chain.Name, chain.Sequencer
	spec.RollupNodes = chain.RollupNodes
	spec.Agree, spec.BlockTimeMS = uint64(chain.Agree), uint64(chain.BlockTime.Milliseconds())
	return spec
}

// Config returns the configuration that a chain was added with.
func Config(spec safety.ChainSpec) config.Chain {
	return config.Chain{
		ID: spec.ID, Name: spec.Name, Nodes: spec.Endpoints, Sequencer: spec.Sequencer,
		Derived: spec.Derived, RollupNodes: spec.RollupNodes, Activation: spec.Activation,
		Agree: int(spec.Agree), BlockTime: time.Duration(spec.BlockTimeMS) * time.Millisecond,
		Anchor: config.Anchor{Number: spec.Anchor.Number, Hash: spec.Anchor.Hash, Timestamp: spec.AnchorTime},
	}
}

// SameNetwork says how a configuration differs from what the cluster has agreed. It
// may lack a chain that was added later, whose endpoints the cluster then supplies.
func SameNetwork(configured config.Network, agreed *safety.Network) error {
	ours := NewNetwork(configured)
	undated := func(c safety.ChainSpec) bool { return c.AnchorTime == 0 && c.Anchor.Number > 0 } // An earlier version founded such clusters.
	same := func(a, b safety.ChainSpec) bool {
		return a.ID == b.ID && a.Anchor == b.Anchor && (a.AnchorTime == b.AnchorTime || undated(a) || undated(b))
	}
	var differences []error
	differ := func(format string, args ...any) { differences = append(differences, fmt.Errorf(format, args...)) }
	if ours.ExpiryWindowSeconds != agreed.ExpiryWindowSeconds {
		differ("expiry_window is %s here, and %s in the cluster", configured.ExpiryWindow, ExpiryWindow(agreed))
	}
	if !same(ours.Settlement, agreed.Settlement) || ours.Inbox != agreed.Inbox {
		differ("the cluster's settlement is chain %s, anchor %s, inbox %s", agreed.Settlement.ID, agreed.Settlement.Anchor, agreed.Inbox)
	}
	for _, spec := range ours.Chains {
		if !slices.ContainsFunc(agreed.Chains, func(a safety.ChainSpec) bool { return same(a, spec) }) {
			differ("the cluster does not follow chain %s from anchor %s (see belay chains add)", spec.ID, spec.Anchor)
		}
	}
	for _, spec := range agreed.Chains {
		if _, found := Endpoints(configured, spec); !found {
			differ("chain %s is missing here", spec.ID)
		}
		// A derived chain's activation is its rollup nodes' to say.
		c := configured.Find(spec.ID)
		if c != nil && (c.Derived != spec.Derived || (!c.Derived && c.Activation != spec.Activation)) {
			differ("in the cluster, chain %s has derived: %t and activation: %d", spec.ID, spec.Derived, spec.Activation)
		}
	}
	if len(differences) > 0 {
		return fmt.Errorf("this configuration's network differs from the cluster's:\n%w", errors.Join(differences...))
	}
	return nil
}

// Endpoints says where this validator reads an agreed chain.
func Endpoints(configured config.Network, spec safety.ChainSpec) (chain config.Chain, found bool) {
	if k := slices.IndexFunc(configured.Chains, func(c config.Chain) bool { return c.ID == spec.ID }); k >= 0 {
		return configured.Chains[k], true
	}
	return Config(spec), len(spec.Endpoints) > 0
}

// ExpiryWindow returns for how long a message can be consumed.
func ExpiryWindow(network *safety.Network) time.Duration {
	return time.Duration(network.ExpiryWindowSeconds) * time.Second
}
