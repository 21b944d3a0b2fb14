package match

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// A derived chain's invalid block is judged afresh once it is safe. These say beforehand how that would end.

// HopeOf compares the messages of the first invalid block of the chain with an index.
func (l Logs) HopeOf(state *safety.State, index int, b api.Block, messages []ethrpc.Consumed) verdict.Hope {
	own := state.Chain(index)
	if verdict.FirstInvalid(own) != b {
		return verdict.Hope{}
	}
	hope := verdict.Hope{Block: b, Sources: make([]api.Block, len(state.Network().Chains))}
	timestamp := own.At(b.Number).Time
	for _, consumed := range messages {
		i, wrong := new(Hit).AdmitIn(state, &consumed.Claim, index, own.At(b.Number-1).Block, timestamp)
		if wrong != "" || consumed.Malformed {
			return verdict.Hope{}
		}
		f := l.CompareFor(state, timestamp, state.Chain(i), consumed.Claim)
		inInvalidBlock := f.Reason == api.ReasonInvalidBlock && !f.Unread
		if f.Outcome != verdict.Found && !inInvalidBlock {
			return verdict.Hope{}
		}
		if f.Outcome == verdict.Found && f.Block.Level < api.Finalized && f.Block.Number > hope.Sources[i].Number {
			hope.Sources[i] = f.Block.Block
		}
		if inInvalidBlock && i != index && !slices.Contains(hope.Needs, i) {
			hope.Needs = append(hope.Needs, i)
		}
	}
	return hope
}

// FailureOf compares a block's messages with their sources' present branches. It returns nil if none is seen to fail.
func (l Logs) FailureOf(state *safety.State, b api.Block, timestamp uint64, messages []ethrpc.Consumed) *verdict.Failure {
	var found []verdict.Absence
	for _, consumed := range messages {
		source, known := state.IndexOf(consumed.ChainID)
		k := slices.IndexFunc(found, func(a verdict.Absence) bool { return a.Source == source })
		if !known || (k >= 0 && found[k].Unbuilt == 0) {
			continue
		}
		f := l.CompareFor(state, timestamp, state.Chain(source), consumed.Claim)
		switch f.AfterNotice = true; { // The block may draw on whatever its source has built since.
		case f.Outcome != verdict.Absent, !l.Trusts(state.Chain(source), f.ByCopyOf, nil):
		case k < 0:
			found = append(found, verdict.Absence{Source: source, Finding: f})
		case f.Unbuilt == 0:
			found[k].Finding = f
		}
	}
	if found == nil {
		return nil
	}
	return &verdict.Failure{Block: b, Absences: found}
}
