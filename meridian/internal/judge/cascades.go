package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// notices returns those that replaced the block in this fall or a later one.
func (f *fall) notices(clockError moment) []*notice {
	first := slices.IndexFunc(f.block.named, func(n *notice) bool { return n.received >= f.at-clockError })
	if first < 0 {
		return nil
	}
	return f.block.named[first:]
}

// ownNotices leaves out those that came after the block had returned.
func (f *fall) ownNotices(clockError moment) []*notice {
	return slices.DeleteFunc(slices.Clone(f.notices(clockError)), func(n *notice) bool { return n.issued > f.over })
}

// undoneAt returns when anyone first received a notice after which the block cannot
// seem to have the level: one that replaced it or a parent or, above local-unsafe,
// a block that it depends on. A notice does not count if its block may have returned by the end of w.
func (t *trial) undoneAt(f *fall, level api.Level, w window) moment {
	at := never
	for ; f != nil; f = f.because {
		for _, n := range f.notices(t.run.ClockError) {
			if !t.seemsBack(f.block, n, w.to) {
				at = min(at, n.received)
			}
		}
		if level == api.LocalUnsafe && !f.inherited() {
			break
		}
	}
	return at
}

// seemsBack reports whether, between a notice that rolled b back and that moment, agree nodes showed
// the same new block on top of it. Replicas that lag can do so after the chain itself has left them both.
// A block that is invalid may come back too, until a notice says that it is, and also by a batch that the judge has skipped.
func (t *trial) seemsBack(b *block, n *notice, by moment) bool {
	if f := b.fallBy(by); n.rolledBack(b) && b.batched <= by && f != nil && f.invalid {
		return true
	}
	abandon := b.chain.abandon
	keptOut := abandon != nil && (n.abandons || abandon.declared <= by) && by < abandon.silentUntil
	if !n.rolledBack(b) || keptOut {
		return false
	}
	from := n.issued
	if n.Time.After(time.UnixMicro(int64(from - unseenFor))) {
		from = min(from, history.At(n.Time)-t.run.ClockError)
	}
	isNew := func(head *block) bool {
		return b.under(head) && (len(head.named) == 0 || head.named[0].Number > n.Number) &&
			!slices.ContainsFunc(b.chain.announced, func(a *announcement) bool {
				return a.Acked != 0 && a.Sent <= n.issued && head.under(a.last)
			})
	}
	w := window{from, by}
	concurred := func(top *block) bool {
		return count(b.chain.nodes, func(node *node) bool { return node.shows(top, w) }) >= b.chain.agree
	}
	return slices.ContainsFunc(b.chain.nodes, func(node *node) bool {
		return !node.views.always(w, func(s *sight) bool {
			return !isNew(s.head) || !slices.ContainsFunc(branch(b, s.head), func(top *block) bool { return isNew(top) && concurred(top) })
		})
	})
}

// toldAt returns when the fallen block's chain was told to rebuild below it, or
// else left it of its own accord.
func (t *trial) toldAt(f *fall) moment {
	at := never
	if i := slices.IndexFunc(f.block.left, func(left moment) bool { return left >= f.at }); i >= 0 {
		at = f.block.left[i]
	}
	for b := f.block; b != nil && (b == f.block || len(b.falls) > 0); b = b.parent {
		for _, n := range b.named {
			for _, told := range b.chain.told {
				if told.Notice >= uint64(n.Number) && n.received >= f.at-t.run.ClockError {
					at = min(at, told.At)
				}
			}
		}
	}
	return at
}

// owesTelling reports whether the chain must be told of this fall: it is the first
// of a run of blocks, which the chain was still publishing.
func (f *fall) owesTelling() bool {
	gone := slices.ContainsFunc(f.block.left, func(left moment) bool { return left <= f.at && left >= f.block.lastArrival })
	onlyPosted := f.unpublished || !f.invalid && f.block.published > f.at
	declared := !f.invalid && f.cascade.declared != 0
	return !f.inherited() && !gone && !onlyPosted && !declared && !slices.Contains(f.block.left, f.at)
}

func (t *trial) judgeFalls(found *findings) {
	for _, b := range t.blocks {
		for _, f := range b.falls {
			if f.owesTelling() {
				t.judgeTelling(found, f)
			}
		}
		for _, f := range b.excuses {
			t.judgeExcuse(found, f)
		}
	}
}

// judgeTelling demands that a chain is told of a fall, unless the fall is over in time.
func (t *trial) judgeTelling(found *findings, f *fall) {
	b, told := f.block, t.toldAt(f)
	until := min(told, f.over, t.lastMoment()) - t.run.ClockError
	late := t.ticked(f, until)-t.tickedWhileForcedOut(f, until) > cascadeBound
	if (late || told != never) && !found.holds(ruleChainTold, !late) {
		answer := fmt.Sprintf("chain %d was never told to rebuild below %v", b.chain.index, b)
		if told != never {
			answer = fmt.Sprintf("chain %d was not told to rebuild below %v before %s", b.chain.index, b, t.clock(told))
		}
		truth := fmt.Sprintf("it had lacked a source since %s, by a %s on chain %d", t.clock(f.at), f.root().cause, f.root().chain.index)
		if slices.Contains(b.falls, f) {
			truth = t.truthOf(b, window{f.at + cascadeBound, f.at + cascadeBound})
		}
		found.explainBy(t.lateBy(f, min(told, f.over, t.lastMoment())), ruleChainTold, f.at+cascadeBound, answer, "%s", truth)
	}
}

// judgeExcuse tests a ground on which a block did not fall. Nobody can know that a log will come
// back, so the block must fall if that takes over 10 s. And a block which was shown cross-unsafe
// falls with its source's notice, even if the log comes back sooner.
func (t *trial) judgeExcuse(found *findings, f *fall) {
	b, lost := f.block, f.because
	if b.fallBy(f.at+cascadeBound) == nil && f.over > f.at+cascadeBound {
		t.judgeTelling(found, f)
	}
	if lost == nil || !t.wasShown(b, api.CrossUnsafe, lost.at-t.run.ClockError) || len(lost.ownNotices(t.run.ClockError)) == 0 {
		return
	}
	if !found.holds(ruleReappeared, len(b.named) > 0) {
		found.explain(ruleReappeared, lost.at, fmt.Sprintf("no notice replaced %v", b), "it had been shown cross-unsafe before its source %v fell", lost.block)
	}
}
