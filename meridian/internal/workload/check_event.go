package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// event fills in an event's defaults and checks it, apart from when it happens.
func (c *checker) event(path string, e *Event) {
	spec, known := fields[e.Do]
	c.require(known, join(path, "do"), "is %q, but must be one of %s", e.Do, list(slices.Sorted(maps.Keys(fields))))
	for _, field := range spec.needs {
		c.require(c.written(join(path, field)), join(path, field), "%s needs this field", e.Do)
	}
	for _, rule := range c.eventRules(e) {
		field := join(path, rule.field)
		if e.has(rule.field) {
			rule.check(field)
		} else {
			c.require(!c.written(field), field, "%s takes no such field", e.Do)
		}
	}
}

type eventRule struct {
	field string
	check func(path string)
}

func (c *checker) eventRules(e *Event) []eventRule {
	return []eventRule{
		{"for", func(f string) { atLeast(c, f, e.For, time.Millisecond) }},
		{"chain", func(f string) {
			c.chain(f, e.Chain)
			c.require(e.Do != FalseWord || !c.w.IsDerived(e.Chain), f, "a derived chain's node does not leave its batches")
			c.require(!c.w.abandonsDerived(*e), f, "a derived chain cannot be abandoned: void its blocks")
		}},
		{"chains", func(f string) { c.ring(f, e.Chains) }},
		{"depth", func(f string) {
			if !c.written(f) {
				e.Depth = 1
			}
			atLeast(c, f, e.Depth, 1)
		}},
		{"reemit", func(f string) { within(c, f, e.Reemit, 0, 1) }},
		{"sent", func(string) {}},
		{"circular", func(string) {}},
		{"node", func(f string) {
			c.node(f, e.Node)
			c.require(!e.Distorts() || e.Node.ServesBlocks(), f, "%s needs a node of a chain or of settlement", e.Do)
			c.require(e.Do != Reset || c.w.Derives(e.Node), f, "reset needs a node of a derived chain")
			c.require((!e.HarmsMachine() && !e.Starves()) || e.Node.IsValidator(), f, "%s needs a validator", e.Do)
		}},
		{"behind", func(f string) {
			atLeast(c, f, e.Behind, 0)
			c.require(e.Behind == 0 || e.Node.ServesBlocks(), f, "only a node of a chain or of settlement can come back behind")
		}},
		{"catch_up", func(f string) {
			if e.Behind > 0 && !c.written(f) {
				e.CatchUp = time.Second
			}
			atLeast(c, f, e.CatchUp, 0)
			c.require(e.CatchUp == 0 || e.Behind > 0, f, "needs behind")
		}},
		{"how", func(f string) {
			oneOf(c, f, e.How, LieFork, LieLower, LieReceipts, LieFinality)
			hasFinality := e.Node.Primary() == SettlementNode || c.w.Derives(e.Node)
			c.require(e.How != LieFinality || hasFinality, f,
				"only a node of settlement, or of a derived chain, can lie about finality")
		}},
		{"with", func(f string) {
			oneOf(c, f, e.With, FloodChecks, FloodReads, FloodSubscriptions, FloodConnections, FloodJunk)
		}},
		{"per_second", func(f string) { within(c, f, e.PerSecond, 0.1, 1000) }},
		{"disk", func(f string) {
			e.Disk = cmp.Or(e.Disk, DiskKeep)
			oneOf(c, f, e.Disk, DiskKeep, DiskEmpty, DiskOld, DiskDamaged, DiskUnsynced)
			c.require(e.Disk == DiskKeep || e.Node.IsValidator(), f, "only a validator can lose its disk: the others' disks are the truth")
		}},
		{"sides", func(f string) { c.sides(f, e.Sides) }},
		{"one_way", func(f string) { c.require(!e.OneWay || len(e.Sides) == 2, f, "needs exactly two sides") }},
		{"delay", func(f string) { atLeast(c, f, e.Delay, time.Millisecond) }},
		{"by", func(f string) { atLeast(c, f, e.By.Abs(), LeastClockStep) }},
		{"share", func(f string) {
			within(c, f, e.Share, 0.001, 1)
			c.require(e.Do != SlowCPU || e.Share < 1, f, "would leave the node no CPU at all: use pause")
		}},
		{"mbit", func(f string) { c.mbit(f, e.Mbit) }},
		{"queue", func(f string) { c.queue(f, &e.Queue) }},
		{"cores", func(f string) { c.cores(f, e.Cores) }},
		{"factor", func(f string) { within(c, f, e.Factor, 1, 1000) }},
		{"of", func(f string) {
			e.Of = cmp.Or(e.Of, OfChecks)
			oneOf(c, f, e.Of, OfChecks, OfMessages)
		}},
		{"from", func(f string) { c.routeEnd(f, e.From) }},
		{"to", func(f string) { c.routeEnd(f, e.To) }},
		{"min_level", func(f string) {
			c.require(e.MinLevel != 0 || e.MinAge != nil, f, "set_route needs this field, or min_age")
		}},
		{"min_age", func(f string) {
			if e.MinAge != nil && *e.MinAge != 0 {
				c.wholeSeconds(f, *e.MinAge)
				c.require(*e.MinAge <= api.MaxAgeSeconds*time.Second, f, "an age may be a day at most")
			}
		}},
		{"via", func(f string) {
			if e.Via != "" {
				c.node(f, e.Via)
				c.require(e.Via.IsValidator(), f, "%s is not a validator", e.Via)
			}
		}},
	}
}

