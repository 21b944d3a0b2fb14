package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// follow fills in who won a contest. "A batch that differs from the published blocks is a rollback of them, even if they
// later prove invalid, unless Belay finds that first. It displaces nothing if an earlier notice called its first differing block invalid."
func (e *evidence) follow(contest *record.Contest) {
	if *contest == (record.Contest{}) {
		return
	}
	for _, n := range e.notices {
		if n.Cause == "invalid-message" && n.Fault.Block.Hash == contest.Rivals[0] {
			return
		}
		fall := n.of(n.Fault.ChainID)
		another := fall.RebuildOn.Number >= fall.FirstReplaced.Number && !slices.Contains(contest.Rivals[:], fall.RebuildOn.Hash)
		contest.Lost = contest.Lost || n.Cause == "settlement-conflict" && fall.FirstReplaced.Hash == contest.Published && !another
	}
}

// oneMoment demands that "all of a notice, but for blocks built since on those that it replaces, must be true of one
// moment, after every other block that it names was published or posted.
// That moment is at most 10 s before its first receipt, by the cascade's clock, plus the lag that Nodes allows."
func oneMoment(e *evidence, n *notice) finding {
	named, replaced := e.blocksOf(n)
	if slices.Contains(named, nil) {
		return demand(false, "notice %d names a block that never existed", n.Number)
	}
	var from record.Time
	for _, b := range named {
		first := e.block(n.of(b.Chain).FirstReplaced)
		if b == first || !b.Covers(first) {
			from = max(from, b.Published)
		}
	}
	for i := e.Index(n.Received); from <= n.Received && i >= e.Index(from); i-- {
		v := e.Views[i]
		if !e.trueIn(v, n) {
			continue
		}
		chains, _ := e.concerned(v, replaced...)
		lag := n.Received - e.earliest(record.Call{Sent: n.Received, Received: n.Received}, chains...)
		return demand(e.deadline(min(e.until(i), n.Received)+lag, chains) >= n.Received, "notice %d was last true at %.3f s", n.Number, e.until(i).Seconds())
	}
	return demand(false, "notice %d (%s at %v) was never all true from %.3f s, when the last block that it names came",
		n.Number, n.Cause, e.block(n.Fault.Block), from.Seconds())
}

// blocksOf lists every block that a notice names, with nil for an unknown one. Those that it blames or replaces first are listed again.
func (e *evidence) blocksOf(n *notice) (named, replaced []*truth.Block) {
	refs := []record.Ref{n.Fault.Block}
	replaced = []*truth.Block{e.block(n.Fault.Block)}
	for _, fall := range n.Chains {
		refs, replaced = append(refs, fall.FirstReplaced, fall.LastReplaced, fall.RebuildOn), append(replaced, e.block(fall.FirstReplaced))
		for level := range record.Finalized + 1 {
			refs = append(refs, fall.Old[level], fall.New[level])
		}
	}
	for _, ref := range slices.DeleteFunc(refs, record.Ref.Null) {
		named = append(named, e.block(ref))
	}
	return named, replaced
}

func (e *evidence) trueIn(v *truth.View, n *notice) bool {
	fault := e.block(n.Fault.Block)
	if fault == nil || !e.isCause(fault, n.Cause, e.until(e.Index(v.At))) {
		return false
	}
	for _, fall := range n.Chains {
		if fall.FirstReplaced.Null() {
			continue
		}
		first, on := e.block(fall.FirstReplaced), e.block(fall.RebuildOn)
		if v.Level[record.LocalUnsafe].Covers(first) || !e.mayRebuildOn(v, first, on, n.Number) {
			return false
		}
		// A late consumer's notice blames a block that fell earlier. One that invalidates the block must have the cause in force.
		if first == fault && n.Cause == "settlement-conflict" && !e.displaced(v, fault, n.Number-1) {
			return false
		}
	}
	return n.Cause != "settlement-reorg" || !v.Published.Covers(fault)
}

// displaced tells whether a batch on the view's settlement chain has another block in b's place. An invalid
// one counts too, unless one of the notices up to some number had said so.
func (e *evidence) displaced(v *truth.View, b *truth.Block, notices hexutil.Uint64) bool {
	return (v.Contradicts(b) && !v.Doubts(b)) || slices.ContainsFunc(b.Siblings(), func(rival *truth.Block) bool {
		return rival.Posted <= v.At && rival.Doomed <= v.At && v.Posted(rival) && !e.calledInvalid(rival, notices)
	})
}

// mayRebuildOn tells whether a chain that must replace a block may be sent to another: to its parent, or to the settled branch.
// That may end in invalid blocks until a notice has said so. Only an abandoned chain is sent nowhere.
func (e *evidence) mayRebuildOn(v *truth.View, first, on *truth.Block, notices hexutil.Uint64) bool {
	switch {
	case on == nil:
		return slices.Contains(v.Abandoned, first.Chain)
	case on == first.Below():
		return true
	case on.Number < first.Number || on.Covers(first):
		return false
	}
	return v.Settled.Covers(on) || v.Posted(on) && on.Covers(v.Settled[on.Chain]) && !e.calledInvalid(on, notices)
}

// calledInvalid tells whether a notice, up to some number, replaced an invalid block on b's line.
func (e *evidence) calledInvalid(b *truth.Block, upTo hexutil.Uint64) bool {
	for ; b != nil && b.Doomed != record.Never; b = b.Below() {
		if slices.ContainsFunc(e.named[b], func(n notice) bool {
			rolledBack := n.Fault.Block == b.Ref() && slices.Contains([]string{"rollback", "settlement-conflict"}, n.Cause)
			return n.Number <= upTo && !rolledBack && !n.of(b.Chain).RebuildOn.Null()
		}) {
			return true
		}
	}
	return false
}

// isCause tells whether, by a time, a block had done what a cause says of it.
func (e *evidence) isCause(b *truth.Block, cause string, by record.Time) bool {
	switch cause {
	case "rollback":
		return b.Chain != record.Settlement && b.RolledBack <= by
	case "invalid-message": // To a validator that never saw a rolled-back block, its logs are forged.
		return b.Forged || slices.ContainsFunc(b.Sources, func(s *truth.Block) bool { return e.fallen(s, b.Published, by) })
	case "cycle":
		return b.Circular
	case "settlement-conflict":
		return e.ever(b.Published, by, func(v *truth.View) bool { return e.displaced(v, b, 0) })
	case "abandoned": // If the chain lost no block, its head is named.
		return e.ever(b.Published, by, func(v *truth.View) bool {
			return slices.Contains(v.Abandoned, b.Chain) && b.Covers(v.Settled[b.Chain])
		})
	case "voided": // A restore voids the posted blocks that a chain has left.
		return b.Voided <= by || e.From > 0 && b.Posted < e.From && b.Doomed <= by
	case "settlement-reorg":
		return b.Chain == record.Settlement && b.RolledBack <= by
	}
	return false
}
