package verdict

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A safe head does not show that its node derived the blocks under it. The node may have synced to one of them, and
// derived only those on top. So each node is asked for its record of every block above the last credit, in order.
//
// Example: A4 is credited. The node derives A5, syncs to A7, and derives A8. It has no record of A6, so it counts for A5.

const (
	// maxUncredited bounds how far above the last credit a node is asked.
	maxUncredited = 4096
	// derivationsAtOnce bounds the questions that are put to a node together.
	derivationsAtOnce = 8
)

// Derivations is what one node has shown that it derived: every block above base, up to the last run's. It is immutable.
type Derivations struct {
	base uint64
	runs []derivedRun
}

// derivedRun is the blocks above the run before, up to last. They can all be derived by settlement's block from.
type derivedRun struct {
	last, from api.Block
	// confirmed is set if the core had forgotten from's height, and settlement's nodes have shown that block there.
	confirmed bool
}

// Equal reports whether two say the same.
func (d Derivations) Equal(other Derivations) bool {
	return d.base == other.base && slices.Equal(d.runs, other.runs)
}

func (d Derivations) top() uint64 {
	if len(d.runs) == 0 {
		return d.base
	}
	return d.runs[len(d.runs)-1].last.Number
}

// holding returns those that still say something of the agreed blocks above the last credit, up to a height.
func (d Derivations) holding(agreed, settlement Agreed, height uint64) Derivations {
	kept := Derivations{base: agreed.Posted}
	if d.base > agreed.Posted {
		return kept // A credit has been taken back, so the node was not asked about some blocks.
	}
	for _, run := range d.runs {
		if run.last.Number <= agreed.Posted {
			continue
		}
		unconfirmed := settlement.hasForgotten(run.from) && !run.confirmed
		if kept.top() >= height || !agreed.Has(run.last) || settlement.contradicts(run.from) || unconfirmed {
			break
		}
		run.last = agreed.At(min(run.last.Number, height))
		kept.runs = append(kept.runs, run)
	}
	return kept
}

// contradicts reports whether settlement is known not to have a block.
func (a Agreed) contradicts(b api.Block) bool {
	remembered := b.Number >= a.settlement.SettlementRememberedFrom() && b.Number <= a.Top
	return !a.settlement.SettlementHas(b) && (remembered || a.dropped(b))
}

// hasForgotten reports whether a block of settlement is so old that the core no longer has its height's hash.
func (a Agreed) hasForgotten(b api.Block) bool {
	return b.Number < a.settlement.SettlementRememberedFrom()
}

// Inquiry extends one node's [Derivations] towards its safe head, by one state.
type Inquiry struct {
	Derivations
	agreed, settlement Agreed
	goal               uint64
	// confirmed is the last block that [Inquiry.Confirm] was given.
	confirmed api.Block
}

// Inquire begins one for a node of the chain with an index. What the node has ceased to call safe, it must show again.
func (n *Nodes) Inquire(state *safety.State, index int, r SafeReading) *Inquiry {
	q := &Inquiry{agreed: AgreedChain(state.Chain(index)), settlement: AgreedSettlement(state)}
	safe, _ := n.under(r.Posted, q.agreed.span())
	q.goal = min(safe, q.agreed.Posted+maxUncredited)
	q.Derivations = r.Derivations.holding(q.agreed, q.settlement, q.goal)
	return q
}

// Wanted returns the next timestamps that the node is to be asked about, in order.
func (q *Inquiry) Wanted() (timestamps []uint64) {
	for n := q.top() + 1; n <= q.goal && len(timestamps) < derivationsAtOnce; n++ {
		if time := q.agreed.header(n).Time; !slices.Contains(timestamps, time) {
			timestamps = append(timestamps, time)
		}
	}
	return timestamps
}

// MustConfirm reports whether an answer names a block that only settlement's nodes can place, and returns the finalized
// block whose ancestor it must be. A rollup node's word will not do: after a sync it may keep a dropped batch's record.
func (q *Inquiry) MustConfirm(shown ethrpc.Derivation) (final api.Block, must bool) {
	isNew := shown.From != noBlock && shown.From != q.confirmed
	return q.settlement.At(q.settlement.Final), isNew && q.settlement.hasForgotten(shown.From)
}

// Confirm notes an ancestor of settlement's finalized block.
func (q *Inquiry) Confirm(ancestor api.Block) { q.confirmed = ancestor }

// Take adds the node's answer about the first wanted timestamp, and reports whether that shows another block.
// If several blocks share the timestamp, the answer names the highest that the node has derived.
func (q *Inquiry) Take(timestamp uint64, shown ethrpc.Derivation) bool {
	isOld := q.settlement.hasForgotten(shown.From)
	isConfirmed := shown.From != noBlock && shown.From == q.confirmed
	if q.top() >= q.goal || q.settlement.contradicts(shown.From) || (isOld && !isConfirmed) {
		return false
	}
	for n := q.top() + 1; n <= q.agreed.Top && q.agreed.header(n).Time == timestamp; n++ {
		if !shown.Covers(q.agreed.At(n)) {
			continue
		}
		before := len(q.runs)
		if before > 0 && q.runs[before-1].from == shown.From {
			before--
		}
		q.runs = append(q.runs[:before:before], derivedRun{q.agreed.At(min(n, q.goal)), shown.From, isOld})
		return true
	}
	return false
}
