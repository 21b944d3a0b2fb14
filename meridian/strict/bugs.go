package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// This file names the known issue behind a breach, so that a new failure stands out from the old ones.
// It excuses nothing: the run fails all the same.

// markedScenes has the scenes that are there to show a late notice. scenes_test.go marks the same.
var markedScenes = map[string]string{
	"conflict": "C-slow-settlement", "conflict-young": "C-slow-settlement", "conflict-missed-slot": "C-slow-settlement",
	"restart-conflict": "C-slow-settlement", "low-head-slow-receipts": "C-slow-receipts",
	"low-head-restart": "C-restart", "low-head-node-restart": "C-restart",
	"low-head-out-of-turn": "settlement-overdue", "conflict-followed-out-of-turn": "settlement-overdue",
	"left-posted-late-in-slot": "settlement-overdue", "liar-feigns-backlog": "settlement-overdue",
	"settlement-flaps": "settlement-overdue",
}

// lateRules are broken by a late notice, and by nothing else.
var lateRules = []string{ruleTold, ruleReported, ruleOtherTold}

const (
	// A notice waited for a block of settlement if it came within promptly of that, and the slot had lasted longSlot.
	promptly, longSlot = second / 2, 4 * second
	// One that waited for a block of its chain, or for another notice, then reads settlement for a second.
	soonAfter = 2500 * history.Millisecond
)

// lateBy returns the known issue that a late notice's time points to, or "". The notice came at some moment.
func (j *judge) lateBy(c *cause, at moment) string {
	if k, _ := slices.BinarySearch(j.settles, at); k >= 2 && at-j.settles[k-1] <= promptly && j.settles[k-1]-j.settles[k-2] >= longSlot {
		if c.kind == "conflict" || c.kind == "offBranch" {
			return "C-slow-settlement"
		}
		return "settlement-overdue"
	}
	if root := j.firstRolledBack(c); root != nil {
		return j.rollbackLateBy(root, c, at)
	}
	justBefore := func(n *notice) bool {
		return at-soonAfter <= n.received && n.received < at && slices.ContainsFunc(n.first, func(b *block) bool {
			return c.chains.has(b.Chain) && b.absent.meets(c.root, n.received)
		})
	}
	if slices.ContainsFunc(j.notices, justBefore) {
		return "C13-waits-in-a-row"
	}
	return ""
}

// firstRolledBack returns the lowest block of the rollback that a cause began with, or nil.
func (j *judge) firstRolledBack(c *cause) *block {
	for _, b := range j.all {
		began := func(own *cause) bool { return own.kind == "rollback" && own.root == c.root }
		if c.kind == "rollback" && c.chains.has(b.Chain) && b.absent.meets(c.root, c.root) && slices.ContainsFunc(b.falls, began) {
			return b
		}
	}
	return nil
}

// rollbackLateBy is lateBy for a notice that came just after the chain had built a rival of a block, and a child of that.
func (j *judge) rollbackLateBy(first *block, c *cause, at moment) string {
	rival, justCame := never, false
	for _, b := range j.all {
		if b.Chain == first.Chain && b.born >= c.root && b.Number >= first.Number && !b.covers(first) {
			rival = min(rival, b.born)
			justCame = justCame || (b.Number == first.Number+1 && b.born <= at && at <= b.born+soonAfter)
		}
	}
	befell := func(prefix string) bool {
		return slices.ContainsFunc(j.events, func(e *history.Event) bool {
			return (e.Do == "kill" || e.Do == "pause") && strings.HasPrefix(e.Node, prefix) && e.Start < rival && c.root < e.End
		})
	}
	switch {
	case !justCame:
		return ""
	case rival-c.root < 8*second:
		return "childless-rival"
	case befell(fmt.Sprint("chain-", first.Chain)):
		return "rewinds-and-dies"
	case befell("validator-"):
		return "C16-lost-witness"
	}
	return ""
}

// putDown notes that some of a rule's breaches are those of a known issue, unless that has no name.
func (t *tally) putDown(bug string, breaches int64) {
	if bug == "" || breaches == 0 {
		return
	}
	if t.bugs == nil {
		t.bugs = map[string]int64{}
	}
	t.bugs[bug] += breaches
}

// putDownLateness puts all of a marked scene's late notices down to its bug.
func (f findings) putDownLateness(bug string) {
	for _, rule := range lateRules {
		if t := f[rule]; t != nil && bug != "" {
			t.bugs = nil
			t.putDown(bug, t.broken)
		}
	}
}

// knownBugs returns the known issues that breaches were put down to, and how many breaches were put down to none.
func (f findings) knownBugs() (bugs []string, others int64) {
	all := map[string]int64{}
	for rule, t := range f {
		if strings.Contains(rule, "a whole run") {
			continue // It is broken by any other.
		}
		others += t.broken
		for bug, breaches := range t.bugs {
			all[bug], others = all[bug]+breaches, others-breaches
		}
	}
	return slices.Sorted(maps.Keys(all)), others
}

// verdict says what a run that has failed is known to have failed by.
func (f findings) verdict() string {
	switch bugs, others := f.knownBugs(); {
	case others == 0 && len(bugs) == 0:
		return ""
	case others == 0:
		return "; only by " + strings.Join(bugs, ", ")
	case len(bugs) > 0:
		return fmt.Sprintf("; by %s, and %d breaches NOT TRACED", strings.Join(bugs, ", "), others)
	}
	return "; NOT TRACED"
}
