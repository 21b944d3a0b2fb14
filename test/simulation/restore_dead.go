package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// abandonActsWithin is long enough for an abandon to invalidate all that it will, even what waits for logs that cannot be had.
const abandonActsWithin = 8 * time.Second

// deadLogsWaitShows is how long a chain is given that may need a dead one's logs, before the operator steps in. It leaves time for one more look.
const deadLogsWaitShows = recoveryWithin - 2*time.Second

// backup is a saved log, and what it surely holds.
type backup struct {
	data []byte
	// of is the validator that gave it, and disk what that then had. answered is set if it had just given a status.
	of       *machine
	disk     disk
	answered bool
	// takenAt is when it was asked for. Just before, its validator had shown these finalized, cross-safe and cross-unsafe heads.
	takenAt              time.Duration
	final, safe, matched []*block
}

// holding says what a validator's log surely holds, by a status.
func (m *machine) holding(status api.Status, asked time.Duration) backup {
	return backup{
		of: m, answered: len(status.Chains) > 0, takenAt: asked,
		final: m.headsIn(status, api.Finalized), safe: m.headsIn(status, api.CrossSafe), matched: m.headsIn(status, api.CrossUnsafe),
	}
}

// headsIn returns the heads that a status gives at a level, or else the anchors.
func (w *world) headsIn(status api.Status, level api.Level) (heads []*block) {
	for k, c := range w.chains {
		if heads = append(heads, c.anchor); k < len(status.Chains) && status.Chains[k].Heads.At(level) != nil {
			heads[k] = w.named(*status.Chains[k].Heads.At(level))
		}
	}
	return heads
}

// kept reports whether a restored cluster need not read a block again.
func (w *world) kept(b *block) bool {
	k, i := w.restoration.from, b.chain.index
	return k.final[i].holds(b) || k.matched[i].holds(b) && b.finalSince <= w.restoration.began || k.safe[i].holds(b) && b.safeSince <= k.takenAt && !w.reorganizedSince(k.takenAt-cascadeWithin)
}

func (w *world) reorganizedSince(at time.Duration) bool {
	for i := len(w.moments) - 1; i > 0 && w.moments[i].at >= at; i-- {
		if !w.moments[i].settlement.holds(w.moments[i-1].settlement) {
			return true
		}
	}
	return false
}

// needingTheDead returns the chains that a restored cluster cannot show until a dead chain's nodes are back.
func (w *world) needingTheDead() []*chain {
	if w.restoration.count == 0 {
		return nil
	}
	return slices.Concat(w.stalledBy((*chain).dead, w.hasPostedRivals, w.kept), w.needingDeadDerived())
}

// needingLostLogs returns those that the promises let wait: "that block waits for an operator if nobody has its
// sources' logs". No simulated validator keeps a dead chain's through a restart.
func (w *world) needingLostLogs() []*chain {
	return w.stalledBy((*chain).dead, func(*chain) bool { return false }, w.kept)
}

// needingDeadDerived follows "a dead derived chain shows no heads, and its consumers wait", even those that were cross-safe.
func (w *world) needingDeadDerived() []*chain {
	dead := func(c *chain) bool { return c.dead() && c.derived }
	return w.stalledBy(dead, dead, func(b *block) bool { return w.restoration.from.final[b.chain.index].holds(b) })
}

// stalledBy returns the dead chains that stall anyway, and the chains with a block that was not kept, and needs a dead or stalled one.
func (w *world) stalledBy(dead, anyway func(*chain) bool, kept func(*block) bool) (stalled []*chain) {
	lost := func(source *block) bool { return dead(source.chain) || slices.Contains(stalled, source.chain) }
	needs := func(b *block) bool { return !kept(b) && (dead(b.chain) || slices.ContainsFunc(b.sources(), lost)) }
	for more := slices.ContainsFunc(w.chains, dead); more; {
		more = false
		for _, c := range w.chains {
			blocks := c.settled.above(c.anchor)
			if !c.dead() {
				blocks = append(blocks, c.head.above(c.anchor)...)
			}
			if !slices.Contains(stalled, c) && (slices.ContainsFunc(blocks, needs) || dead(c) && anyway(c)) {
				stalled, more = append(stalled, c), true
			}
		}
	}
	return stalled
}

// countStalls is called as the operator steps in. A run is not clean if a chain needed that for a listed bug.
func (w *world) countStalls(stalled []*chain) {
	for _, c := range stalled {
		switch {
		case slices.Contains(w.needingDeadDerived(), c):
			w.meet(bugDeadDerived, "recovery", "%s waits for a dead derived chain", c.name)
		case !slices.Contains(w.needingLostLogs(), c):
			w.meet(bugRestoredRivals, "recovery", "%s waits for a dead chain that has posted rivals", c.name)
		}
	}
}

