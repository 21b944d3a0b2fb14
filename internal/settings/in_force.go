package settings

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/chainspec"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// InForce is what one validator goes by. It is never changed.
type InForce struct {
	// Network has settlement, and the cluster's chains in their order. Until the validator has caught up, it has the file's.
	Network config.Network
	// Credentials may open the admin listener. [Keeper.IsRevoked] has the last word on each.
	Credentials  []Credential
	AbandonAfter time.Duration

	file   File
	agreed safety.Settings
	keys   Keys
	// offer is worked out once, as every peer asks for it again and again.
	offer func() offer
}

// stage is how far a validator can rely on the agreed settings that it has.
type stage struct {
	// network is nil until it has caught up. It has only what it remembers until then.
	network *safety.Network
	// voter is not set until then either.
	voter bool
	// unconfirmed is set from a restore until its confirmation.
	unconfirmed bool
}

func resolve(file File, agreed safety.Settings, keys Keys, at stage) *InForce {
	f := &InForce{file: file, agreed: agreed, keys: keys, AbandonAfter: file.Config.AbandonAfter}
	if agreed.LimitsChosen {
		f.AbandonAfter = time.Duration(agreed.AbandonAfterMS) * time.Millisecond
	}
	f.Network = file.Config.Network
	f.Network.Settlement.Chain = f.chain(f.Network.Settlement.Chain, true)
	f.Network.Chains = nil
	if at.network == nil {
		for _, chain := range file.Config.Network.Chains {
			f.Network.Chains = append(f.Network.Chains, f.chain(chain, true))
		}
	} else {
		for _, spec := range at.network.Chains {
			chain, _ := chainspec.Endpoints(file.Config.Network, spec)
			f.Network.Chains = append(f.Network.Chains, f.chain(chain, f.inFile(spec.ID) != nil))
		}
	}
	f.Credentials = f.credentials(at)
	return f
}

func (f *InForce) inFile(id message.ChainID) *config.Chain {
	network := &f.file.Config.Network
	if id == network.Settlement.ID {
		return &network.Settlement.Chain
	}
	if k := slices.IndexFunc(network.Chains, func(c config.Chain) bool { return c.ID == id }); k >= 0 {
		return &network.Chains[k]
	}
	return nil
}

// chain returns how to read a chain, given the file's entry, or else what the chain was added with.
func (f *InForce) chain(own config.Chain, inFile bool) config.Chain {
	entry, agreed := f.agreed.NodesOf(own.ID)
	if !agreed || own.Override || (inFile && !entry.Chosen) {
		return own
	}
	nodes, ok := f.keys.decryptNodes(entry.Encrypted)
	if !ok { // Any other node may be one that an operator has removed, so the chain goes unheard.
		nodes = config.ChainNodes{ID: own.ID, Name: own.Name}
	}
	return own.With(nodes)
}

// agreedCredentials returns those whose secrets the validator can decrypt, or has in its file.
func (f *InForce) agreedCredentials() (all []Credential) {
	for _, admin := range f.agreed.Admins {
		own := slices.IndexFunc(f.file.credentials, func(c Credential) bool { return c.hash() == admin.Hash })
		if secret, ok := f.keys.admins.decrypt(admin.Encrypted); ok {
			all = append(all, Credential{admin.Name, admin.Role, [32]byte(secret)})
		} else if own >= 0 {
			all = append(all, Credential{admin.Name, admin.Role, f.file.credentials[own].Secret})
		}
	}
	return all
}

// unagreed returns the file's credentials that are neither agreed nor revoked.
func (f *InForce) unagreed() []Credential {
	return slices.DeleteFunc(slices.Clone(f.file.credentials), func(c Credential) bool {
		return hasSecret(f.agreed.Admins, c.hash()) || slices.Contains(f.agreed.Revoked, c.hash())
	})
}

func (f *InForce) credentials(at stage) []Credential {
	var all []Credential
	switch {
	case !f.agreed.AdminsChosen:
		all = slices.DeleteFunc(slices.Clone(f.file.credentials), func(c Credential) bool {
			return slices.Contains(f.agreed.Revoked, c.hash())
		})
	case at.voter:
		all = f.agreedCredentials()
	default: // A reader may have its own. So may a voter that has yet to find a quorum, so that an operator can mend that.
		all = append(f.agreedCredentials(), f.unagreed()...)
	}
	if at.unconfirmed { // The saved log may lack a revocation, and the revoked must not confirm themselves.
		all = slices.DeleteFunc(all, func(c Credential) bool { return c.Name != api.MainAdmin })
	}
	return all
}

// overrides lists the chains that the validator does not read as agreed.
func (f *InForce) overrides() (ids []message.ChainID) {
	for _, chain := range f.Network.All() {
		entry, agreed := f.agreed.NodesOf(chain.ID)
		nodes, ok := f.keys.decryptNodes(entry.Encrypted)
		if chain.Override || (agreed && ok && !sameNodes(nodes, chain.Changeable())) {
			ids = append(ids, chain.ID)
		}
	}
	return ids
}

// shared returns how the cluster reads a chain. That is how this validator does, unless it has an override.
func (f *InForce) shared(chain config.Chain) config.ChainNodes {
	entry, _ := f.agreed.NodesOf(chain.ID)
	if nodes, ok := f.keys.decryptNodes(entry.Encrypted); ok && chain.Override {
		return nodes
	}
	return chain.Changeable()
}
