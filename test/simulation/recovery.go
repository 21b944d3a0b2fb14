package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// lack is how a validator has yet to agree with the truth.
type lack struct {
	rule, detail string
	// chain is the one whose status is wrong, if any. disputed has its blocks that the validator has yet to judge rightly.
	chain    *chain
	disputed []*block
}

// restsOn reports whether the lack is of a chain, or of blocks that draw on it by way of any that are not finalized.
func (l *lack) restsOn(c *chain) bool {
	seen := map[*block]bool{}
	var rests func(*block) bool
	rests = func(b *block) bool {
		if b.chain == c || b.parent == nil || b.level == api.Finalized || seen[b] {
			return b.chain == c
		}
		seen[b] = true
		return rests(b.parent) || slices.ContainsFunc(b.sources(), rests)
	}
	return l.chain == c || slices.ContainsFunc(l.disputed, rests)
}

// endStorm demands that each validator come to agree with the truth, once the last fault has ended.
func (w *world) endStorm() {
	w.storm.over, w.storm.endsAt = true, max(w.storm.endsAt, now())
	w.note("no more faults")
	w.setLastClocks()
	w.demandRecovery()
}

func (w *world) demandRecovery() {
	lacking := map[*machine][]*lack{}
	for _, m := range w.machines {
		if !m.retired {
			lacking[m] = []*lack{{rule: "a validator does not answer"}}
		}
	}
	var look func()
	look = func() {
		switch recovered := now() >= w.storm.endsAt+quietLasts && w.lookForRecovery(lacking); {
		case !recovered:
			sched.At(w.between(250*ms, 750*ms), look)
		case w.wantsRestore():
			w.restore()
			w.demandRecovery()
		case w.endsInTakeover():
			w.giveUp()
		default:
			w.end()
		}
	}
	look()
}

// lookForRecovery asks again each validator that lacked something, and reports whether none did.
func (w *world) lookForRecovery(lacking map[*machine][]*lack) (recovered bool) {
	recovered = len(w.judge.appeals) == 0
	for _, m := range w.machines {
		if lacking[m] == nil || m.retired {
			continue
		}
		recovered = false
		for _, l := range lacking[m] {
			m.judgeLack(l)
		}
		m.client(func(m *machine) {
			if found := m.compareWithTruth(); lacking[m] != nil {
				lacking[m] = found
			}
		})
	}
	return recovered
}

// judgeLack ends the run if a validator has had time to recover, unless a listed bug explains the delay.
func (m *machine) judgeLack(l *lack) {
	m.storm.endsAt = max(m.storm.endsAt, m.storm.clocksSetAt) // A restore may have set it back.
	takes := recoveryWithin + m.creditPutsOff(l)
	if now() <= m.storm.endsAt+takes {
		return
	}
	if bug := m.putsOffRecovery(l, takes); bug != "" {
		m.meet(bug, "recovery", "%s: %s %s", l.rule, m.name, l.detail)
	} else {
		m.violate("recovery", l.rule, "%s %s", m.name, l.detail)
	}
}

// compareWithTruth says how a validator's status differs from the truth, for each chain, as one's excuse is not another's.
func (m *machine) compareWithTruth() (lacks []*lack) {
	asked := now()
	status, err := m.readStatus()
	switch m.lastShown = m.holding(status, asked); {
	case err != nil:
		return []*lack{{rule: "a validator does not answer", detail: err.Error()}}
	case status.AwaitsConfirmation:
		return []*lack{{rule: "a restored cluster's chains cannot be confirmed"}}
	case len(status.Chains) < len(m.chains) || m.changing != nil:
		return []*lack{{rule: "a chain cannot be added, or the voters changed"}}
	}
	status.Halts = slices.DeleteFunc(slices.Clone(status.Halts), isLasting)
	for _, halt := range status.Halts {
		if halt.Reason != "a drill" && !strings.HasPrefix(halt.Reason, "restored") && !strings.HasPrefix(halt.Reason, "recovered") {
			m.violate("recovery", "Belay halts by itself", "%s", halt.Reason)
		}
		m.resume(uint64(halt.Number)) // Nobody learned its number, or its resume is under way.
	}
	if len(status.Halts) > 0 {
		return []*lack{{rule: "a halt stays"}}
	}
	m.followAdvice(status)
	var waits *lack
	var stalled []*chain
	for _, reported := range status.Chains {
		c := m.chainWith(reported.ChainID)
		switch found := m.compareChain(c, reported); {
		case found == nil:
		case !m.waitsForTheDead(c, reported):
			lacks = append(lacks, found)
		default:
			waits, stalled = cmp.Or(waits, found), append(stalled, c)
		}
	}
	switch {
	case lacks != nil:
		return lacks
	case waits == nil && m.lacksNotedDigest():
		return []*lack{{rule: "a digest of the archive that was noted stays lost"}}
	case waits == nil:
		return nil
	case now() > m.storm.endsAt+deadLogsWaitShows && asksForOperator(status):
		m.countStalls(stalled)
		sched.At(0, m.reviveTheDead)
	}
	return []*lack{waits}
}

