package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml/token"
)

// Bounds on a workload, far above what any machine carries.
const (
	maxNodesOfARole  = 10_000
	maxNodesOfAChain = 9
	maxOccurrences   = 100_000
)

// minBlockTime leaves a sequencer time to check a block's messages, and to ask before it seals.
const minBlockTime = 100 * time.Millisecond

// checker finds the first fault in a decoded workload.
type checker struct {
	w *Workload
	// lines and fields say where each field was written, and which field is at a position.
	lines  map[string]int
	fields map[token.Position]string
	err    *Error
}

func (c *checker) written(field string) bool {
	_, ok := c.lines[field]
	return ok
}

// require notes a fault unless ok. A field that was not written takes the line of its parent.
func (c *checker) require(ok bool, field, format string, args ...any) {
	if ok || c.err != nil {
		return
	}
	near := field
	for near != "" && !c.written(near) {
		near = near[:max(strings.LastIndexAny(near, ".["), 0)]
	}
	c.err = &Error{Line: c.lines[near], Field: field, Problem: fmt.Sprintf(format, args...)}
}

func within[T cmp.Ordered](c *checker, field string, v, least, most T) {
	c.require(v >= least && v <= most, field, "is %v, but must be from %v to %v", v, least, most)
}

func atLeast[T cmp.Ordered](c *checker, field string, v, least T) {
	c.require(v >= least, field, "is %v, but must be at least %v", v, least)
}

func (c *checker) wholeSeconds(field string, d time.Duration) {
	c.require(d >= time.Second && d%time.Second == 0, field, "is %v, but must be whole seconds, as timestamps are", d)
}

// blockTime allows a part of a second, and blocks then share timestamps.
func (c *checker) blockTime(field string, d time.Duration) {
	atLeast(c, field, d, minBlockTime)
	c.require(d < time.Second || d%time.Second == 0, field, "is %v, but must be under a second, or whole seconds", d)
}

func (c *checker) chain(field string, chain int) {
	c.require(chain >= 0 && chain < c.w.Network.Chains, field, "no chain %d: they are 0 to %d", chain, c.w.Network.Chains-1)
}

func (c *checker) shares(field string, shares ...float64) {
	sum := 0.0
	for _, share := range shares {
		within(c, field, share, 0, 1)
		sum += share
	}
	c.require(math.Abs(sum-1) < 1e-6, field, "the shares add up to %.6g, not 1", sum)
}

func (c *checker) fillShares() {
	plain := Default()
	if !c.written("traffic.message_age") {
		c.w.Traffic.MessageAge = plain.Traffic.MessageAge
	}
	if !c.written("checks.messages_per_check") {
		c.w.Checks.MessagesPerCheck = plain.Checks.MessagesPerCheck
	}
	if !c.written("checks.min_level") {
		c.w.Checks.MinLevel = plain.Checks.MinLevel
	}
	if !c.written("checks.mix") {
		c.w.Checks.Mix = plain.Checks.Mix
	}
}

func (c *checker) workload() {
	w := c.w
	atLeast(c, "duration", w.Duration, time.Second)
	c.network(w.Network)
	c.wholeSeconds("settlement.block_time", w.Settlement.BlockTime)
	atLeast(c, "settlement.batch_interval", w.Settlement.BatchInterval, time.Second)
	atLeast(c, "settlement.finality_delay", w.Settlement.FinalityDelay, 0)
	c.require(slices.Contains([]int{1, 3, 5}, w.Cluster.Voters), "cluster.voters", "is %d, but must be 1, 3 or 5", w.Cluster.Voters)
	within(c, "cluster.readers", w.Cluster.Readers, 0, maxNodesOfARole)
	within(c, "cluster.entry_points", w.Cluster.EntryPoints, 1, maxNodesOfARole)
	atLeast(c, "cluster.abandon_after", w.Cluster.AbandonAfter, 0)
	if archive := w.Cluster.Archive; archive != nil {
		atLeast(c, "cluster.archive.delay", archive.Delay, 0)
	}
	if w.Cluster.Limits != nil {
		c.limits(w.Cluster.Limits)
	}
	c.traffic(w.Traffic)
	c.checks(w.Checks)
	for i := 0; i < len(w.Events) && c.err == nil; i++ {
		path := fmt.Sprintf("events[%d]", i)
		c.event(path, &w.Events[i])
		c.timing(path, w.Events[i])
	}
}

