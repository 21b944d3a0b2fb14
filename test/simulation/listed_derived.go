package main

import (
	"time"

	"github.com/meridian-network/belay/api"
)

// maxWaitsInARow bounds the blocks of a slow chain for which a recovery may wait, or notices without end would pass for that.
const maxWaitsInARow = 4

// putsOffRecovery returns the listed bug for which a lack outlasts a recovery that may take so long, or none.
func (m *machine) putsOffRecovery(l *lack, takes time.Duration) listedBug {
	if l.chain == nil {
		return ""
	}
	// A reorganization ends for Belay only with settlement's next block.
	if turned := m.settlement.reorganizedAt; turned > 0 && now() <= m.settlementGrewAfter(turned)+takes {
		return bugOverdue
	}
	if m.soleVoterAwaitsSettlement() {
		return bugSoleVoter
	}
	for _, c := range m.chains {
		switch {
		case !c.derived || !l.restsOn(c):
		case now() <= c.awaitedUntil+takes:
			return c.awaited
		case m.awaitsNextBlock(c):
			return bugSlowDerived
		}
	}
	return ""
}

// soleVoterAwaitsSettlement reports whether settlement has yet to build since a sole voter's last judgment. The chains
// that it sent back have new blocks, and those refute nothing until settlement is read.
func (w *world) soleVoterAwaitsSettlement() bool {
	judged := w.judge.judgedAt
	inTime := now() <= w.storm.endsAt+maxWaitsInARow*w.settlement.blockTime+afterSign
	if len(w.voters()) > 1 || judged <= w.storm.endsAt || !inTime {
		return false
	}
	return now() <= lateness{world: w}.signOfLife(w.settlement, judged)+afterSign
}

// awaitsNextBlock reports whether a slow chain has yet to build since Belay's last judgment, which may have laid bare a
// block whose own judgment needs a sign of life.
func (w *world) awaitsNextBlock(c *chain) bool {
	judged := w.judge.judgedAt
	if c.blockTime <= quickBlockTime || judged <= w.storm.endsAt || now() > w.storm.endsAt+maxWaitsInARow*c.blockTime+afterSign {
		return false
	}
	return now() <= lateness{world: w}.signOfLife(c, judged)+afterSign
}

// noteDerivationAwaited follows a notice that waits until a derived chain's nodes have read a block of settlement, and
// so name the one after it.
// That wait begins again with a reorganization, or with a fault of the cluster.
func (w *world) noteDerivationAwaited(c *chain, problems []api.Problem) {
	for _, p := range problems {
		if !c.derived || p.Kind != api.ProblemAwaitsSettlement || p.Block == nil {
			continue
		}
		b, again := w.byName[*p.Block], max(w.settlement.reorganizedAt, w.storm.clusterTroubledUntil)
		until := func(began time.Duration) time.Duration {
			return min(now(), w.settlementGrewAfter(max(began, again))+w.borneOutWithin(c)+w.settlement.blockTime)
		}
		switch {
		case b == nil:
		case b.announcedAt > 0 && c.settled.holds(b):
			c.awaited, c.awaitedUntil = bugAnnouncedSafe, until(b.settledAt)
		case b.announcedAt > 0 || (b.rewoundAt > 0 && c.rewound):
			c.awaited, c.awaitedUntil = bugTrailingRollup, until(max(b.announcedAt, b.rewoundAt+dipLasts))
		}
	}
}

// awaitsDerivation covers a notice that concerns such a chain, whose new blocks Belay may not take meanwhile.
func (l lateness) awaitsDerivation() (bug listedBug) {
	for _, c := range l.chains {
		if bug == "" && l.concerns(c) {
			bug = l.begunAgain(c.awaited, c.awaitedUntil, cascadeWithin+l.longer)
		}
	}
	return bug
}

// awaitsSafeSource covers a wrong message that names a safe block, until just after that chain's next block. If the
// chain has yet to be seen to move, the block is first reported only then, and the wait begins again.
func (l lateness) awaitsSafeSource() listedBug {
	for _, b := range l.fallen {
		for _, u := range b.consumed {
			c, wrong := u.source.chain, u.forged || u.source.fallen()
			if !c.derived || !wrong || !b.needsRefuting() || !u.namesPosted(c.settled) {
				continue
			}
			sign, reported := l.signOfLife(c, l.began), c.settled.at(u.source.Number).reportedSince
			if reported >= sign {
				sign = l.signOfLife(c, sign)
			}
			if l.within(afterSign, sign) {
				l.judge.judgedAt = max(l.judge.judgedAt, reported)
				return bugSlowDerived
			}
		}
	}
	return ""
}
