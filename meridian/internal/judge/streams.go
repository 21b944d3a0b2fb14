package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

const (
	// followerLag is how far a follower may trail at the end of a run, whose last 23 s have no fault.
	followerLag = 10 * history.Second
	// followerEnd is the part of a run in which that is judged.
	followerEnd = 3 * history.Second
)

// judgeBlockEvents holds a stream of blocks to the promises of support, order and containment.
func (t *trial) judgeBlockEvents(found *findings, r *history.BlockEvents) {
	c, level, w := t.byID[r.Request.ChainID], r.Request.MinLevel, t.window(r.Sent, r.Received)
	if c == nil {
		return
	}
	cursor := c.find(&r.Request.After)
	said := func(what string, args ...any) func() string {
		return func() string {
			return fmt.Sprintf("%s's stream of chain %d at %v, after %v, ", t.validator(r.Validator), c.index, level, r.Request.After) +
				fmt.Sprintf(what, args...)
		}
	}
	for _, event := range r.Events {
		to, answer := c.find(new(event.Cursor())), said("had %+v", event)
		if !found.holds(ruleStreamBranch, cursor != nil && to != nil && leads(event, level, cursor, to)) {
			found.explain(ruleStreamBranch, w.to, answer(), "that is no step from %v", cursor)
			return
		}
		if event.Type == api.Apply {
			t.judgeLevel(found, r.Validator, to, level, w, answer)
		} else {
			t.judgeUndo(found, branch(to, cursor)[0], level, uint64(event.Notice), w, answer)
		}
		cursor = to
	}
	switch {
	case len(r.Events) > 0 || cursor == nil:
	case t.knows(r.Validator):
		if answer := said("had nothing"); t.judgeLevel(found, r.Validator, cursor, level, w, answer) {
			t.judgeStreamHead(found, cursor, level, w.from, w.to, answer)
		}
	case !found.holds(ruleCursorKept, r.Refusal == ""):
		found.explain(ruleCursorKept, w.to, said("ended: %s", r.Refusal)(), "Belay had given that cursor")
	case t.end != 0 && r.Received > t.end-followerEnd:
		t.judgeStreamHead(found, cursor, level, w.to-followerLag, w.to, said("had nothing by the end"))
	}
}

// leads reports whether an event is a step along the chain's own parent links.
func leads(event api.BlockEvent, level api.Level, from, to *block) bool {
	if event.Type == api.Apply {
		return to.parent == from && event.ParentHash == from.hash
	}
	return event.Type == api.Undo && level != api.Finalized && to != from && to.under(from)
}

// judgeUndo demands that the notice took away the height of the lowest block that is dropped, or its level.
func (t *trial) judgeUndo(found *findings, lowest *block, level api.Level, number uint64, w window, answer func() string) {
	n := t.notices[number]
	if n == nil && number > 0 && w.to > min(t.horizon, cmp.Or(t.end, never))-followerEnd {
		return // The run ended before anyone had read it.
	}
	takes := func(part api.Fall) bool {
		replaces := part.FirstReplaced != nil && part.FirstReplaced.Number <= lowest.number && lowest.number <= part.LastReplaced.Number
		from, to := part.Old.At(level), part.New.At(level)
		lowers := from != nil && to != nil && to.Number < lowest.number && lowest.number <= from.Number
		return part.ChainID == lowest.chain.ID && (replaces || lowers)
	}
	if !found.holds(ruleUndoNotice, n != nil && (n.Fault.Block.Hash == lowest.hash || slices.ContainsFunc(n.Chains, takes))) {
		found.explain(ruleUndoNotice, w.to, answer(), "notice %d did not touch %v", number, lowest)
	}
}

// judgeStreamHead demands that a cursor holds what any status had shown by some moment, less what notices took back.
func (t *trial) judgeStreamHead(found *findings, cursor *block, level api.Level, shownBy, at moment, answer func() string) {
	// A stream does not say which notices it knew, and someone may first have seen one only a little later.
	floor, shownAt := t.floor(cursor.chain, level, shownBy, t.shown.latest.before(at+cascadeBound).value)
	if floor != nil && !found.holds(ruleStreamWhole, floor.under(cursor)) {
		found.explain(ruleStreamWhole, at, answer(), "%v had been shown at that level by %s, and no notice took it back", floor, t.clock(shownAt))
	}
}
