package config

import (
	"cmp"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
)

// ListenTLS names the PEM files with which the public and admin listeners serve HTTPS. They are read again when they change.
type ListenTLS struct {
	// CertFile and KeyFile hold the certificate, followed by any intermediates, and its private key.
	CertFile string `yaml:"cert_file"`
	KeyFile  string `yaml:"key_file"`
}

// ProxyNetworks returns those of the proxies that are well formed.
func (l Listen) ProxyNetworks() (networks []netip.Prefix) {
	for _, text := range l.Proxies {
		if address, err := netip.ParseAddr(text); err == nil {
			networks = append(networks, netip.PrefixFrom(address, address.BitLen()))
		} else if network, err := netip.ParsePrefix(text); err == nil {
			networks = append(networks, network)
		}
	}
	return networks
}

// Limits bounds what clients and chains' nodes can make a validator use. Zero means the default.
type Limits struct {
	// MemoryMB bounds all that is held for connections, requests, replies and nodes' answers. Nodes get
	// 40% of it, clients with keys 30%, and the public 30%. The default is 1280, or 24 for each chain if that is more, up to 4096.
	MemoryMB int64 `yaml:"memory_mb,omitempty"`
	// PublicCores is the CPU time of all the clients without keys. The default is half of the process's cores.
	PublicCores float64 `yaml:"public_cores,omitempty"`
}

// leastMemoryMB leaves one client room for the largest request of checks.
const leastMemoryMB = 256

// A network's sequencers and its waiting checks grow with its chains, so the default memory does.
const defaultMemoryMB, chainMemoryMB, mostDefaultMemoryMB = 1280, 24, 4096

// LimitsInForce returns the limits, with the default memory for the configured chains.
func (c *Config) LimitsInForce() Limits {
	limits, forChains := c.Limits, int64(len(c.Network.Chains))*chainMemoryMB
	limits.MemoryMB = cmp.Or(limits.MemoryMB, min(max(defaultMemoryMB, forChains), mostDefaultMemoryMB))
	return limits
}

// NodeBytes returns the memory for nodes' answers.
func (l Limits) NodeBytes() int64 { return cmp.Or(l.MemoryMB, defaultMemoryMB) << 20 * 2 / 5 }

// ClientBytes returns the memory for clients, with keys and without.
func (l Limits) ClientBytes() int64 { return l.NodeBytes() * 3 / 2 }

func (p *problems) door(c *Config) {
	limits := c.Limits
	p.require(limits.MemoryMB == 0 || limits.MemoryMB >= leastMemoryMB && limits.MemoryMB < 1<<30, "limits.memory_mb", "want %d or more, not %d", leastMemoryMB, limits.MemoryMB)
	p.require(limits.PublicCores == 0 || limits.PublicCores >= 0.001, "limits.public_cores", "want 0.001 or more, not %v", limits.PublicCores)
	p.require(c.Listen.TLS == nil || c.Listen.TLS.CertFile != "" && c.Listen.TLS.KeyFile != "", "listen.tls", "give cert_file and key_file")
	if c.Listen.Agents != "" {
		p.address("listen.agents", c.Listen.Agents)
		p.require(c.TLS != nil, "listen.agents", "give tls too, whose certificate it shows")
	}
	p.require(len(c.Listen.ProxyNetworks()) == len(c.Listen.Proxies), "listen.proxies", "want IP addresses, or networks such as 10.0.0.0/24, not %q", c.Listen.Proxies)
	p.require(!c.Listen.ProxyProtocol || len(c.Listen.Proxies) > 0, "listen.proxy_protocol", "give the proxies' addresses in listen.proxies")
	for _, host := range c.Listen.Hosts {
		p.require(host != "" && !strings.ContainsAny(host, ":/"), "listen.hosts", `want "*", or a name with no port, not %q`, host)
	}
	for _, origin := range c.Listen.Origins {
		u, err := url.Parse(origin)
		p.require(origin == "*" || err == nil && origin == u.Scheme+"://"+u.Host, "listen.origins", `want "*", or a site such as https://app.example, not %q`, origin)
	}
}

var credentials = regexp.MustCompile(`://\S*@`)

// HidePasswords takes the user and the password out of each URL in a text, even one that cannot be parsed.
func HidePasswords(text string) string { return credentials.ReplaceAllString(text, "://...@") }

var afterHost = regexp.MustCompile(`(://[^\s/?#"]*)[/?#][^\s"]*`)

// HideURLs also takes out what follows each host, where providers put an API key.
func HideURLs(text string) string { return afterHost.ReplaceAllString(HidePasswords(text), "$1/...") }
