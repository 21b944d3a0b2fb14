package main

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// clocks says, for each tick so far, what was surely so throughout it.
type clocks struct {
	// running: the cascade's clock ran for every chain. settlementReached: a validator with a quorum could reach settlement.
	running, settlementReached []bool
	// misledUntil is when a validator last may have been unable to read a block that contradicts its place in a batch.
	misledUntil time.Duration
}

// readClocks is called at each tick.
func (w *world) readClocks() {
	sched.At(tick, w.readClocks)
	for _, c := range w.all() {
		c.sampleNodes()
		for _, m := range w.machines {
			if !m.surelyReaches(c) {
				m.unreachedUntil[c] = now() + tick
			}
		}
	}
	w.judge.running = append(w.judge.running, w.reachedSince(w.all()) < now())
	w.judge.settlementReached = append(w.judge.settlementReached, slices.ContainsFunc(w.machines, (*machine).surelyReachesSettlement))
	if slices.ContainsFunc(w.misplaced, w.mayBeUnreadable) {
		w.judge.misledUntil = now() + tick
	}
	w.noteReturns()
	w.countSilence()
	for _, c := range w.chains {
		w.judgeCascade(c)
	}
}

func (w *world) mayBeUnreadable(misplaced *block) bool {
	c := misplaced.chain
	return now() < max(c.unhealthyUntil, w.storm.validatorsTroubledUntil) || !w.byHash[misplaced.Hash].served() ||
		slices.ContainsFunc(w.machines, func(m *machine) bool { return m.cutFrom(c) })
}

// surelyReaches reports whether the validator has a quorum, and agree of a chain's nodes are healthy for it.
func (m *machine) surelyReaches(c *chain) bool {
	if now() < m.storm.clusterTroubledUntil || !m.sound() || !c.followed {
		return false
	}
	// A dip's 10 s run even if no other node is healthy, and an abandon goes on with none.
	dips := c.rewound && c.evident == c.head
	return c.surelyAbandoned || !m.cutFrom(c) && now() >= c.unhealthyUntil && (dips || now() >= c.stoppedUntil)
}

// surelyReachesSettlement is so even while records are held.
func (m *machine) surelyReachesSettlement() bool {
	s := m.settlement
	return m.sound() && !m.cutFrom(s) && now() >= max(m.storm.validatorsTroubledUntil, s.unhealthyUntil, s.stoppedUntil)
}

func (m *machine) sound() bool { return m.rejoined && m.divergedAt == 0 && m.changing == nil }

// reachedSince returns since when some validator has surely reached all of some chains.
func (w *world) reachedSince(chains []*chain) time.Duration {
	since := never
	for _, m := range w.machines {
		var latest time.Duration
		for _, c := range chains {
			latest = max(latest, m.unreachedUntil[c])
		}
		since = min(since, latest)
	}
	return since
}

// earliestMoment returns the time since which the cascade's clock has surely run for as long as a notice may be old.
func (w *world) earliestMoment() time.Duration {
	k := len(w.judge.running)
	for left := noticeWithin + tick; k > 0 && left > 0; {
		if k--; w.judge.running[k] {
			left -= tick
		}
	}
	return time.Duration(k) * tick
}

// settlementSeenUpTo returns a time such that Belay, at another, could see all that settlement then had.
func (w *world) settlementSeenUpTo(at time.Duration) time.Duration {
	k := min(int(at/tick), len(w.judge.settlementReached)-1)
	for ; k > 0 && !w.judge.settlementReached[k]; k-- {
		at = time.Duration(k-1) * tick
	}
	return at - w.settlement.lag
}

// judgeCascade holds that a chain is told of its doomed blocks in time. It counts only an unbroken stretch in which the clock surely runs.
func (w *world) judgeCascade(c *chain) {
	var doomed *block
	for b := c.head; b.fallen(); b = b.parent {
		if doomed = b; b.told || b.backdated {
			return
		}
	}
	if doomed == nil || c.abandonedUntil == never || now() < doomed.fallenSince+cascadeWithin {
		return
	}
	for b := doomed.parent; b.Number > c.settled.Number; b = b.parent {
		if b.undone() || b.announcedUntil == never {
			c.returnedAt = now() // The branch has yet to return.
			return
		}
	}
	concern := w.concernedIn(doomed)
	began := max(concern.caused, concern.from, w.reachedSince(concern.chains), c.abandonedUntil)
	if now() > began+cascadeWithin+concern.longer {
		w.violate("cascade", "a chain is not told of a doomed block", "%v, doomed since %.4f by %v, on a clock that has run since %.4f", doomed, doomed.fallenSince.Seconds(), concern.root, began.Seconds())
	}
}

