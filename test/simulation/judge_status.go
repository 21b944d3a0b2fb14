package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// readStatus asks for the status, and holds its heads to the promises of support and order.
func (m *machine) readStatus() (api.Status, error) {
	known := m.judge.knowledge()
	before := make([]said, len(m.blocks))
	for k, b := range m.blocks {
		before[k] = b.said
	}
	status, err := m.validator.Status(context.Background())
	if err != nil {
		return status, err
	} else if known.sent < m.restoration.began {
		return status, errRefused // It may be of the cluster before the restore, which the judge has forgotten.
	}
	if m.judgeAnyAnswer(known.sent); uint64(status.Notice) < known.notices {
		m.violate("order", "an answer names an older notice than had been received", "%s's status has notice %d", m.name, status.Notice)
	}
	if head := status.Settlement.Head; head != nil {
		for s := m.byName[*head]; s != nil && !s.recorded; s = s.parent {
			s.recorded, s.recordedAsOf = true, uint64(status.Notice)
		}
	}
	m.noteCaughtUp(status)
	m.judgeLastingHalt(status, known.sent)
	before = append(before, make([]said, len(m.blocks)-len(before))...)
	for _, reported := range status.Chains {
		c := m.chainWith(reported.ChainID)
		for level := api.LocalUnsafe; level <= api.Finalized; level++ {
			if head := reported.Heads.At(level); head != nil {
				m.judgeHead(m.named(*head), level, uint64(status.Notice), known, before)
			}
		}
		if reported.Posted != nil && m.misledBy(m.named(*reported.Posted)) {
			c.unreadableUntil = now()
		}
		if uint64(status.Notice) == m.judge.latest() {
			m.judgeOwed(reported.Rebuild)
			m.noteDerivationAwaited(c, reported.Problems)
			m.noteAbandoned(c, reported, known)
		}
	}
	return status, nil
}

// misledBy reports whether a posted head rests on a block at the wrong height, which no node can show to be so.
func (w *world) misledBy(posted *block) bool {
	for posted.misplaced && posted.parent.misplaced {
		posted = posted.parent
	}
	return posted.misplaced && !w.byHash[posted.Hash].served()
}

func (m *machine) judgeHead(b *block, level api.Level, asOf uint64, known knowledge, before []said) {
	hadLevel := func(child *block) bool {
		if child.index >= len(before) {
			return false
		}
		was := before[child.index]
		return was.level >= level && (was.levelAt == asOf || was.level == api.Finalized)
	}
	what := func() string {
		return fmt.Sprintf("%s, asked at %.4f, gives %v as a %v head, as of notice %d", m.name, known.sent.Seconds(), b, level, asOf)
	}
	if m.restoration.unconfirmed {
		m.violate("durability", "a restored cluster shows a head before its chains are confirmed", "%s", what())
	}
	if slices.ContainsFunc(b.children, hadLevel) {
		m.violate("order", "a head falls with no notice", "%s", what())
	}
	m.holdAgainst(func() *breach { return m.wrongLevel(b, level, before[b.index], known.sent) }, asOf > m.judge.latest(), what)
	m.noteLevel(b, level, asOf, known.sent)
}

// judgeOwed passes on a rebuild that a chain owes, as its sequencer would learn of it from belay_gate.
func (w *world) judgeOwed(owed *api.Rebuild) {
	if owed == nil {
		return
	}
	first := w.named(owed.FirstReplaced)
	first.owedAt = now()
	switch c := first.chain; {
	case !first.told && first.undoneUntil == 0 && first.doubtedUntil < w.earliestMoment(w.all()...):
		w.violate("containment", "a chain is told to drop a canonical and sound block", "%v, by the status", first)
	case c.head.holds(first) && (!first.told || !slices.Contains(c.drop, first)):
		if owed.RebuildOn == first.parent.Block() && c.settled.holds(first) && (first.fallen() || first.doubted() && !first.undone()) {
			first.invalidate() // Belay has skipped its batch.
			w.reconsider()
		}
		w.tell(first)
	}
}
