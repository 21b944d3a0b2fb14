package verdict

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// Failure is why a derived chain's invalid block would fail if it were judged afresh: a source's block lacks a log.
type Failure struct {
	block   api.Block
	source  int
	against safety.Block
}

// FailureOf compares a block's messages with their sources' present branches. It returns nil if none is seen to fail.
func (l Logs) FailureOf(state *safety.State, b api.Block, messages []ethrpc.Consumed) *Failure {
	for _, consumed := range messages {
		source, known := state.IndexOf(consumed.ChainID)
		if !known {
			continue
		}
		if f := l.Compare(state.Chain(source), consumed.Claim); f.Outcome == Absent && f.Unbuilt == 0 {
			return &Failure{block: b, source: source, against: f.Block}
		}
	}
	return nil
}

// Holds reports whether the source still has the block that was compared. A nil failure does not hold.
func (f *Failure) Holds(state *safety.State) bool {
	known := f != nil && f.source < len(state.Network().Chains)
	return known && (f.against.Level == api.Finalized || state.Chain(f.source).Has(f.against.Block))
}

// WouldFail returns the block of a derived chain, or zero, that is known to fail if it is judged afresh.
func (n *Nodes) WouldFail(state *safety.State) api.Block {
	if n.Safe == nil || !n.Safe.Failure.Holds(state) {
		return noBlock
	}
	return n.Safe.Failure.block
}
