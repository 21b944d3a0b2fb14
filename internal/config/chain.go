package config

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// Chain is a chain to follow, and the nodes through which to follow it. A running
// validator picks up changes to all but its ID, its anchor, Derived and Activation. Once an operator has set the
// chain's nodes with `belay nodes` or `belay config apply`, those changeable fields count only with Override.
type Chain struct {
	// ID is the chain's ID, as eth_chainId gives it.
	ID message.ChainID `yaml:"id"`
	// Name is what people call the chain. The commands and the console show it beside the ID.
	Name string `yaml:"name,omitempty"`
	// Nodes are the URLs of the chain's nodes, over http(s) or ws(s). Each must be one
	// node, not a load balancer. A URL that is given twice counts once.
	Nodes []string `yaml:"nodes,omitempty"`
	// Sequencer is the URL of the sequencer's own node. It is one more node, unless Nodes has it too.
	// Without it, a rewind that the chain does not announce gets no notice until the chain has built again.
	Sequencer string `yaml:"sequencer,omitempty"`
	// With a sequencer marked, a cascade's 10 s start when that one node shows a rewind, and its staying low for 8 s is
	// a rollback. None is marked by default, as only the operator knows which node it is. Mark it if Belay can reach
	// the sequencer's own node. See journal/nodes.md and docs/guarantees/promises.md.

	// Agree is how many nodes must show a block before Belay believes it. The default,
	// and the least, is a majority of the nodes.
	Agree int `yaml:"agree,omitempty"`
	// BlockTime is the chain's usual time between blocks. A node whose head stands still
	// for four of them, and at least 8 s, is frozen, and is not believed.
	// Nor is one whose newest timestamp is that old. With none, checks that rest on the chain's nodes get retry
	// once it has been idle for 8 s. For a chain that builds on demand, give a quarter of its longest pause.
	BlockTime time.Duration `yaml:"block_time,omitempty"`
	// A long one lets a frozen node keep a dropped log valid for as long, so it is never guessed. `belay init` measures
	// it. See journal/current-nodes.md.

	// Derived says that the chain emits no BatchPosted, as no stock rollup does. Its posted blocks are then those that
	// Agree of its rollup nodes show that they have derived.
	Derived bool `yaml:"derived,omitempty"`
	// RollupNodes are the URLs of a derived chain's op-nodes, at least Agree of them, which must serve
	// optimism_syncStatus, optimism_rollupConfig and superroot_atTimestamp. Without any, its Nodes must serve those.
	RollupNodes []string `yaml:"rollup_nodes,omitempty"`
	// Activation is a Unix time. The chain's messages begin after its first block at or after that time. A derived chain's
	// is only what its rollup nodes gave when it was added, or 100000000000 if they had none. The cluster follows theirs.
	Activation uint64 `yaml:"activation,omitempty"`

	Agent *ChainAgent `yaml:"agent,omitempty"`
	// Override makes this validator read the chain as this entry says, whatever is agreed. `belay status` lists it.
	Override bool `yaml:"override,omitempty"`
	// override gives a validator a nearer node, or a working one when the agreed ones are dead. It is off by default, as
	// `belay nodes` then changes every validator. See journal/agreed-settings.md.

	Anchor Anchor `yaml:"anchor"`
	// Voided lists blocks above the anchor that the chain had posted and left before Belay followed it. Their batches are
	// skipped. `belay init` finds them. It counts only when the cluster first takes on the chain: later, use `belay void`.
	Voided []common.Hash `yaml:"voided,omitempty"`

	// RPC is the older spelling of a list of Nodes with one entry. Loading a file moves it there.
	RPC string `yaml:"rpc,omitempty"`
	// Spares are from older files too, and are ignored: they never had a say in the head.
	Spares []string `yaml:"spares,omitempty"`
}

// URLs lists each of the chain's nodes once. The sequencer's comes first, if there is one.
func (c Chain) URLs() []string {
	var urls []string
	for _, u := range slices.Concat([]string{c.Sequencer, c.RPC}, c.Nodes) {
		if u != "" && !slices.ContainsFunc(urls, func(listed string) bool { return SameNode(listed, u) }) {
			urls = append(urls, u)
		}
	}
	return urls
}

// modernize moves what an older file gave as rpc to the list of nodes.
func (n *Network) modernize() {
	for _, c := range n.All() {
		if c.RPC != "" {
			c.Nodes, c.RPC = append([]string{c.RPC}, c.Nodes...), ""
		}
	}
}

// MustAgree returns Agree, or its default.
func (c Chain) MustAgree() int { return cmp.Or(c.Agree, c.majority()) }

func (c Chain) majority() int { return len(c.URLs())/2 + 1 }

// NodeSchemes are those that a node's URL may have.
var NodeSchemes = []string{"http", "https", "ws", "wss"}

// NodeName returns a node's host and port, for people to read. The rest of a URL often holds a secret.
func NodeName(text string) string {
	if u, err := url.Parse(text); err == nil && u.Host != "" {
		return u.Host
	}
	return cmp.Or(referencePattern.FindString(text), "an unparsable URL")
}

// SameNode reports whether two URLs plainly name one node. The scheme, the credentials
// and a final slash make no difference.
func SameNode(a, b string) bool { return nodeIdentity(a) == nodeIdentity(b) }

func nodeIdentity(text string) string {
	u, err := url.Parse(text)
	if err != nil {
		return text
	}
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "ws": "80", "https": "443", "wss": "443"}[u.Scheme])
	return strings.ToLower(u.Hostname()) + " " + port + " " + strings.TrimSuffix(u.Path, "/") + "?" + u.RawQuery
}