// waitsForTheDead reports whether that explains why a chain has not recovered. A dead one must be abandoned even so, unless Belay cannot tell which of its batches count.
func (w *world) waitsForTheDead(c *chain, reported api.ChainStatus) bool {
	return slices.Contains(w.needingTheDead(), c) && (!c.dead() || c.derived || reported.Abandoned || w.hasPostedRivals(c))
}

// asksForOperator reports whether a restored cluster's diagnosis gives its operator something to do.
func asksForOperator(status api.Status) bool {
	return slices.ContainsFunc(status.Diagnosis, func(trouble api.Trouble) bool {
		return advised.MatchString(trouble.Advice) || strings.Contains(trouble.Advice, "see that its nodes are running")
	})
}

// reviveTheDead has the operator bring a dead chain's nodes back. That ends the fault, and all must then recover in time.
func (w *world) reviveTheDead() {
	for _, c := range w.chains {
		if !c.dead() {
			continue
		}
		w.note("an operator brings %s back", c.name)
		w.count("path: a restored cluster waits until a dead chain is brought back")
		for _, n := range c.nodes {
			n.affliction, n.faultyUntil = affliction{}, now()
		}
		c.dark, c.faultyUntil, c.unhealthyUntil, c.pausedUntil = false, now(), now(), now()
		w.storm.endsAt = max(w.storm.endsAt, now())
		w.mayReturn(c)
		w.build(c)
		w.fitHorizonToBacklog()
	}
}

// hasPostedRivals reports whether a chain has posted any block that is not settled. Only its nodes could show that such a one is misplaced.
func (w *world) hasPostedRivals(c *chain) bool {
	for _, s := range w.settlement.head.above(w.settlement.anchor) {
		if slices.ContainsFunc(slices.Concat(s.batches...), func(b *block) bool { return b.chain == c && !c.settled.holds(b) }) {
			return true
		}
	}
	return false
}

func (w *world) deadChains() (ids []message.ChainID) {
	for _, c := range w.chains {
		if c.dead() {
			ids = append(ids, c.id)
		}
	}
	return ids
}

// troubleCatchingUp follows the confirmation. The operator abandons each dead chain again, and another may be out of reach, or abandoned by force.
// A chain may roll back, so that the restored cluster has a cascade to report.
func (w *world) troubleCatchingUp() {
	for _, c := range w.chains {
		if c.dead() && !c.derived {
			w.count("path: a restored cluster has a dead chain")
			w.abandonAgain(c)
		}
	}
	if w.oneIn(2) {
		w.rollBackAfterRestore()
	}
	switch c := pick(w, w.chains...); {
	case c.dead():
	case w.oneIn(4) && !c.askedToForce:
		w.count("path: a chain is abandoned by force while a restored cluster catches up")
		d := w.between(time.Second, 8*time.Second)
		w.storm.endsAt = max(w.storm.endsAt, now()+d)
		w.forceAbandonFor(c, d)
	case w.oneIn(2) && now() >= c.faultyUntil+liesApart:
		w.count("path: a chain is out of reach while a restored cluster catches up")
		d := w.between(2*time.Second, 15*time.Second)
		w.afflictFor(d, c.nodes, "is down", goDown)
		c.dark, c.darkSince, w.storm.endsAt = true, now(), max(w.storm.endsAt, now()+d)
		w.restoration.unreadUntil = now() + d
		sched.At(d, func() { c.dark = false; w.mayReturn(c) })
		w.repeat(d, w.between(time.Second, 4*time.Second), func() { w.abandon(c) })
	}
}

func (w *world) rollBackAfterRestore() {
	d := w.between(0, 10*time.Second)
	w.storm.endsAt = max(w.storm.endsAt, now()+d)
	sched.At(d, func() {
		if pick(w, w.silentRollback, w.announcedRollback)() {
			w.count("path: a chain rolls back after a restore")
		}
	})
}

func (w *world) abandonAgain(c *chain) {
	w.storm.endsAt = max(w.storm.endsAt, now()+abandonActsWithin)
	w.insist(func(m *machine) error {
		status, err := m.readStatus()
		if err != nil || status.Chains[c.index].Abandoned {
			return err
		}
		c.askedToAbandon = true
		_, err = m.validator.Abandon(context.Background(), api.AbandonRequest{ChainID: c.id, Reason: "it is still dead"})
		return err
	}, func() { w.storm.endsAt = max(w.storm.endsAt, now()+abandonActsWithin) })
}

// chooseBetweenRivals has the operator ask a dead chain's people which of two posted blocks it left, and void that.
func (w *world) chooseBetweenRivals(trouble api.Trouble) {
	for word := range strings.FieldsSeq(strings.ReplaceAll(trouble.Text, ",", "")) {
		if b := w.byHash[common.HexToHash(word)]; trouble.Kind == api.TroubleRestored && common.IsHexHash(word) && b != nil && !b.chain.settled.holds(b) {
			w.takeAdvice("`belay void " + word)
			w.void(b)
		}
	}
}
