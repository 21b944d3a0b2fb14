package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Refutes reports whether an absence proves that a block, first seen at some time, is invalid.
//
// That is for ever, so it takes more than a check does. The block may have drawn on source blocks
// that healthy nodes have yet to show, so they are read only after the longest that they may
// trail. And nodes that have just frozen look healthy for a few block times. So unless the log is
// known to have been rolled back, they must also show by a new block that they still follow their chain.
func (f Finding) Refutes(c safety.Chain, nodes *Nodes, settlement Settlement, seen, now time.Time) bool {
	w := Window{Since: seen.Add(MaxLag), Now: now}
	if f.Lost == (api.Block{}) && nodes.movesOften() {
		w.MovedSince = w.Since
	}
	return f.Outcome == Absent && f.confirmed(c, nodes, settlement, w)
}

// confirmed reports whether the nodes of a finding's chain, and settlement's, bear it out.
//
// Settlement outranks the chain, whose nodes may go on showing a block that a batch has
// displaced. So a log is absent from what is unposted only if settlement has no news either.
func (f Finding) confirmed(c safety.Chain, nodes *Nodes, settlement Settlement, w Window) bool {
	onSettlement := w
	onSettlement.MovedSince = time.Time{}
	var shown bool
	switch {
	case f.Abandoned:
		shown = c.Retired() || nodes.Silent(Lately(w.Now))
	case f.Unbuilt > 0:
		shown = f.unbuilt(c, nodes, w)
	case f.Block.Level == api.Finalized, f.Block.Number <= f.settled(c) && settlement.stands(onSettlement):
		return true
	default:
		shown = nodes.Stands(f.Block.Block, w)
	}
	return shown && (f.Outcome == Found || settlement.recorded(onSettlement))
}

// settled returns the highest block for which settlement's word is enough. A posted block that turns out
// invalid is skipped, and the chain's rival then counts. So it proves a log absent only once it is known to be sound.
func (f Finding) settled(c safety.Chain) uint64 {
	if f.Outcome == Absent {
		return min(c.Posted(), c.Height(api.CrossUnsafe))
	}
	return c.Posted()
}

// unbuilt reports whether the nodes show that the fallen block which had a log has
// neither been replaced, perhaps by one with the same log, nor been gone back to.
func (f Finding) unbuilt(c safety.Chain, nodes *Nodes, w Window) bool {
	agreed := AgreedChain(c)
	rewound := func(r *Reading) bool { return r.Tip.Number < f.Unbuilt && r.Has(agreed.At(agreed.Live)) }
	// Replicas keep a branch that the sequencer has left until it builds another.
	sequencerLeft := nodes.Sequencer && nodes.heard(nodes.Readings[0], w) && rewound(nodes.Readings[0])
	if shown, any := nodes.Concurred(agreed, Lately(w.Now)); any && agreed.isNew(shown.Head()) {
		sequencerLeft = false // They have outvoted it, and the agreed log has yet to hear.
	}
	return nodes.Concur(w, func(r *Reading) bool {
		if r.Has(f.Lost) && (sequencerLeft || f.Reason == api.ReasonInvalidBlock) {
			return true
		}
		// Nothing that is built on a rival of a settled block is canonical.
		rival := r.Branch.rival(agreed)
		return rewound(r) || rival != api.Block{} && rival.Number <= f.settled(c)
	})
}
