package config

import (
	"fmt"
	"slices"
)

// SafeURLs lists, once each, the nodes that say which of a chain's blocks are safe. Only a derived chain has any.
func (c Chain) SafeURLs() []string {
	switch {
	case !c.Derived:
		return nil
	case len(c.RollupNodes) > 0:
		return Chain{Nodes: c.RollupNodes}.URLs()
	}
	return c.URLs()
}

// MustAgreeOnSafe returns how many of [Chain.SafeURLs] must call a block safe.
func (c Chain) MustAgreeOnSafe() int { return max(c.MustAgree(), len(c.SafeURLs())/2+1) }

// NeedsInbox reports whether any chain posts its batches through the inbox.
func (n *Network) NeedsInbox() bool {
	return slices.ContainsFunc(n.Chains, func(c Chain) bool { return !c.Derived })
}

// Undated is the activation of a derived chain whose fork has no date yet. It is in the year 5138, and any time since
// 1973 is more, if it is given in milliseconds.
const Undated = 100_000_000_000

func (p *problems) activation(field string, time uint64) {
	p.require(time <= Undated, field, "%d is thousands of years away; give it in seconds", time)
}

func (p *problems) rollupNodes(field string, chain Chain) {
	if len(chain.RollupNodes) == 0 {
		return
	}
	for i, node := range chain.RollupNodes {
		p.nodeURL(fmt.Sprintf("%s[%d]", field, i), node)
	}
	p.require(chain.Derived, field, "only a derived chain has any; set derived: true")
	if count := len(chain.SafeURLs()); chain.Derived {
		p.require(count >= chain.MustAgree() && count <= maxNodes, field,
			"%d nodes must agree, so give %[1]d to %d, not %d", chain.MustAgree(), maxNodes, count)
	}
}
