package digest

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
)

// fellUnder returns a refutation if a message's source block has fallen since this block was agreed. Had the digest come
// sooner, the block would have fallen with its source. So it falls now, without the wait for the nodes that other refutations need.
func (m *matching) fellUnder(c safety.Chain, consumed ethrpc.Consumed) *safety.Refutation {
	if c.LastNotice() <= m.notice {
		return nil
	}
	n := consumed.BlockNumber
	fallen := c.Gone(n)
	if n > c.Height(api.LocalUnsafe) && n <= c.Top() {
		fallen = append(fallen, c.At(n).Block)
	}
	for _, lost := range slices.DeleteFunc(fallen, func(b api.Block) bool { return !c.FellAfter(b, m.notice) }) {
		switch m.Logs.Index.Match(lost.Hash, consumed.Claim) {
		case logindex.Matches:
			return m.refutationByFall(c, consumed, lost)
		case logindex.Missing:
			m.Logs.WantFallen(c, lost)
		case logindex.Differs:
		}
	}
	return nil
}

// refutationByFall says that a message matched a block that was live, and has fallen. It needs no second reading.
func (m *matching) refutationByFall(c safety.Chain, consumed ethrpc.Consumed, lost api.Block) *safety.Refutation {
	m.grounds = grounds{}
	refutation := m.refutation(consumed, api.ReasonRolledBack)
	if refutation.Lost = lost; c.Has(lost) {
		refutation.Reason = api.ReasonInvalidBlock
	}
	return refutation
}
