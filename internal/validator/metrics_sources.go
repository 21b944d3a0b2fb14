package validator

import (
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

var (
	silentDesc    = desc("belay_chain_silent", "1 if this validator hears too few of a chain's nodes.", "chain")
	problemDesc   = desc("belay_chain_problem", "1 if something keeps this validator from following a chain.", "chain", "kind")
	overdueDesc   = desc("belay_chain_overdue", "1 if a chain's blocks are late to become cross-unsafe (stalled), to be posted, or for settlement to be finalized.", "chain", "kind")
	waitsDesc     = desc("belay_chain_waits", "1 for the chain in trouble that holds a chain back.", "chain", "waits_for")
	abandonedDesc = desc("belay_chain_abandoned", "1 from a chain's abandonment until it returns or is retired.", "chain")
	agreeDesc     = desc("belay_nodes_must_agree", "How many of a chain's nodes must agree.", "chain")
	nodeStateDesc = desc("belay_node_state", "1 for the state that a node is in, as this validator sees it.", "chain", "node", "state")
	nodeHeadDesc  = desc("belay_node_head", "Number of the last head that a node showed.", "chain", "node")
	nodeLagDesc   = desc("belay_node_lag_blocks", "How far a node is below its chain's agreed head.", "chain", "node")
)

func desc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, labels, nil)
}

// gauges takes the values of one scrape.
type gauges chan<- prometheus.Metric

func (g gauges) set(desc *prometheus.Desc, value uint64, labels ...string) {
	g <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
}

func (g gauges) flag(desc *prometheus.Desc, set bool, labels ...string) {
	g.set(desc, map[bool]uint64{true: 1}[set], labels...)
}

// network reports how well each chain is followed. A retired chain is left out, so that it raises no alert.
func (g gauges) network(status api.Status) {
	label := func(id message.ChainID) string { return chainLabel(status, id) }
	overdue := func(id message.ChainID, kinds ...api.TroubleKind) {
		for _, kind := range kinds {
			found := slices.ContainsFunc(status.Diagnosis, func(t api.Trouble) bool { return t.ChainID == id && t.Kind == kind })
			g.flag(overdueDesc, found, label(id), string(kind))
		}
	}
	g.source("settlement", status.Settlement.Source)
	overdue(status.Settlement.ChainID, api.TroubleNotFinalizing)
	for _, c := range status.Chains {
		if c.Retired {
			continue
		}
		g.source(label(c.ChainID), c.Source)
		overdue(c.ChainID, api.TroubleStalled, api.TroubleNotPosting)
		g.flag(abandonedDesc, c.Abandoned, label(c.ChainID))
		g.flag(owedDesc, c.Rebuild != nil, label(c.ChainID))
		if c.WaitsFor != nil {
			g.flag(waitsDesc, true, label(c.ChainID), label(c.WaitsFor.ChainID))
		}
	}
}

func (g gauges) source(chain string, source api.Source) {
	g.agent(chain, source.Agent)
	g.flag(silentDesc, source.Silent, chain)
	g.set(agreeDesc, uint64(source.Agree), chain)
	problems := map[api.ProblemKind]bool{}
	for _, kind := range api.ProblemKinds {
		problems[kind] = false
	}
	for _, problem := range source.Problems {
		problems[problem.Kind] = true
	}
	for kind, found := range problems {
		g.flag(problemDesc, found, chain, string(kind))
	}
	named := map[string]int{}
	for _, node := range source.Nodes {
		// Two nodes may share a host and port, and one series given twice would fail the whole scrape.
		if named[node.Name]++; named[node.Name] > 1 {
			node.Name = fmt.Sprint(node.Name, "#", named[node.Name])
		}
		for _, state := range api.NodeStates {
			g.flag(nodeStateDesc, node.State == state, chain, node.Name, string(state))
		}
		if node.Head != nil {
			g.set(nodeHeadDesc, node.Head.Number, chain, node.Name)
			g.set(nodeLagDesc, uint64(node.LagBlocks), chain, node.Name)
		}
	}
}