func (c *checker) routeEnd(field string, chain *int) {
	if chain != nil {
		c.chain(field, *chain)
	}
}

func oneOf[T comparable](c *checker, field string, v T, allowed ...T) {
	c.require(slices.Contains(allowed, v), field, "is %v, but must be one of %s", v, list(allowed))
}

// timing checks that every occurrence of an event starts within the run.
func (c *checker) timing(path string, e Event) {
	c.require(c.written(join(path, "at")), join(path, "at"), "every event needs this field")
	c.require(e.At >= 0 && e.At < c.w.Duration, join(path, "at"), "%v is outside the run of %v", e.At, c.w.Duration)
	atLeast(c, join(path, "every"), e.Every, 0)
	atLeast(c, join(path, "times"), e.Times, 0)
	c.require(e.Times <= 1 || e.Every > 0, join(path, "times"), "needs every")
	times := c.w.occurrences(e)
	c.require(times <= maxOccurrences, join(path, "every"), "repeats more than %d times", maxOccurrences)
	last := e.At + time.Duration(times-1)*e.Every
	c.require(last < c.w.Duration, join(path, "times"), "the last, at %v, is outside the run of %v", last, c.w.Duration)
}

func (c *checker) ring(field string, chains []int) {
	c.require(len(chains) >= 2, field, "a cycle needs at least two chains")
	for i, chain := range chains {
		c.chain(field, chain)
		c.require(!slices.Contains(chains[:i], chain), field, "names chain %d twice", chain)
	}
}

func (c *checker) node(field string, n Node) {
	exists := n == Leader || n == Follower && c.w.Cluster.Voters > 1 || slices.Contains(c.w.Nodes(), n) ||
		slices.Contains(RoleAgent.first(c.w.Network.Chains), n)
	c.require(exists, field, "this network has no node %q", n)
}

func (c *checker) sides(field string, sides [][]Node) {
	c.require(len(sides) >= 2, field, "a partition needs at least two sides")
	seen := map[Node]bool{}
	for i, side := range sides {
		field := fmt.Sprintf("%s[%d]", field, i)
		c.require(len(side) > 0, field, "is empty")
		for _, n := range side {
			if n != Others {
				c.node(field, n)
			}
			c.require(!seen[n], field, "names %s twice", n)
			seen[n] = true
		}
	}
}
