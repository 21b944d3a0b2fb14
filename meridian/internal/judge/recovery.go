package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// An agreement is one that a validator owes within [recoveryBound] of a calm's start.
type agreement struct {
	validator int
	calm      moment
}

// calms returns the last fault's end and, if that is later, the workload's.
func (t *trial) calms(validator int) []moment {
	last := t.run.Start
	for _, e := range t.events {
		if isFault(e) && !isAgent(e.Node) { // "Every promise holds [...] while one is dead, paused or cut off."
			last = max(last, t.endsFor(validator, e))
		}
	}
	return slices.Compact([]moment{last, max(last, t.run.Stop)})
}

func (t *trial) judgeRecovery(found *findings, r *history.Status, w window) {
	calms := t.calms(r.Validator)
	if w.from < calms[0] || w.to > t.lastMoment() {
		return
	}
	agrees := len(r.Status.Chains) == len(t.chains)
	for _, status := range r.Status.Chains {
		c := t.byID[status.ChainID]
		if c == nil {
			return
		}
		for _, level := range api.Levels {
			head := c.find(status.Heads.At(level))
			agrees = agrees && head != nil && head.wasHead(level, t.lately(w))
			if head == nil || w.from < calms[0]+recoveryBound {
				continue
			}
			lately := window{w.from - recoveryBound, w.to}
			if !found.holds(ruleKeepsUp, head.keptUp(level, lately) || head.roseTo(level, lately)) {
				found.explain(ruleKeepsUp, w.to, fmt.Sprintf("%s's %v head was %v", t.validator(r.Validator), level, head),
					"the true one had been higher for 20 s, and was %v", c.heads[level].before(w.from).value)
			}
		}
	}
	for _, calm := range calms {
		if agrees && w.from >= calm {
			keepEarliest(found.agreed, agreement{r.Validator, calm}, r.Received)
		}
	}
}

// keptUp reports whether the true head at the level was no higher than b at some moment of w.
func (b *block) keptUp(level api.Level, w window) bool {
	return !b.chain.heads[level].always(w, func(head *block) bool { return head.surely(level, w.from).number > b.number })
}

// roseTo reports whether b reached the level during w. A higher head before then
// was on another branch, so showing b is not lagging behind it.
func (b *block) roseTo(level api.Level, w window) bool {
	_, highest := b.levelRange(w)
	return highest >= level && b.levels.before(w.from).value < level
}

// wasHead reports whether b had the level, and was not left behind, during w.
func (b *block) wasHead(level api.Level, w window) bool {
	_, highest := b.levelRange(w)
	return highest >= level && b.keptUp(level, w)
}

func (t *trial) judgeAgreement(found *findings) {
	for v := range t.run.Validators {
		for _, calm := range t.calms(v) {
			deadline := calm + recoveryBound + t.run.ClockError
			at, ok := found.agreed[agreement{v, calm}]
			if !ok && t.lastMoment() < deadline {
				continue
			}
			if !found.holds(ruleAgrees, ok && at <= deadline) {
				found.explain(ruleAgrees, deadline, t.validator(v)+" gave no status with the true head of every chain at every level",
					"there had been no fault since %s", t.clock(calm))
			}
		}
	}
}

// recoveryCutShort reports whether the run ended before a validator had either
// agreed with the truth or used up its time.
func (t *trial) recoveryCutShort(found *findings) bool {
	owed := 0
	for v := range t.run.Validators {
		owed += len(t.calms(v))
	}
	return found.examined[ruleAgrees] < int64(owed)
}
