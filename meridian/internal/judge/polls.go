package judge

import (
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (t *trial) judgeStatus(found *findings, r *history.Status) {
	w, number := t.window(r.Sent, r.Received), uint64(r.Status.Notice)
	t.judgeLatest(found, number, w, func() string {
		return fmt.Sprintf("%s's status had notice %d as the latest", t.validator(r.Validator), number)
	})
	t.judgeHaltsShown(found, r, w)
	t.judgeRecovery(found, r, w)
	for _, status := range r.Status.Chains {
		c := t.byID[status.ChainID]
		if c == nil {
			continue
		}
		for _, level := range api.Levels {
			if named := status.Heads.At(level); named != nil {
				answer := func() string {
					return fmt.Sprintf("%s's status, as of notice %d, had %v as chain %d's %v head",
						t.validator(r.Validator), number, named, c.index, level)
				}
				if head := c.find(named); t.judgeLevel(found, r.Validator, head, level, w, answer) {
					t.judgeOrder(found, head, level, number, w, answer)
				}
			}
		}
		if owed := status.Rebuild; owed != nil {
			answer := fmt.Sprintf("%s's status had chain %d replace %v and rebuild on %v",
				t.validator(r.Validator), c.index, owed.FirstReplaced, owed.RebuildOn)
			if first := c.find(&owed.FirstReplaced); t.judgeFallen(found, first, w, answer) {
				t.judgeRebuildPoint(found, first, &owed.RebuildOn, number, r.Received, answer)
			}
		}
	}
}

func (t *trial) judgeBlockReport(found *findings, r *history.BlockReport) {
	c, w := t.byID[r.Report.ChainID], t.window(r.Sent, r.Received)
	if c == nil {
		return
	}
	answer := func() string {
		return fmt.Sprintf("%s reported %v of chain %d as %s, at level %v",
			t.validator(r.Validator), r.Report.Block, c.index, r.Report.Standing, r.Report.Level)
	}
	switch b := c.find(&r.Report.Block); r.Report.Standing {
	case api.Live:
		t.judgeLevel(found, r.Validator, b, max(r.Report.Level, api.LocalUnsafe), w, answer)
	case api.InvalidBlock, api.RolledBack:
		t.judgeFallen(found, b, w, answer())
	case api.Unknown:
	}
}

func (t *trial) judgeFallen(found *findings, b *block, w window, answer string) bool {
	if found.holds(ruleOnlyFallen, b != nil && b.fallBy(w.to) != nil) {
		return true
	}
	found.explain(ruleOnlyFallen, w.to, answer, "%s", t.truthOf(b, w))
	return false
}

// judgeLevel tests a report that b has a level, and returns whether b exists.
func (t *trial) judgeLevel(found *findings, validator int, b *block, level api.Level, w window, answer func() string) bool {
	r := ruleSupported
	if level < api.CrossSafe {
		r = ruleNeverCrossUnsafe
	}
	if !found.holds(r, b != nil && b.mayShow(level, t.levelWindow(validator, level, w))) {
		found.explain(r, w.to, answer(), "%s", t.truthOf(b, w))
		return b != nil
	}
	if len(b.chain.nodes) > 1 && !found.holds(ruleConcurredLevel, min(b.concurred, b.batched) <= w.to) {
		found.explain(ruleConcurredLevel, w.to, answer(), "it was not posted, and fewer than %d nodes had ever shown it", b.chain.agree)
	}
	if f := b.staleFall(w); f != nil {
		if undone := t.undoneAt(f, level, w); !found.holds(ruleFallShown, undone >= w.from && t.ticked(f, w.from) <= cascadeBound) {
			bug := ""
			if undone >= w.from {
				bug = t.lateBy(f, w.from)
			}
			found.explainBy(bug, ruleFallShown, w.to, answer(), "%s", t.truthOf(b, w))
		}
	}
	return true
}

// mayShow reports whether b had the level during w or, below cross-safe, could
// still seem to have it to someone who has not yet seen a fall.
func (b *block) mayShow(level api.Level, w window) bool {
	_, highest := b.levelRange(w)
	return highest >= level ||
		level == api.LocalUnsafe && b.appeared <= w.to ||
		level == api.CrossUnsafe && b.supported <= w.to
}

// staleFall returns the fall that kept b down all through w, or nil.
func (b *block) staleFall(w window) *fall {
	if _, highest := b.levelRange(w); highest > 0 {
		return nil
	}
	return b.fallBy(w.to)
}

func (t *trial) judgeOrder(found *findings, head *block, level api.Level, number uint64, w window, answer func() string) {
	floor, at := t.floor(head.chain, level, w.from, number)
	if floor == nil {
		return
	}
	r := ruleFallHasNotice
	if level == api.Finalized {
		r = ruleFinalizedStays
	}
	t.judgeKept(found, r, floor.under(head), window{at, w.to}, func() (string, string) {
		return answer(), fmt.Sprintf("%v had been shown at that level by %s, and no notice took it back", floor, t.clock(at))
	})
}

// truthOf tells a block's story, for a violation.
func (t *trial) truthOf(b *block, w window) string {
	if b == nil {
		return "the chain never built that block"
	}
	if b.appeared > w.to {
		return fmt.Sprintf("%v had not been published", b)
	}
	f := b.staleFall(w)
	if f == nil {
		_, highest := b.levelRange(w)
		return fmt.Sprintf("%v was canonical and sound, and at most %v", b, highest)
	}
	cause := f.cascade.falls[0]
	story := fmt.Sprintf("%v fell at %s, by the %s of %v at %s", b, t.clock(f.at), f.cascade.cause, cause.block, t.clock(cause.at))
	if undone := t.undoneAt(f, api.CrossUnsafe, w); undone != never {
		story += ", and a notice of it was received at " + t.clock(undone)
	}
	return story
}
