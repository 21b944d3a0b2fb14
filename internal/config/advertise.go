package config

import (
	"cmp"
	"net"
)

// Advertise says where others reach this validator, if that is not where it listens, as behind NAT or in a container.
type Advertise struct {
	// Peer is the host:port that other validators dial. A voter that listens on 0.0.0.0 needs none, as its entry
	// among the voters says that.
	Peer string `yaml:"peer,omitempty"`
	// RPC is the host:port that the console and `belay members` give for this validator's clients.
	RPC string `yaml:"rpc,omitempty"`
}

// PeerAddress returns where other validators reach this one.
func (c *Config) PeerAddress() string {
	if own, votes := c.OwnVoter(); votes && isWildcard(c.Listen.Peer) {
		return cmp.Or(c.Advertise.Peer, own.Peer)
	}
	return cmp.Or(c.Advertise.Peer, c.Listen.Peer)
}

// PublicAddress returns where clients reach the RPC listener.
func (c *Config) PublicAddress() string {
	if c.Advertise.RPC != "" || !isWildcard(c.Listen.RPC) {
		return cmp.Or(c.Advertise.RPC, c.Listen.RPC)
	}
	host, _, _ := net.SplitHostPort(c.PeerAddress())
	_, port, _ := net.SplitHostPort(c.Listen.RPC)
	return net.JoinHostPort(host, port)
}

// isWildcard reports whether an address stands for all of a machine's.
func isWildcard(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}

func (p *problems) advertised(c *Config) {
	wellFormed := p.address("listen.peer", c.Listen.Peer)
	field, advice := "listen.peer", "; if others do reach it there, say so in advertise.peer"
	if c.Advertise.Peer != "" {
		field, advice = "advertise.peer", ""
		p.reachable(field, c.Advertise.Peer)
	} else if wellFormed {
		p.require(!isWildcard(c.PeerAddress()), field,
			"other validators dial %q, so it must name a real host, or advertise.peer must", c.Listen.Peer)
	}
	if own, votes := c.OwnVoter(); votes {
		p.require(own.Peer == c.PeerAddress(), field,
			"it is %s, but the voter %s has %s%s", c.PeerAddress(), c.Name, own.Peer, advice)
	}
	if c.Advertise.RPC != "" {
		p.reachable("advertise.rpc", c.Advertise.RPC)
	}
}

// URL returns that of the public or the admin listener, given a host and port that reach it.
func (l Listen) URL(address string) string {
	if l.TLS != nil {
		return "https://" + address
	}
	return "http://" + address
}

// AgentsURL returns where a chain's agent is to call this validator. ownAuthority says that the cluster's vouches for it.
func (c *Config) AgentsURL() (url string, ownAuthority bool) {
	if c.Listen.Agents == "" {
		return c.Listen.URL(c.PublicAddress()), false
	}
	host, _, _ := net.SplitHostPort(c.PeerAddress()) // The certificate names that host.
	_, port, _ := net.SplitHostPort(c.Listen.Agents)
	return "https://" + net.JoinHostPort(host, port), true
}