// concern is what it takes to report that a block has fallen.
type concern struct {
	// chains must be reached.
	chains []*chain
	// hiders are those whose frozen nodes could hide the cause: settlement, and each chain that has left a block.
	hiders []*chain
	// caused is when the oldest cause came about for which it is fallen now.
	caused time.Duration
	// root is the block of that cause.
	root *block
	// from is when the clock starts at the earliest, and longer is by how much it is longer.
	from, longer time.Duration
}

func (w *world) concernedIn(doomed *block) concern {
	k := concern{hiders: []*chain{w.settlement}, caused: never, from: doomed.chain.returnedAt}
	var absent, sendBack time.Duration
	needs := func(c *chain) {
		if !slices.Contains(k.chains, c) {
			k.chains = append(k.chains, c)
		}
		if c.leftPostedUntil >= doomed.fallenSince {
			sendBack = w.waitToSendBack()
		}
	}
	seen := map[*block]bool{}
	for todo := []*block{doomed}; len(todo) > 0; todo = todo[1:] {
		b := todo[0]
		if k.from = max(k.from, b.returnedAt); seen[b] || !b.fallen() {
			continue
		}
		if since := b.offSince; since < k.caused {
			k.caused, k.root = since, b
		}
		if since := b.fallenSince; since < k.caused && (b.invalid || b.forged) {
			k.caused, k.root = since, b
		}
		seen[b], todo = true, append(todo, b.parent)
		if needs(b.chain); b.offSince != never {
			k.hiders = append(k.hiders, b.chain)
		}
		// Only a batch, a forgery, a late consumer or an abandon stops the clock while nobody hears settlement.
		if b.everPosted || b.offSince == never && !b.matched || !b.holds(b.chain.settled) || b.chain.abandonedUntil > 0 {
			k.chains = append(k.chains, w.settlement)
		}
		for _, u := range b.consumed {
			if c := u.source.chain; b.forged || u.source.fallen() {
				todo = append(todo, u.carriers()...)
				if needs(c); b.matched || c.surelyAbandoned {
					continue
				}
				// "A message that names a posted block starts its clock once that block can be read."
				k.from = max(k.from, c.unreadableUntil, u.unjudgedUntil())
				// A log that a notice has undone is remembered, "even if the source never rebuilds". Any other must be called absent.
				if b.forged || !u.source.undone() || u.source.level < api.CrossUnsafe {
					absent, k.from = max(absent, c.waitToCallAbsent()), max(k.from, c.lateUntil)
				}
			}
		}
		if b.everPosted && !b.matched {
			k.from = max(k.from, b.chain.unreadableUntil)
		}
	}
	if k.longer = absent + sendBack; k.caused == never || k.caused < doomed.fallenSince {
		k.caused = doomed.fallenSince
	}
	return k
}

// unjudgedUntil returns the time until which a source's nodes could prove nothing against a message that is yet to be matched.
func (u *consumption) unjudgedUntil() (until time.Duration) {
	c := u.source.chain
	// Frozen nodes are not reached. A dip's "10 s run even if no other node is healthy", but only for the blocks that it drops.
	if c.head.holds(u.source) {
		until = c.stoppedUntil
	}
	// "A message that names no existing block is wrong once the source's confirmed head has passed the message's timestamp."
	// A chain that is off its settled branch has no head above that.
	if u.forged && c.astrayAbove != nil && u.source.Number > c.astrayAbove.Number && u.source.Time >= c.astrayAbove.Time {
		until = max(until, c.astrayAboveUntil)
	}
	return until
}

