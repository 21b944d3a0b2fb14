package main

import (
	"maps"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// The rules about what a notice says besides which blocks fell, and about those blocks' return.
const (
	ruleReturn = "P49 a block that was rolled back returns only once posted, or under a new block"
	ruleRange  = "P59 a notice's range is a branch of its chain"
	ruleLost   = "P59 a notice counts the messages of its cross-unsafe blocks, and none too many"
	ruleLeft   = "P59 a notice says how many blocks its count leaves out"
	ruleHeads  = "P59 a notice's heads had their levels, and the new ones have left its blocks"
	ruleVia    = "P59 a notice's via is a fallen block that was consumed from"
	ruleCause  = "P59 a notice's cause is true of the block at fault"
)

func (j *judge) judgeFields(f findings) {
	for _, n := range j.notices {
		if f.broke(ruleCause, j.causeFits(n)) {
			f.say(ruleCause, n.received, "notice %d (%s) blames %v", n.Number, n.Cause, n.Fault)
		}
		for _, fall := range n.Chains {
			if f.broke(ruleHeads, j.headsFit(n, fall)) {
				f.say(ruleHeads, n.received, "notice %d (%s) replaces %v, and takes %v to %v", n.Number, n.Cause, j.find(fall.FirstReplaced), fall.Old, fall.New)
			}
			if fall.FirstReplaced != nil {
				j.judgeRange(f, n, fall)
			}
		}
	}
}

func (j *judge) judgeRange(f findings, n *notice, fall api.Fall) {
	first, last := j.find(fall.FirstReplaced), j.find(fall.LastReplaced)
	branch := last.covers(first) && last.born <= n.received && j.run.Chains[first.Chain].ID == fall.ChainID
	if f.broke(ruleRange, branch) {
		f.say(ruleRange, n.received, "notice %d (%s) replaces %v to %v", n.Number, n.Cause, fall.FirstReplaced, fall.LastReplaced)
	}
	if !branch {
		return
	}
	j.judgeCount(f, n, fall, last.path[len(first.path)-1:])
	if fall.Via == nil {
		return
	}
	via := j.find(&fall.Via.Block)
	drawnOn := slices.ContainsFunc(first.links, func(link []*block) bool { return slices.Contains(link, via) })
	// No notice replaces a block that had gone before Belay agreed on it.
	goneUnseen := drawnOn && *fall.Via == n.Fault && !via.shown && via.absent.meets(0, n.received)
	if f.broke(ruleVia, (drawnOn && via.named) || goneUnseen) {
		f.say(ruleVia, n.received, "notice %d (%s) says that %v fell with %v; consumed from: %v", n.Number, n.Cause, first, via, drawnOn)
	}
}

func (j *judge) judgeCount(f findings, n *notice, fall api.Fall, replaced []*block) {
	lost, read, all := int(fall.MessagesLost), 0, 0
	var sizes []int // of the blocks that may have been unread
	for _, b := range replaced {
		if all += len(b.Consumed); j.find(fall.Old.CrossUnsafe).covers(b) {
			read = all
		} else {
			sizes = append(sizes, len(b.Consumed))
		}
	}
	demand := func(rule string, kept bool) {
		if f.broke(rule, kept) {
			f.say(rule, n.received, "notice %d (%s) counts %d messages from %v, and leaves out %d blocks; %d were consumed, %d of them in cross-unsafe blocks",
				n.Number, n.Cause, lost, replaced[0], fall.BlocksUncounted, all, read)
		}
	}
	demand(ruleLost, read <= lost && lost <= all)
	demand(ruleLeft, addsUp(sizes, int(fall.BlocksUncounted), all-lost))
}

// addsUp reports whether exactly so many of some sizes have a sum.
func addsUp(sizes []int, count, sum int) bool {
	if count == 0 || count >= len(sizes) {
		for _, size := range sizes[:min(count, len(sizes))] {
			sum -= size
		}
		return count <= len(sizes) && sum == 0
	}
	type choice struct{ count, sum int }
	reached := map[choice]bool{{}: true}
	for _, size := range sizes {
		for c := range maps.Clone(reached) {
			if c.count < count && c.sum+size <= sum {
				reached[choice{c.count + 1, c.sum + size}] = true
			}
		}
	}
	return reached[choice{count, sum}]
}

func (j *judge) headsFit(n *notice, fall api.Fall) bool {
	for _, level := range api.Levels {
		for _, head := range []*api.Block{fall.Old.At(level), fall.New.At(level)} {
			b := j.find(head)
			if head != nil && (b == nil || b.born > n.received || level >= api.CrossSafe && !b.level[level].meets(0, n.received)) {
				return false
			}
		}
		if j.find(fall.New.At(level)).covers(j.find(fall.FirstReplaced)) {
			return false
		}
	}
	return true
}

func (j *judge) causeFits(n *notice) bool {
	b := j.find(&n.Fault.Block)
	switch n.Cause {
	case api.CauseSettlementReorg:
		return n.Fault.ChainID == j.run.SettlementID
	case api.CauseVoided, api.CauseAbandoned:
		return b != nil && (j.excuse(n, b) != "" || j.era(n.received) > 0)
	case api.CauseCycle:
		return b != nil && b.circular
	case api.CauseInvalidMessage:
		// A message is also wrong if it names a log that has gone.
		return b != nil && (b.bad != nil || b.dead != nil && b.dead.kind != "notice")
	}
	invalidated := func(earlier *notice) bool { return earlier.received <= n.received && j.excuse(earlier, b) == byWord }
	return b != nil && (b.absent.meets(0, n.received) || j.excuse(n, b) != "" || slices.ContainsFunc(j.named[b], invalidated))
}

// judgeReturns looks at the statuses from while a chain was back on blocks that a notice had rolled back.
func (j *judge) judgeReturns(f findings) {
	for _, n := range j.notices {
		for _, fall := range n.Chains {
			first, last := j.find(fall.FirstReplaced), j.find(fall.LastReplaced)
			if n.Cause != api.CauseRollback || fall.Via != nil || !last.covers(first) {
				continue
			}
			allowed := j.mayReturn(first, last)
			for _, s := range j.statuses {
				if n.received < s.Sent && s.Received < min(allowed, j.eraEnd(n.received)) && first.onBranch.meets(s.Sent, s.Received) &&
					f.broke(ruleReturn, !j.find(j.heads(s, first.Chain).LocalUnsafe).covers(first)) {
					f.say(ruleReturn, s.Sent, "validator %d shows %v again, which notice %d rolled back", s.Validator, first, n.Number)
				}
			}
		}
	}
}

// mayReturn returns when the first of some blocks was posted, or a block that is not among them was built on it.
func (j *judge) mayReturn(first, last *block) moment {
	at := never
	if len(first.posted) > 0 {
		at = first.posted[0].from
	}
	for _, b := range j.all {
		if b.covers(first) && !last.covers(b) {
			at = min(at, b.born)
		}
	}
	return at
}

// returnedDoomed reports whether a block that a notice only rolled back had come back by a moment, though it was no
// longer sound. It then needs a notice of its own, as any doomed block does, and is never live after that one.
func (j *judge) returnedDoomed(n *notice, first, b *block, by moment) bool {
	onlyRolledBack := j.beginsWith(n, first) && (n.Cause == api.CauseRollback || n.Cause == api.CauseSettlementConflict)
	if !onlyRolledBack || first.dead == nil || first.dead.root > by {
		return false
	}
	hasIt := func(batch history.Batch) bool { return slices.Contains(batch.Hashes, b.Hash) }
	posts := func(s *history.Settlement) bool {
		return s.At <= by && slices.ContainsFunc(s.Batches, hasIt) && !j.droppedBy(s, j.faults.trail(settler, n.received))
	}
	buildsOn := func(child *block) bool { return child.covers(b) && n.received < child.born && child.born <= by }
	return slices.ContainsFunc(j.settlement, posts) || slices.ContainsFunc(j.all, buildsOn)
}

// droppedBy reports whether another block of settlement had that one's height at a moment.
func (j *judge) droppedBy(s *history.Settlement, at moment) (dropped bool) {
	for _, later := range j.settlement {
		if s.At < later.At && later.At <= at && later.Block.Number == s.Block.Number {
			dropped = later.Block != s.Block
		}
	}
	return dropped
}
