package match

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// A chain's activation block is its first at or after its activation time. Messages begin with the next one.
//
// Example: the time is 101, and blocks come at 100, 102 and 104. The logs of 102 are no messages. Only its parent's
// timestamp shows that, as the validators do not agree on a block time.

// isTooSoonToExecute goes by a block's timestamp alone, as a check names no parent.
func isTooSoonToExecute(activation, time uint64) bool { return activation > 0 && time <= activation }

// mayBeActivationBlock reports whether the parent must be looked at, of a block with a timestamp.
func mayBeActivationBlock(activation, time uint64) bool {
	return activation > 0 && time >= activation && time-activation < verdict.ActivationSpanSeconds
}

// found returns the finding for a claim whose log a live block has.
func (l Logs) found(c safety.Chain, b safety.Block, claim message.Claim) verdict.Finding {
	if b.Number == 0 || !mayBeActivationBlock(c.Activation(), claim.Timestamp) {
		return verdict.Finding{Outcome: verdict.Found, Block: b}
	}
	parent := message.Position{ChainID: c.ID(), BlockNumber: b.Number - 1}
	time, known := l.timeAt(c, parent)
	switch {
	case !known && parent.BlockNumber > c.Height(api.Finalized):
		return verdict.Finding{Outcome: verdict.NotSeen}
	case !known:
		return verdict.Finding{Outcome: verdict.NotIndexed, Fetching: l.Filler.WantFinal(parent, l.Asker)}
	case time < c.Activation():
		return verdict.Finding{Outcome: verdict.Absent, Block: b, Reason: api.ReasonNotActivated}
	}
	return verdict.Finding{Outcome: verdict.Found, Block: b}
}

// AdmitIn is [Hit.Admit] for a message in a block, whose parent can show whether that is its chain's activation block.
// 659892ff heeded no executing chain's activation.
func (h *Hit) AdmitIn(state *safety.State, claim *message.Claim, chain int, parent api.Block, time uint64) (int, api.Reason) {
	switch c := state.Chain(chain); {
	case state.MayHaveHadRules2(time):
	case !mayBeActivationBlock(c.Activation(), time) || !c.Has(parent) || c.At(parent.Number).Time == 0:
		return h.Admit(state, claim, chain, time, 0)
	case c.At(parent.Number).Time < c.Activation():
		return 0, api.ReasonNotActivated
	}
	return h.Admit(state, claim, safety.AnyDestination, time, 0)
}

// AwaitsActivationBlock reports whether a check may be for the activation block of its executing chain, as that has not been seen.
func AwaitsActivationBlock(state *safety.State, on int, executing uint64) bool {
	if on == safety.AnyDestination {
		return false
	}
	c := state.Chain(on)
	return mayBeActivationBlock(c.Activation(), executing) && c.At(c.Height(api.LocalUnsafe)).Time < c.Activation()
}

// CompareFor is [Logs.Compare], for a message in a block with some timestamp. 659892ff accepted an activation block's logs.
func (l Logs) CompareFor(state *safety.State, time uint64, source safety.Chain, claim message.Claim) verdict.Finding {
	finding := l.Compare(source, claim)
	if finding.Reason == api.ReasonNotActivated && state.MayHaveHadRules2(time) {
		return verdict.Finding{Outcome: verdict.Found, Block: finding.Block}
	}
	return finding
}

// timeAt returns the timestamp of a chain's block that is final, or on its branch.
func (l Logs) timeAt(c safety.Chain, at message.Position) (time uint64, known bool) {
	if n := at.BlockNumber; n >= c.Height(api.Finalized) && c.At(n).Time > 0 {
		return c.At(n).Time, true
	}
	return l.Index.FinalTime(at)
}
