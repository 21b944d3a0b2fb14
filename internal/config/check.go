package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// maxVoters allows for a sixth voter while one of five is being replaced.
const maxVoters = 6

// maxNodes bounds the nodes of one chain. Every validator polls each of them.
const maxNodes = 9

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// problems gathers all that is wrong, so that one attempt shows it all.
type problems []error

func (p *problems) require(holds bool, field, format string, args ...any) {
	if !holds {
		*p = append(*p, fmt.Errorf("%s: %s", field, HideURLs(fmt.Sprintf(format, args...))))
	}
}

func (c *Config) check() error {
	var p problems
	p.name("cluster", c.Cluster)
	p.name("name", c.Name)
	p.address("listen.rpc", c.Listen.RPC)
	p.address("listen.admin", c.Listen.Admin)
	p.advertised(c)
	p.admins(c)
	p.door(c)
	p.voters(c)
	p.distinct(c)
	p.security(c)
	p.network(c.Network)
	p.tuning(c.Tuning)
	p.archive(c.Archive)
	p.limits(c.AutoHalt, c.AbandonAfter)
	return errors.Join(p...)
}

func (p *problems) limits(halt AutoHalt, abandonAfter time.Duration) {
	p.require(abandonAfter == 0 || abandonAfter >= time.Second, "abandon_after", "give 1s or more, or leave it out")
	p.require(halt.Rollbacks == 0 && halt.Within == 0 || halt.Rollbacks > 0 && halt.Within >= time.Second,
		"auto_halt", "give rollbacks and within together, the latter 1s or more")
}

func (p *problems) name(field, name string) {
	p.require(plainName.MatchString(name), field, "want up to 63 letters, digits, dots, dashes or underscores, not %q", name)
}

func (p *problems) address(field, address string) (ok bool) {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	p.require(err == nil, field, "want host:port, not %q", address)
	return err == nil
}

// reachable checks an address that others must dial.
func (p *problems) reachable(field, address string) {
	if p.address(field, address) {
		p.require(!isWildcard(address), field, "other validators dial %q, so it must name a real host", address)
	}
}

func (p *problems) url(field, text string, schemes ...string) {
	u, err := url.Parse(text)
	p.require(err == nil && slices.Contains(schemes, u.Scheme) && u.Hostname() != "", field, "want a URL whose scheme is one of %v", schemes)
}

func (p *problems) voters(c *Config) {
	p.require(len(c.Voters) <= maxVoters, "voters", "%d is too many: run 1, 3 or 5, and the rest as readers", len(c.Voters))
	names := map[string]bool{}
	for i, voter := range c.Voters {
		field := fmt.Sprintf("voters[%d]", i)
		p.name(field+".name", voter.Name)
		p.require(!names[voter.Name], field+".name", "%q is given twice", voter.Name)
		names[voter.Name] = true
		p.reachable(field+".peer", voter.Peer)
	}
}

// peerAddresses lists where the cluster's own traffic goes.
func (c *Config) peerAddresses() (addresses []string) {
	if _, votes := c.OwnVoter(); !votes {
		addresses = append(addresses, c.PeerAddress())
	}
	for _, voter := range c.Voters {
		addresses = append(addresses, voter.Peer)
	}
	if c.Listen.Peer != c.PeerAddress() {
		addresses = append(addresses, c.Listen.Peer)
	}
	return addresses
}

func (p *problems) distinct(c *Config) {
	used := map[string]bool{}
	for _, address := range append(c.peerAddresses(), c.Listen.RPC, c.Listen.Admin, c.Listen.Agents) {
		if _, port, err := net.SplitHostPort(address); err == nil && port != "0" {
			p.require(!used[address], "listen and voters", "%s is used twice", address)
			used[address] = true
		}
	}
}

func (p *problems) security(c *Config) {
	if c.TLS != nil {
		p.require(c.TLS.CAFile != "" && c.TLS.CertFile != "" && c.TLS.KeyFile != "", "tls", "give ca_file, cert_file and key_file")
		p.require(!c.InsecurePeers, "insecure_peers", "it contradicts tls")
	}
	if c.InsecurePeers {
		return
	}
	const advice = "is not on loopback, so it needs mutual TLS: `belay init` issues certificates, and insecure_peers: true goes without"
	for _, address := range c.peerAddresses() {
		if host, _, err := net.SplitHostPort(address); err == nil && c.TLS == nil && !IsLoopback(host) {
			p.require(false, "tls", "%s %s", address, advice)
			return
		}
	}
}

// IsLoopback reports whether a host's traffic stays on this machine.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func (p *problems) network(n Network) {
	p.require(n.ExpiryWindow > 0 && n.ExpiryWindow%time.Second == 0, "network.expiry_window", "want whole seconds above zero, not %v", n.ExpiryWindow)
	p.require(n.Settlement.Inbox != common.Address{} || !n.NeedsInbox(), "network.settlement.inbox",
		"give the address that emits BatchPosted, or mark every chain as derived")
	p.require(!n.Settlement.Derived && n.Settlement.Activation == 0, "network.settlement",
		"derived and activation are for the chains")
	p.require(len(n.Chains) > 0, "network.chains", "give at least one")
	ids := map[message.ChainID]bool{}
	p.chain("network.settlement", n.Settlement.Chain, ids)
	p.settlement("network.settlement", n.Settlement.Chain)
	for i, chain := range n.Chains {
		p.chain(fmt.Sprintf("network.chains[%d]", i), chain, ids)
	}
	for _, chain := range n.All() {
		p.chainName("network", chain.ID, chain.Name, ids)
	}
}

