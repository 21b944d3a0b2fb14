package judge

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A block that has waited this long for a source block is retry, even at local-unsafe, as that source
// may have come and gone unseen.
const waitsAtMost = 8 * history.Second

// waitingSince returns since when b had been only local-unsafe, just before that moment, or never.
func (b *block) waitingSince(at moment) moment {
	if step := b.levels.before(at); step.value == api.LocalUnsafe {
		return step.at
	}
	return never
}

// validFrom returns the level that b needs at that moment, for a check of the level asked to be valid.
func (b *block) validFrom(asked api.Level, at moment) api.Level {
	for ; asked <= api.LocalUnsafe && b.waitingSince(at) != never; b = b.parent {
		if b.waitingSince(at)+waitsAtMost <= at {
			return api.CrossUnsafe
		}
	}
	return max(asked, api.LocalUnsafe)
}

// judgeWaiting tests any answer, but one of a higher level, about a log whose block has long waited for a source.
func (t *trial) judgeWaiting(found *findings, q *history.Check, a *history.Attempt, w window) {
	if q.MinLevel > api.LocalUnsafe || a.Answer.Level > api.LocalUnsafe {
		return
	}
	for i, m := range q.Messages {
		b := t.bestHolder(m, api.LocalUnsafe, w, w)
		if b == nil || b.waitingSince(w.from) == never || b.levels.before(w.to).at >= w.from {
			continue
		}
		since := max(b.waitingSince(w.from), b.seen())
		known := t.maybe.lasting(window{since, w.from}, func(e *epoch) bool { return e.reaches(b.chain) })
		if known > waitsAtMost && !found.holds(ruleWaited, a.Answer.Verdict != api.Valid) {
			found.explain(ruleWaited, a.Received, t.describe(q, a, i), "%v had waited for a source since %s", b, t.clock(since))
		}
	}
}
