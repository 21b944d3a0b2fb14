package digest

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A crowded chain's blocks let go of the messages that wait. They must still fall in time, so each is
// read again when a source that it waits for has lost blocks, or has got far enough to decide those messages.

const (
	// searchedPerPlan bounds the blocks that one plan looks through.
	searchedPerPlan = 512
	// maxRevisits bounds those beyond a full queue that have been taken in to be read again.
	maxRevisits = 128
)

// sourceMark is how far a chain has got, for the blocks that wait for it.
type sourceMark struct {
	// digested is the block up to which all have a digest, and time is its timestamp.
	digested     api.Block
	time, notice uint64
}

// decides reports whether the source has every block that a wait names, or never will at their timestamp.
func (m sourceMark) decides(w safety.Wait, waiting safety.Block) bool {
	return m.digested.Number >= w.Number || m.time > waiting.Time
}

// markSources returns the mark of each chain.
func (p *planner) markSources(state *safety.State) []sourceMark {
	marks := make([]sourceMark, len(p.queues))
	for i, q := range p.queues {
		c := state.Chain(i)
		digested := c.At(c.Matched())
		if b := q.revisits.digested; b.Number > digested.Number && c.IsLive(b) {
			digested = c.At(b.Number)
		}
		for digested.Number < c.Height(api.LocalUnsafe) && c.At(digested.Number+1).Digested {
			digested = c.At(digested.Number + 1)
		}
		q.revisits.digested = digested.Block
		marks[i] = sourceMark{digested.Block, digested.Time, c.LastNotice()}
	}
	return marks
}

// revisits is a search through one chain's waiting blocks, for those to which something happened between two sets of marks.
type revisits struct {
	before, after []sourceMark
	// next is the block to look at, or zero between two searches.
	next uint64
	// digested is as in this chain's own last mark.
	digested api.Block
}

func (r *revisits) owed(b safety.Block) bool {
	return slices.ContainsFunc(b.Waits, func(w safety.Wait) bool {
		var before, after sourceMark
		if int(w.Chain) < len(r.before) {
			before = r.before[w.Chain]
		}
		if int(w.Chain) < len(r.after) {
			after = r.after[w.Chain]
		}
		return after.notice != before.notice || after.decides(w, b) && !before.decides(w, b)
	})
}

// findRevisits goes on with the search, or begins another, if some blocks may have let go of their messages.
func (q *worklist) findRevisits(v view) {
	c, r := v.state.Chain(q.chain), &q.revisits
	if r.next == 0 {
		if crowded := len(q.tasks) >= maxTasks || q.heldClaims >= maxHeldClaims; !crowded || slices.Equal(r.after, v.sources) {
			return
		}
		r.before, r.after = r.after, v.sources
	}
	taken := 0
	for _, t := range q.tasks {
		if t.preview && t.digested {
			taken++
		}
	}
	r.next = max(r.next, c.Matched()+1)
	for end := r.next + searchedPerPlan; r.next < end && taken < maxRevisits; r.next++ {
		if r.next > c.Height(api.LocalUnsafe) {
			r.next = 0
			return
		}
		b := c.At(r.next)
		if !r.owed(b) {
			continue
		}
		t := q.byID[idOf(q.chain, b.Block)]
		if t == nil {
			t = q.add(c, b.Block, b.Time, v.now)
			t.preview, taken = true, taken+1
		}
		t.revisit = true
		t.follow(c, v)
	}
}

// hasMemoryToRevisit lets one block at a time be read again while too many messages are held. The lowest does not count, as it never lets go.
func (q *worklist) hasMemoryToRevisit(state *safety.State) bool {
	return q.heldClaims < maxHeldClaims || !slices.ContainsFunc(q.tasks, func(t *task) bool {
		return (t.revisiting || t.revisit && (t.phase == fetching || t.phase == stalled)) && q.crowds(t, state)
	})
}