func (p *problems) settlement(field string, chain Chain) {
	p.require(chain.Sequencer == "", field+".sequencer", "settlement has no sequencer; list that URL under nodes")
	p.require(chain.Agent == nil, field+".agent", "settlement has no agent")
}

func (p *problems) chainName(field string, own message.ChainID, name string, ids map[message.ChainID]bool) {
	id, err := message.ParseChainID(name)
	p.require(err != nil || id == own || !ids[id], field,
		"chain %v is named %s, which is another chain's ID; give it another name", own, name)
}

func (p *problems) chain(field string, chain Chain, ids map[message.ChainID]bool) {
	p.require(chain.ID != message.ChainID{}, field+".id", "give the chain's ID")
	p.require(!ids[chain.ID], field+".id", "%v is given twice", chain.ID)
	ids[chain.ID] = chain.ID != message.ChainID{}
	if chain.Name != "" {
		p.name(field+".name", chain.Name)
	}
	for name, text := range map[string]string{".rpc": chain.RPC, ".sequencer": chain.Sequencer} {
		if text != "" {
			p.nodeURL(field+name, text)
		}
	}
	for i, node := range chain.Nodes {
		p.nodeURL(fmt.Sprintf("%s.nodes[%d]", field, i), node)
	}
	nodes := len(chain.URLs())
	p.require(nodes > 0 && nodes <= maxNodes, field+".nodes", "give the URLs of 1 to %d nodes", maxNodes)
	p.require(chain.Agree == 0 || chain.Agree >= chain.majority() && chain.Agree <= nodes, field+".agree",
		"with %d different nodes it must be %d to %d, not %d", nodes, chain.majority(), nodes, chain.Agree)
	p.rollupNodes(field+".rollup_nodes", chain)
	p.activation(field+".activation", chain.Activation)
	p.chainAgent(field+".agent", chain.Agent)
	p.require(chain.BlockTime >= 0, field+".block_time", "it cannot be negative")
	dated := chain.Anchor.Timestamp > 0 || chain.Anchor.Number == 0 // Every older log would seem to be later than the anchor, and so forged.
	p.require(chain.Anchor.Hash != common.Hash{} && dated, field+".anchor", "give a final block's number, hash and timestamp; `belay init` finds them")
}

func (p *problems) tuning(t Tuning) {
	const minElection, maxElection = 50 * time.Millisecond, 10 * time.Second
	p.require(t.ElectionTimeout == 0 || t.ElectionTimeout >= minElection && t.ElectionTimeout <= maxElection,
		"tuning.election_timeout", "want %v to %v, not %v", minElection, maxElection, t.ElectionTimeout)
	p.require(t.IndexBudgetMB > 0 && t.IndexBudgetMB < 1<<40, "tuning.index_budget_mb", "%d is out of range", t.IndexBudgetMB)
	p.require(t.TransfersBudgetMB >= 16 && t.TransfersBudgetMB < 1<<40,
		"tuning.transfers_budget_mb", "%d is out of range; the least is 16", t.TransfersBudgetMB)
	for field, limit := range map[string]int64{
		"max_block_logs":          t.MaxBlockLogs,
		"client_reads_per_second": t.ClientReadsPerSecond, "client_read_mb_per_second": t.ClientReadMBPerSecond,
	} {
		p.require(limit >= 0 && limit < 1<<31, "tuning."+field, "%d is out of range", limit)
	}
	p.require(t.HeadPollsPerSecond >= 10, "tuning.head_polls_per_second", "it must be at least 10")
}

// Warnings says what the configuration gives up, of what Belay otherwise promises.
func (c *Config) Warnings() (warnings []string) {
	warn := func(applies bool, format string, args ...any) {
		if applies {
			warnings = append(warnings, fmt.Sprintf(format, args...))
		}
	}
	admin, _, _ := net.SplitHostPort(c.Listen.Admin)
	public, _, _ := net.SplitHostPort(c.Listen.RPC)
	needsTLS := c.Listen.TLS == nil && (len(c.Listen.Proxies) == 0 || c.Listen.ProxyProtocol) && !c.InsecurePeers
	warn(needsTLS && !IsLoopback(admin),
		"listen.admin takes no token in the clear from another machine: set listen.tls, or name your TLS proxy in listen.proxies")
	warn(needsTLS && !IsLoopback(public) && c.Listen.Agents == "",
		"listen.rpc takes no key in the clear from another machine: set listen.agents or listen.tls, and give such clients https URLs")
	warn(c.InsecurePeers, "insecure_peers is set: whoever can reach the peer ports can rewrite the agreed log, and keys may travel in the clear")
	warn(len(c.Voters) > 0 && len(c.Voters)%2 == 0, "%d voters survive no more failures than %d", len(c.Voters), len(c.Voters)-1)
	for _, chain := range append(slices.Clip(c.Network.Chains), c.Network.Settlement.Chain) {
		warn(len(chain.Spares) > 0, "chain %v: spares are ignored. List under nodes those that may have a say in the chain's head", chain.ID)
	}
	return warnings
}
