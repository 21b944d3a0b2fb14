package main

import (
	"slices"
	"time"
)

// nodeTrouble says how far a chain's nodes can be trusted. They have one fault at a time, so fewer than agree ever lie.
type nodeTrouble struct {
	// lag is the most that a healthy one trails.
	lag time.Duration
	// faultyUntil is when the last fault ends. unreachableUntil is the same for one that leaves too few healthy.
	faultyUntil, unreachableUntil time.Duration
	// noRollbackUntil keeps the chain's own faults apart.
	noRollbackUntil time.Duration
}

// cooldown is how long after a node's fault a validator may still count what it showed.
const cooldown = 1500 * ms

// trail is how far an answer to a question of some time may trail the truth: by the lag of enough
// healthy nodes or, lacking those, of any that are heard.
func (c *chain) trail(asked time.Duration) time.Duration {
	switch {
	case c.unreachableUntil > 0 && asked < c.unreachableUntil+cooldown:
		return 4*c.blockTime + cooldown
	case c.faultyUntil > 0 && asked < c.faultyUntil+cooldown:
		return cooldown
	}
	return c.lag
}

// afflict gives some of a chain's nodes a fault, unless they have one. If it is a lie, it goes to a spare node only.
func (w *world) afflict(c *chain, count int, lie bool, what string, begin func(n *node, d time.Duration)) bool {
	agree := len(c.nodes)/2 + 1
	if now() < c.faultyUntil+cooldown || lie && count >= agree {
		return false
	}
	nodes := slices.Clone(c.nodes)
	w.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = nodes[:min(count, len(nodes))]
	d := w.lasting(pick(w, 4*time.Second, 20*time.Second), func() {
		for _, n := range nodes {
			n.down, n.falseReceipts, n.falseFinality, n.shows = false, false, false, nil
		}
	})
	if c.faultyUntil = now() + d; len(c.nodes)-len(nodes) < agree {
		c.unreachableUntil = c.faultyUntil
	}
	for _, n := range nodes {
		w.note("%s %s for %v", n.name, what, d)
		begin(n, d)
	}
	return true
}

func (w *world) anySource() *chain { return pick(w, w.all()...) }

func (w *world) nodeDies() bool {
	return w.afflict(w.anySource(), pick(w, 1, 1, 2), false, "is down", func(n *node, _ time.Duration) { n.down = true })
}

func (w *world) nodesFreeze() bool {
	return w.afflict(w.anySource(), pick(w, 1, 2, 3), false, "is frozen", func(n *node, _ time.Duration) {
		head := n.head
		n.shows = func() *block { return head }
	})
}

// nodeRestartsBehind has a node come back on an older head, and rise through the same blocks. A sequencer makes none meanwhile.
func (w *world) nodeRestartsBehind() bool {
	const longestCatchUp = 4 * time.Second
	c := w.anySource()
	return now() >= c.noRollbackUntil && w.afflict(c, 1, false, "restarts behind", func(n *node, d time.Duration) {
		began, behind, d := now(), pick(w, 1, 3, 40), min(d, longestCatchUp)
		if n == c.nodes[0] {
			c.pausedUntil, c.unreachableUntil = max(c.pausedUntil, now()+d), c.faultyUntil
		}
		n.shows = func() *block { return n.head.below(max(0, behind-int(time.Duration(behind)*(now()-began)/d))) }
	})
}

func (w *world) nodeLags() bool {
	c := w.anySource()
	// A sequencer's node that stays below its own head means a rollback, whatever the truth.
	return w.afflict(c, 1, true, "lags", func(n *node, _ time.Duration) {
		behind := pick(w, 1, 3)
		n.shows = func() *block { return n.head.below(behind) }
	})
}

// nodeForks has a node serve a branch of its own, which keeps pace with the real one or outruns it.
func (w *world) nodeForks() bool {
	c := w.anySource()
	return w.afflict(c, 1, true, "serves a made-up branch", func(n *node, _ time.Duration) {
		fork, ahead := w.newBlock(c, n.head.below(pick(w, 0, 2))), uint64(w.random.IntN(3))
		fork.madeUp = true
		n.shows = func() *block {
			for fork.Number < n.head.Number+ahead {
				fork = w.newBlock(c, fork)
			}
			return fork
		}
	})
}

func (w *world) nodeFalsifiesReceipts() bool {
	return w.afflict(w.anySource(), 1, true, "serves false receipts", func(n *node, _ time.Duration) { n.falseReceipts = true })
}

func (w *world) nodeFalsifiesFinality() bool {
	return w.afflict(w.settlement, 1, true, "calls its newest block final", func(n *node, _ time.Duration) { n.falseFinality = true })
}

// cutFromChain cuts one validator, all but one, or all, off from a chain's nodes.
func (w *world) cutFromChain() bool {
	c, chosen, how := w.anySource(), w.anyMachine(), w.random.IntN(3)
	var cut []*machine
	for _, m := range w.machines {
		if []bool{m == chosen, m != chosen, true}[how] && !m.cutFrom[c.nodes[0]] {
			cut = append(cut, m)
		}
	}
	set := func(to bool) {
		for _, m := range cut {
			for _, n := range c.nodes {
				m.cutFrom[n] = to
			}
		}
	}
	set(true)
	d := w.lasting(pick(w, 4*time.Second, 30*time.Second), func() { set(false) })
	for _, m := range cut {
		w.note("%s cannot reach %s for %v", m.name, c.name, d)
	}
	return len(cut) > 0
}
