package judge

import (
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// noticesPerReply is the most that belay_notices gives at once.
const noticesPerReply = 64

// A notice is the first copy that anyone received of it.
type notice struct {
	api.Notice
	received moment
	// issued is the earliest that it is known to have existed. A status may show its effect before anyone has read it.
	issued   moment
	replaced []*block
	// abandons says that it abandons its fault's chain. A later notice of the same cascade has the same cause.
	abandons bool
	// followed is set once the replay has come to it.
	followed bool
}

// A noticeLog has the recorded notices, by number.
type noticeLog map[uint64]*notice

func (l noticeLog) all() iter.Seq[*notice] {
	return func(yield func(*notice) bool) {
		for _, number := range slices.Sorted(maps.Keys(l)) {
			if !yield(l[number]) {
				return
			}
		}
	}
}

func gatherNotices(f *facts) noticeLog {
	log := noticeLog{}
	for _, reply := range f.replies {
		for _, n := range reply.Notices {
			if log[uint64(n.Number)] == nil {
				log[uint64(n.Number)] = &notice{Notice: n, received: reply.Received}
			}
		}
	}
	for _, c := range f.chains {
		for _, told := range c.told {
			if n := log[told.Notice]; n != nil {
				n.received = min(n.received, told.At)
			}
		}
	}
	abandoned := map[message.ChainID]bool{}
	for n := range log.all() {
		if id := n.Fault.ChainID; n.Cause == api.CauseAbandoned {
			n.abandons = !abandoned[id] ||
				slices.ContainsFunc(f.abandons, func(a *history.Abandon) bool { return a.Notice == uint64(n.Number) }) ||
				slices.ContainsFunc(n.Chains, func(p api.Fall) bool { return p.ChainID == id && p.FirstReplaced != nil && p.RebuildOn == nil })
			abandoned[id] = true
		}
		for _, part := range n.Chains {
			n.replaced = append(n.replaced, f.replacedBy(part)...)
		}
		for _, b := range n.replaced {
			b.named = append(b.named, n)
		}
	}
	return log
}

// replacedBy lists the blocks that a notice replaces on one chain, or nil if it
// names none, or names nonsense.
func (f *facts) replacedBy(part api.Fall) []*block {
	c := f.byID[part.ChainID]
	if c == nil {
		return nil
	}
	first, last := c.find(part.FirstReplaced), c.find(part.LastReplaced)
	if first == nil || last == nil || !first.under(last) {
		return nil
	}
	return branch(first.parent, last)
}

// lowered returns what is left of a head at a level once the notices numbered
// after+1 to last have had their way. It returns nil if one is not recorded.
func (l noticeLog) lowered(head *block, level api.Level, after, last uint64) *block {
	c := head.chain
	for number := after + 1; number <= last && level != api.Finalized; number++ {
		n := l[number]
		if n == nil {
			return nil
		}
		for _, part := range n.Chains {
			if part.ChainID != c.ID {
				continue
			}
			if first := c.find(part.FirstReplaced); first != nil && first.parent != nil && first.under(head) {
				head = first.parent
			}
			// With no block replaced, only cross-safe can fall.
			if to := c.find(part.New.At(level)); to != nil && level == api.CrossSafe {
				head = fork(head, to)
			}
		}
	}
	return head
}

func (t *trial) judgeNotices(found *findings) {
	for _, reply := range t.replies {
		t.judgeSequence(found, reply)
		if reply.Sent == 0 || len(reply.Notices) >= noticesPerReply {
			continue
		}
		w := t.window(reply.Sent, reply.Received)
		t.judgeLatest(found, reply.After+uint64(len(reply.Notices)), w, func() string {
			return fmt.Sprintf("%s gave %d notices after number %d", t.validator(reply.Validator), len(reply.Notices), reply.After)
		})
	}
	for n := range t.notices.all() {
		t.judgeNotice(found, n)
	}
}

func (t *trial) judgeNotice(found *findings, n *notice) {
	answer := fmt.Sprintf("notice %d (%s) blamed %v", uint64(n.Number), n.Cause, n.Fault.Block)
	if !found.holds(ruleNoticeTime, !n.Time.IsZero()) {
		found.explain(ruleNoticeTime, n.received, answer, "it has no time")
	}
	before := found.broken[ruleOnlyFallen]
	if n.Cause == api.CauseSettlementReorg {
		replaced := t.settler.find(&n.Fault.Block)
		if !found.holds(ruleOnlyFallen, replaced != nil && len(replaced.left) > 0 && replaced.left[0] <= n.received+t.run.ClockError) {
			found.explain(ruleOnlyFallen, n.received, answer, "settlement had not replaced that block")
		}
	}
	for _, part := range n.Chains {
		t.judgeReplacement(found, n, part)
	}
	if found.broken[ruleOnlyFallen] == before {
		t.judgeMoment(found, n, answer)
		t.judgeProof(found, n, answer)
	}
	// If a node was faulty, a false notice is also laid at its door.
	if t.nodeTrouble(window{n.issued - cascadeBound, n.issued}) && !found.holds(ruleNoFalseNotice, found.broken[ruleOnlyFallen] == before) {
		found.explain(ruleNoFalseNotice, n.received, answer, "it undid what had not fallen, while a node was faulty")
	}
}

func (t *trial) judgeSequence(found *findings, reply *history.Notices) {
	for i, n := range reply.Notices {
		due, first := reply.After+uint64(i)+1, t.notices[uint64(n.Number)]
		inOrder := uint64(n.Number) == due
		if found.holds(ruleNoticesAgree, inOrder && reflect.DeepEqual(n, first.Notice)) {
			continue
		}
		answer := fmt.Sprintf("%s gave notice %d, a %s at %v", t.validator(reply.Validator), uint64(n.Number), n.Cause, n.Fault.Block)
		if inOrder {
			found.explain(ruleNoticesAgree, reply.Received, answer, "a different one had that number at %s", t.clock(first.received))
		} else {
			found.explain(ruleNoticesAgree, reply.Received, answer, "number %d was next", due)
		}
	}
}

// judgeLatest tests an answer's claim to know the latest notice.
func (t *trial) judgeLatest(found *findings, number uint64, w window, answer func() string) {
	if seen := t.shown.latest.before(w.from); seen.value > 0 {
		t.judgeKept(found, ruleNoticesServed, number >= seen.value, window{seen.at, w.to}, func() (string, string) {
			return answer(), fmt.Sprintf("notice %d had been shown at %s", seen.value, t.clock(seen.at))
		})
	}
}

// judgeKept tests that an answer, given at the end of since, keeps what was reported
// at its start. If a validator restarted in between, that is also durability.
func (t *trial) judgeKept(found *findings, r rule, kept bool, since window, explain func() (answer, truth string)) {
	tested := []rule{r, ruleSurvives}
	if !t.restartDuring(since) {
		tested = tested[:1]
	}
	for _, r := range tested {
		if !found.holds(r, kept) {
			answer, truth := explain()
			found.explain(r, since.to, answer, "%s", truth)
		}
	}
}

func (t *trial) judgeReplacement(found *findings, n *notice, part api.Fall) {
	if part.FirstReplaced == nil && part.RebuildOn == nil {
		return
	}
	answer := fmt.Sprintf("notice %d (%s) replaced %v to %v of chain ID %v, to rebuild on %v",
		uint64(n.Number), n.Cause, part.FirstReplaced, part.LastReplaced, part.ChainID, part.RebuildOn)
	blocks := t.replacedBy(part)
	if blocks == nil {
		found.holds(ruleOnlyFallen, false)
		found.explain(ruleOnlyFallen, n.received, answer, "the chain has no such branch")
		return
	}
	for _, b := range blocks {
		number := uint64(n.Number)
		fellMeanwhile := b.fallKnownTo(number, n.received+t.run.ClockError) != b.fallKnownTo(number, n.issued)
		if !found.holds(ruleOnlyFallen, t.fellLately(b, n) || fellMeanwhile) {
			found.explain(ruleOnlyFallen, n.received, answer, "%v was canonical and sound", b)
		}
	}
	if n.abandons && n.rolledBack(blocks[0]) {
		// It need not be told to rebuild at all. If it is, then from the first block that consumed what fell.
		if part.RebuildOn == nil {
			return
		}
		blocks = blocks[max(slices.IndexFunc(blocks, func(b *block) bool { return b.parent.hash == part.RebuildOn.Hash }), 0):]
	}
	t.judgeRebuildPoint(found, blocks[0], part.RebuildOn, uint64(n.Number), n.received, answer)
}

// judgeRebuildPoint wants the first replaced block's parent or, after a conflict, a settled rival.
// A posted rival is settled for Belay until it is found invalid, which a further notice must then say, of it or an ancestor.
func (t *trial) judgeRebuildPoint(found *findings, first *block, named *api.Block, number uint64, at moment, answer string) {
	on := first.chain.find(named)
	settled := func(b *block) bool {
		return b.posted <= at+t.run.ClockError || b.batched <= at+t.run.ClockError && b.foundInvalidAfter(number)
	}
	exact := on != nil && (on == first.parent || settled(on) && on.number >= first.number && !first.under(on))
	if !found.holds(ruleRebuildPoint, exact) {
		found.explain(ruleRebuildPoint, at, answer, "that is neither the parent of %v nor a settled rival", first)
	}
	if !first.fits(first.chain.settledHeads.before(at + t.run.ClockError).value) {
		return // A rival is settled, which is reason enough.
	}
	f := first.fallKnownTo(number, at)
	if f != nil && f.cascade.cause == api.CauseAbandoned && !f.invalid && !found.holds(ruleAbandonedRebuild, first.lostSupport(at)) {
		found.explain(ruleAbandonedRebuild, at, answer, "%v was only abandoned, and had consumed nothing that fell", first)
	}
}