// silence is what the judge knows of a chain that may be abandoned.
type silence struct {
	// dark: all of its nodes are down. forced: an operator wants it abandoned by force.
	dark, forced bool
	darkSince    time.Duration
	// unheardAt is the last time at which no voter may have heard it, though settlement was heard.
	unheardAt time.Duration
	// silentFor is for how long that has been so, and longestSilence the most since the last abandon.
	silentFor, longestSilence time.Duration
	// askedToAbandon and askedToForce are set once an operator has.
	askedToAbandon, askedToForce bool
	// abandonedUntil is never from the notice until it is said to have returned. surelyAbandoned: it cannot have.
	abandonedUntil  time.Duration
	surelyAbandoned bool
}

// hears reports whether a running validator could hear a source.
func (m *machine) hears(c *chain) bool {
	return !m.cutFrom(c) && c.agreeAre(func(n *node) bool { return !n.down && (c.unsteady || now() < n.movedAt+c.frozenAfter()) })
}

// mayNotHearYet is so after a start, until the chain's next block shows that it is not frozen, and while a lost request has yet to stall.
func (m *machine) mayNotHearYet(c *chain) bool {
	lostAt := max(m.cutUntil[c], m.lostAt)
	return now() < m.startedAt+c.blockTime || lostAt > 0 && now() < lostAt+stallTimeout && !m.hasHeard(c, m.clock()-min(heardWithin, now()-lostAt))
}

// countSilence counts the time in which a voter was running and heard settlement, while none may have heard a chain.
func (w *world) countSilence() {
	running := slices.DeleteFunc(w.voters(), func(m *machine) bool { return m.process == nil || m.process.Paused() })
	for _, m := range running {
		if m.hears(w.settlement) {
			m.heardSettlementAt = now()
		}
	}
	for _, c := range w.chains {
		deaf := func(m *machine) bool { return !m.hears(c) || m.mayNotHearYet(c) }
		witness := func(m *machine) bool { return deaf(m) && now() <= m.heardSettlementAt+heardWithin }
		// A voter that the others cannot ask has no say.
		if now() >= w.storm.clusterTroubledUntil && slices.ContainsFunc(running, func(m *machine) bool { return !deaf(m) }) {
			c.silentFor = 0
		} else if slices.ContainsFunc(running, witness) {
			c.unheardAt, c.silentFor = now(), c.silentFor+tick
			c.longestSilence = max(c.longestSilence, c.silentFor)
		}
	}
}

// judgeAbandon holds that a chain is abandoned only if it was silent, or by force.
func (w *world) judgeAbandon(c *chain) {
	switch after := w.abandonAfter; {
	case c.askedToForce || c.abandonedUntil > w.earliestMoment():
	case c.unheardAt == 0 || c.unheardAt < w.earliestMoment():
		w.violate("nodes", "a chain is abandoned that was not silent", "%s", c.name)
	case !c.askedToAbandon && (after == 0 || c.longestSilence+heardWithin+tick < after):
		w.violate("nodes", "a chain is abandoned before abandon_after", "%s had been silent for %v of %v", c.name, c.longestSilence, after)
	}
	c.abandonedUntil, c.surelyAbandoned, c.longestSilence = never, c.dark && c.darkSince < c.unheardAt, c.silentFor
}

// mayReturn ends the time in which a chain is surely abandoned. Those of its blocks that stay off its branch are so for another reason, from now on.
func (w *world) mayReturn(c *chain) {
	for _, b := range w.blocks {
		if c.surelyAbandoned && b.chain == c {
			b.offSince = never
		}
	}
	c.surelyAbandoned = false
	w.reconsider()
}

// noteAbandoned takes a validator's word that a chain is abandoned by force, or has returned.
func (w *world) noteAbandoned(c *chain, reported api.ChainStatus, known knowledge) {
	if c.forced && reported.Forced && !c.surelyAbandoned {
		c.surelyAbandoned = true
		w.reconsider()
	}
	if c.abandonedUntil == never && !reported.Abandoned && known.notices == w.judge.latest() {
		w.note("%s is no longer abandoned", c.name)
		w.count("path: an abandoned chain returns")
		c.abandonedUntil, c.surelyAbandoned = now(), false
		w.reconsider()
	}
}

// judgeVoid holds that a block is voided only if an operator asked for that.
func (w *world) judgeVoid(b *block) {
	if !slices.Contains(w.voided, b.Hash) || b.level == api.Finalized {
		w.violate("containment", "a block is voided that no operator named, or that is finalized", "%v", b)
	}
	b.invalidate()
	w.byHash[b.Hash].invalidate()
}