func (w *world) compareChain(c *chain, reported api.ChainStatus) *lack {
	switch {
	case c.dead() && c.derived:
		return w.compareDeadDerived(c, reported)
	case c.dead() && !reported.Abandoned:
		return &lack{"a dead chain is not abandoned", c.name, c, nil}
	case c.dead() && reported.Retired:
		return w.compareHeads(c, c.lastReadable(), reported, api.CrossSafe)
	case c.dead():
		return w.compareHeads(c, c.settled, reported, api.CrossSafe)
	case c.stuck():
		return &lack{"the diagnosis does not lead past a posted block that no node serves", c.settled.String(), c, nil}
	case c.head.fallen() || reported.Rebuild != nil || reported.Abandoned:
		detail := fmt.Sprintf("%v owes %+v; abandoned: %t", c.head, reported.Rebuild, reported.Abandoned)
		return &lack{"a chain is doomed, owes a rebuild, or stays abandoned", detail, c, []*block{c.head}}
	}
	return w.compareHeads(c, c.head, reported, api.LocalUnsafe)
}

// lastReadable returns a dead chain's settled head, less the blocks that Belay knows only from their batches.
// An operator may retire the chain with those unread, and no node is left to serve them.
func (c *chain) lastReadable() *block {
	last := c.settled
	for b := c.settled; b.Number > 0; b = b.parent {
		if b.level == 0 {
			last = b.parent
		}
	}
	return last
}

// compareHeads holds a chain's heads, from a level up, against the branch that ends in top.
func (w *world) compareHeads(c *chain, top *block, reported api.ChainStatus, lowest api.Level) *lack {
	for level := lowest; level <= api.Finalized; level++ {
		want := top
		for want.Number > 0 && want.reached(level) == never {
			want = want.parent
		}
		got := reported.Heads.At(level)
		if got == nil {
			return &lack{"a validator cannot vouch for a head", fmt.Sprintf("%s's %v", c.name, level), c, []*block{top}}
		}
		if b := w.named(*got); b != want && (!want.holds(b) || want.at(b.Number+1).reached(level) < now()-freshWithin-w.creditTakes(level)) {
			disputed := []*block{b, want}
			if want.holds(b) {
				disputed = []*block{want.at(b.Number + 1)}
			}
			return &lack{fmt.Sprintf("a %v head is not the true one", level), fmt.Sprintf("has %v, and not %v", b, want), c, disputed}
		}
	}
	return nil
}

// reached returns since when a sound block has had a level, or never.
func (b *block) reached(level api.Level) time.Duration {
	return [...]time.Duration{api.LocalUnsafe: b.born, api.CrossUnsafe: b.born, api.CrossSafe: b.safeSince, api.Finalized: b.finalSince}[level]
}

// showStatuses ends the trace of a violation with what each validator has to say for itself.
func (w *world) showStatuses() {
	for _, m := range w.machines {
		m.client(func(m *machine) {
			status, err := m.validator.Status(context.Background())
			w.note("%s has settlement at %v; its error is %v", m.name, status.Settlement.Head, err)
			for _, c := range status.Chains {
				w.note("  %s: heads %v, posted %v, owes %v, waits for %+v, has the problems %v", w.chainWith(c.ChainID).name, c.Heads, c.Posted, c.Rebuild, c.WaitsFor, c.Problems)
			}
			for _, trouble := range status.Diagnosis {
				w.note("  %s %s", trouble.Text, trouble.Advice)
			}
		})
	}
	sched.At(100*ms, sched.Stop)
	sched.Run()
}