func (c *checker) network(n Network) {
	within(c, "network.chains", n.Chains, 1, maxNodesOfARole)
	c.blockTime("network.block_time", n.BlockTime)
	for _, chain := range slices.Sorted(maps.Keys(n.BlockTimeOverrides)) {
		field := fmt.Sprint("network.block_time_overrides.", chain)
		c.chain(field, chain)
		c.blockTime(field, n.BlockTimeOverrides[chain])
	}
	for i, chain := range n.Derived {
		c.chain(fmt.Sprintf("network.derived[%d]", i), chain)
	}
	within(c, "network.users", n.Users, 1, math.MaxInt32)
	within(c, "network.micros_per_log", n.MicrosPerLog, 0, 1e6)
	c.wholeSeconds("network.expiry_window", n.ExpiryWindow)
	atLeast(c, "network.history.span", n.History.Span, 0)
	atLeast(c, "network.history.messages_per_second", n.History.MessagesPerSecond, 0)
	atLeast(c, "network.unposted", n.Unposted, 0)
	atLeast(c, "network.rebuild_delay", n.RebuildDelay, 0)
	c.require(n.RebuildSpeed > 1 || !c.written("network.rebuild_speed"), "network.rebuild_speed",
		"is %v, but must be over 1, or a chain would never catch up", n.RebuildSpeed)
	atLeast(c, "network.link_delay", n.LinkDelay, 0)
	atLeast(c, "network.region_delay", n.RegionDelay, 0)
	within(c, "network.nodes.per_chain", n.Nodes.PerChain, 1, maxNodesOfAChain)
	within(c, "network.nodes.settlement", n.Nodes.Settlement, 1, maxNodesOfAChain)
	atLeast(c, "network.nodes.lag", n.Nodes.Lag, 0)
}

func (c *checker) traffic(t Traffic) {
	atLeast(c, "traffic.messages_per_second", t.MessagesPerSecond, 0)
	atLeast(c, "traffic.chain_skew", t.ChainSkew, 0)
	atLeast(c, "traffic.user_skew", t.UserSkew, 0)
	for _, chain := range slices.Sorted(maps.Keys(t.Sources)) {
		for _, named := range append([]int{chain}, t.Sources[chain]...) {
			c.chain(fmt.Sprint("traffic.sources.", chain), named)
		}
	}
	atLeast(c, "traffic.sources_per_chain", t.SourcesPerChain, 0)
	atLeast(c, "traffic.logs_per_transaction", t.LogsPerTransaction, 0)
	atLeast(c, "traffic.other_logs_per_message", t.OtherLogsPerMessage, 0)
	c.shares("traffic.message_age", t.MessageAge.Shares()...)
	within(c, "traffic.same_timestamp_share", t.SameTimestampShare, 0, 1)
	for _, chain := range slices.Sorted(maps.Keys(t.AcceptAtOverrides)) {
		c.chain(fmt.Sprint("traffic.accept_at_overrides.", chain), chain)
	}
}

func (c *checker) checks(k Checks) {
	atLeast(c, "checks.per_second", k.PerSecond, 0)
	atLeast(c, "checks.entry_skew", k.EntrySkew, 0)
	atLeast(c, "checks.key_skew", k.KeySkew, 0)
	for _, size := range slices.Sorted(maps.Keys(k.MessagesPerCheck)) {
		atLeast(c, fmt.Sprint("checks.messages_per_check.", size), size, 1)
	}
	c.shares("checks.messages_per_check", slices.Collect(maps.Values(k.MessagesPerCheck))...)
	c.shares("checks.min_level", k.MinLevel.LocalUnsafe, k.MinLevel.CrossUnsafe, k.MinLevel.CrossSafe, k.MinLevel.Finalized)
	c.shares("checks.mix", k.Mix.Real, k.Mix.Forged, k.Mix.Future, k.Mix.RolledBack, k.Mix.Expired, k.Mix.Malformed)
}
