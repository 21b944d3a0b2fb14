package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Refutes reports whether an absence proves that a block, first seen at some time, is invalid.
//
// The block may have drawn on source blocks that healthy nodes have yet to show, so they are asked late. Nodes
// that have just frozen may hide such blocks for longer, so they must also move.
func (f Finding) Refutes(c safety.Chain, nodes *Nodes, settlement Settlement, seen, now time.Time) bool {
	s := Suspicion{Since: seen}
	w, b := s.evidence(MaxLag, now), f.Block.Block
	moving := func(n *Nodes) Window { return n.moving(w, s.Due(MaxLag)) }
	switch {
	case f.Outcome != Absent || f.Abandoned: // The core lets no block wait for an abandoned chain.
		return false
	case f.Unbuilt == 0 && b.Number <= c.Posted():
		// A sign of life from either will do. There is no time to wait for slow settlement if the log is
		// known to have fallen, or while a slow chain is on the block.
		alive := settlement.stands(moving(settlement.Nodes)) || nodes.Stands(b, moving(nodes))
		hurried := !settlement.quick() && (f.Lost != api.Block{} || !nodes.quick() && nodes.Stands(b, w))
		return settlement.stands(w) && (alive || hurried)
	case c.Pending() || !settlement.recorded(w):
		return false // A batch may be about to bring the log.
	case c.Owed() != nil && c.Owed().FirstReplaced.Number <= c.Posted() && settlement.quick() && !settlement.stands(moving(settlement.Nodes)):
		return false // Only a batch keeps the chain's own blocks out, and it may have been dropped.
	case f.Unbuilt > 0:
		return f.staysUnbuilt(AgreedChain(c), nodes, w, moving(nodes))
	case f.Lost != api.Block{} && !nodes.quick():
		return nodes.Stands(b, w) // The clock of a rollback is not longer for a slow chain.
	}
	return nodes.Stands(b, moving(nodes))
}

// staysUnbuilt reports whether the nodes prove that no live block has replaced the fallen one which had a log.
func (f Finding) staysUnbuilt(agreed Agreed, nodes *Nodes, w, moving Window) bool {
	rewound := func(r *Reading) bool { return f.rewound(r, agreed) }
	// If the chain has gone back to blocks that were rolled back, they are about to return under its next.
	deciding := nodes.deciding(len(nodes.Readings))
	left, back := deciding.Concur(w, rewound), deciding.Concur(w, func(r *Reading) bool { return r.Tip.Number >= f.Unbuilt })
	return nodes.Concur(w, func(r *Reading) bool {
		if f.disobeys(r, agreed) {
			return left || nodes.heard(r, moving) // It may have frozen, and the chain have obeyed.
		}
		return rewound(r) || !back && r.Has(agreed.At(agreed.Live)) && agreed.dropped(r.Tip)
	})
}

// confirmed reports whether the nodes of a finding's chain, and settlement's, bear it out well enough for an answer.
//
// Settlement outranks the chain, whose nodes may go on showing a block that a batch has
// displaced. So a log is absent from what is unposted only if settlement has no news either.
func (f Finding) confirmed(c safety.Chain, nodes *Nodes, settlement Settlement, w Window) bool {
	var shown bool
	switch {
	case f.Abandoned:
		shown = c.Forced() || nodes.Silent(Lately(w.Now))
	case f.Unbuilt > 0:
		shown = f.unbuilt(AgreedChain(c), nodes, w)
	case f.Block.Level == api.Finalized, f.Block.Number <= f.settled(c) && settlement.stands(w):
		return true
	default:
		shown = nodes.Stands(f.Block.Block, w)
	}
	return shown && (f.Outcome == Found || settlement.recorded(w))
}

// settled returns the highest block for which settlement's word is enough. A posted block that turns out
// invalid is skipped, and the chain's rival may then count. So it shows a log absent only once it is known to be sound.
func (f Finding) settled(c safety.Chain) uint64 {
	if f.Outcome == Absent {
		return min(c.Posted(), c.Height(api.CrossUnsafe))
	}
	return c.Posted()
}

// unbuilt reports whether the nodes show that the fallen block which had a log has
// neither been replaced, perhaps by one with the same log, nor been gone back to.
func (f Finding) unbuilt(agreed Agreed, nodes *Nodes, w Window) bool {
	// Replicas keep a branch that the sequencer has left until it builds another.
	sequencerLeft := nodes.Sequencer && nodes.heard(nodes.Readings[0], w) && f.rewound(nodes.Readings[0], agreed)
	if shown, any := nodes.Concurred(agreed, Lately(w.Now)); any && agreed.isNew(shown.Head()) {
		sequencerLeft = false // They have outvoted it, and the agreed log has yet to hear.
	}
	return nodes.Concur(w, func(r *Reading) bool {
		return f.rewound(r, agreed) || f.disobeys(r, agreed) || sequencerLeft && r.Has(f.Lost)
	})
}

// rewound reports whether a node has every live block, and none as high as the fallen one.
func (f Finding) rewound(r *Reading, agreed Agreed) bool {
	return r.Tip.Number < f.Unbuilt && r.Has(agreed.At(agreed.Live))
}

// disobeys reports whether a node is still on blocks that its chain has been told to leave, on which nothing can be live.
func (f Finding) disobeys(r *Reading, agreed Agreed) bool {
	sentBack := agreed.Owed != nil && agreed.Owed.FirstReplaced.Number <= agreed.Posted && r.Has(agreed.Owed.FirstReplaced)
	return sentBack || f.Reason == api.ReasonInvalidBlock && r.Has(f.Lost)
}
