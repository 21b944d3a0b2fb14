package main

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// ordinaryFaults are what real nodes and providers do every day. Each looks like a rollback, or hides a batch, and
// proves nothing.
var ordinaryFaults = []fault{
	{"settlement's provider refuses requests as too many", (*world).throttleSettlement},
	{"sequencer's node restarts slowly", (*world).restartSlowly},
	{"chain obeys by way of a sibling", (*world).obeyBySibling},
	{"chain rewinds by way of a sibling", (*world).rewindBySibling},
	{"load balancer turns to a dropped branch", (*world).turnToDropped},
	{"replicas trail a rebuild", (*world).trailRebuild},
}

func (w *world) drawOrdinaryFaults() {
	if mix := wanted(ordinaryFaults); len(mix) > 0 && (w.seed%3 == 1 || *only != "") {
		w.every(3*time.Second, func() { w.begin(pick(w, mix...)) })
	}
}

// throttleSettlement leaves too few of settlement's nodes serving. Meanwhile a chain drops blocks, whose batch may
// land.
func (w *world) throttleSettlement() bool {
	s := w.settlement
	nodes := w.someNodes(s, pick(w, len(s.nodes), len(s.nodes)-s.agree()+1))
	if len(nodes) == 0 {
		return false
	}
	w.afflictFor(w.duration(20*time.Second), nodes, "refuses requests as too many", throttle)
	return pick(w, w.rewindUnderBatch, w.rewindUnderBatch, w.silentRollback)()
}

func throttle(n *node, d time.Duration) { n.throttles, n.chain.throttledUntil = true, now()+d }

// restartSlowly has a sequencer's node die, and come back on an older head for a long time. Its chain may truly have
// lost those blocks.
func (w *world) restartSlowly() bool {
	c := w.steadyChain()
	if c == nil || len(w.someNodes(c, 1)) == 0 {
		return false
	}
	low, d := pick(w, c.head.above(c.settled)...).parent, w.duration(30*time.Second)
	w.afflictFor(d, c.nodes[:1], "restarts slowly", func(n *node, _ time.Duration) {
		n.down, n.shows = true, func() *block { return n.showBehind(low) }
		sched.At(min(d, w.between(breakLasts, 3*time.Second)), func() { n.down = false })
	})
	if w.oneIn(3) {
		w.rewind(c, low)
	}
	w.pauseChain(c, d)
	return true
}

// causeRebuild has a chain forge a message, and later obey its notice in some way.
func (w *world) causeRebuild(c *chain, obey func(replaced *block) bool) bool {
	c.obeysBy = obey
	return w.atNextBlock(c, func(b *block) { w.forge(b, w.sourceFor(b)) })
}

// obeyBySibling has a chain rewind by first making a sibling of its target the head. It may stay on that.
func (w *world) obeyBySibling() bool {
	c := pick(w, w.chains...)
	c.withholdsUntil = max(c.withholdsUntil, now()+w.duration(20*time.Second))
	return w.causeRebuild(c, func(replaced *block) bool { return w.leaveBySibling(replaced, replaced.undone()) })
}

// rewindBySibling has a chain do that of its own accord.
func (w *world) rewindBySibling() bool {
	c := w.steadyChain()
	if c == nil {
		return false
	}
	first := pick(w, c.head.above(c.settled)...)
	left := w.leaveBySibling(first, first.level > 0 && !first.doubted())
	if left {
		first.parent.leftUntold = !first.told
	}
	return left
}

// leaveBySibling takes a chain off a block by way of its parent's sibling. known says that Belay surely has the block.
func (w *world) leaveBySibling(first *block, known bool) bool {
	c, target := first.chain, first.parent
	if c.settled.holds(target) || target.backdated {
		return false
	}
	sibling := w.newBlock(c, target.parent)
	w.note("%s goes to %v, on its way to %v", c.name, sibling, target)
	w.count("path: a chain is on a sibling of its target")
	w.noteSidestep(target)
	if first.departures == 0 && known {
		target.merelyLeftFor = sibling
	}
	c.left, c.rewound = c.head, false
	w.publish(sibling)
	w.stayThenTurn(sibling, pick(w, target, target, sibling))
	return true
}

// turnToDropped has a chain roll back, and after the notice show the old branch again for a while.
func (w *world) turnToDropped() bool {
	return w.rollBack(func(_, last *block) {
		const looks = 8 * time.Second
		c, turned := last.chain, false
		c.withholdsUntil = max(c.withholdsUntil, now()+looks)
		w.repeat(looks, w.between(500*ms, 1500*ms), func() {
			head := c.head
			if !turned && !w.storm.over && last.undone() && !last.holds(head) && w.turnTo(last) {
				turned = true
				w.count("path: a chain shows a dropped branch, and builds nothing")
				w.stayThenTurn(last, head)
			}
		})
	})
}

// stayThenTurn keeps a chain on its head for a while. It then goes on from another.
func (w *world) stayThenTurn(head, next *block) {
	c, d := head.chain, w.duration(pick(w, 4*time.Second, 20*time.Second))
	sched.At(d, func() { _ = c.head == head && w.turnTo(next) })
	w.pauseChain(c, d)
}

// trailRebuild has a chain's replicas keep the old branch, though its sequencer obeys.
func (w *world) trailRebuild() bool {
	c := pick(w, w.chains...)
	return len(c.nodes) > 1 && w.causeRebuild(c, func(*block) bool {
		if len(w.someNodes(c, 1)) > 0 && w.afflict(c.nodes[1:], "keeps the old branch", keepHead) {
			w.count("path: replicas keep a branch that their sequencer was told to leave")
		}
		return false
	})
}
