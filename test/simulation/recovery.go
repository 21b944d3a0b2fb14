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
type lack struct{ rule, detail string }

// endStorm demands that each validator come to agree with the truth, once the last fault has ended.
func (w *world) endStorm() {
	w.storm.over, w.storm.endsAt = true, max(w.storm.endsAt, now())
	w.note("no more faults")
	w.demandRecovery()
}

func (w *world) demandRecovery() {
	lacking := map[*machine]*lack{}
	for _, m := range w.machines {
		if !m.retired {
			lacking[m] = &lack{"a validator does not answer", ""}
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
func (w *world) lookForRecovery(lacking map[*machine]*lack) (recovered bool) {
	recovered = len(w.judge.appeals) == 0
	for _, m := range w.machines {
		if lacking[m] == nil || m.retired {
			continue
		}
		recovered = false
		m.judgeLack(lacking[m])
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
	takes := recoveryWithin + m.creditPutsOff(l)
	if now() <= m.storm.endsAt+takes {
		return
	}
	if bug := cmp.Or(m.putsOffRecovery(takes), m.awaitsSettlementsPace()); bug != "" {
		m.meet(bug, "recovery", "%s: %s %s", l.rule, m.name, l.detail)
	} else {
		m.violate("recovery", l.rule, "%s %s", m.name, l.detail)
	}
}

// compareWithTruth says how a validator's status differs from the truth, if it does.
func (m *machine) compareWithTruth() *lack {
	asked := now()
	status, err := m.readStatus()
	switch m.lastShown = m.holding(status, asked); {
	case err != nil:
		return &lack{"a validator does not answer", err.Error()}
	case status.AwaitsConfirmation:
		return &lack{"a restored cluster's chains cannot be confirmed", ""}
	case len(status.Chains) < len(m.chains) || m.changing != nil:
		return &lack{"a chain cannot be added, or the voters changed", ""}
	}
	status.Halts = slices.DeleteFunc(slices.Clone(status.Halts), isLasting)
	for _, halt := range status.Halts {
		if halt.Reason != "a drill" && !strings.HasPrefix(halt.Reason, "restored") && !strings.HasPrefix(halt.Reason, "recovered") {
			m.violate("recovery", "Belay halts by itself", "%s", halt.Reason)
		}
		m.resume(uint64(halt.Number)) // Nobody learned its number, or its resume is under way.
	}
	if len(status.Halts) > 0 {
		return &lack{"a halt stays", ""}
	}
	m.followAdvice(status)
	var waits *lack
	for _, reported := range status.Chains {
		c := m.chainWith(reported.ChainID)
		found := m.compareChain(c, reported)
		if found != nil && !m.waitsForTheDead(c, reported) {
			return found
		}
		waits = cmp.Or(waits, found)
	}
	if waits == nil && m.lacksNotedDigest() {
		return &lack{"a digest of the archive that was noted stays lost", ""}
	}
	if waits != nil && now() > m.storm.endsAt+deadLogsWaitShows && asksForOperator(status) {
		sched.At(0, m.reviveTheDead)
	}
	return waits
}

func (w *world) compareChain(c *chain, reported api.ChainStatus) *lack {
	switch {
	case c.dead() && c.derived:
		return w.compareDeadDerived(c, reported)
	case c.dead() && !reported.Abandoned:
		return &lack{"a dead chain is not abandoned", c.name}
	case c.dead():
		return w.compareHeads(c, c.settled, reported, api.CrossSafe)
	case c.stuck():
		return &lack{"the diagnosis does not lead past a posted block that no node serves", c.settled.String()}
	case c.head.fallen() || reported.Rebuild != nil || reported.Abandoned:
		return &lack{"a chain is doomed, owes a rebuild, or stays abandoned", fmt.Sprintf("%v owes %+v; abandoned: %t", c.head, reported.Rebuild, reported.Abandoned)}
	}
	return w.compareHeads(c, c.head, reported, api.LocalUnsafe)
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
			return &lack{"a validator cannot vouch for a head", fmt.Sprintf("%s's %v", c.name, level)}
		}
		if b := w.named(*got); b != want && (!want.holds(b) || want.at(b.Number+1).reached(level) < now()-freshWithin-w.creditTakes(level)) {
			return &lack{fmt.Sprintf("a %v head is not the true one", level), fmt.Sprintf("has %v, and not %v", b, want)}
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
