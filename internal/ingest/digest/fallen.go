package digest

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
)

// keptBeforeNotices bounds the old states that are kept. A block that is digested
// after more notices than that is refuted in the ordinary way.
const keptBeforeNotices = 16

// noteNotices keeps the state from before a notice.
func (d *Digester) noteNotices(before, after *safety.State) {
	if after.LatestNotice() != before.LatestNotice() {
		kept := d.beforeNotices.Load()
		d.beforeNotices.Store(append(slices.Clip(kept[max(0, len(kept)+1-keptBeforeNotices):]), before))
	}
}

// recallNotices finds the states that the block was live in before a notice.
func (m *matching) recallNotices() {
	m.before = m.before[:0]
	for _, state := range m.beforeNotices.Load() {
		if m.chain < len(state.Network().Chains) && state.Chain(m.chain).IsLive(m.header.Block()) {
			m.before = append(m.before, state)
		}
	}
}

// fellUnder returns a refutation if a message's source block was live together with this
// block, and has fallen since. Had the digest come sooner, the block would have fallen with its source.
// So it falls now, without the wait for the source's nodes that other refutations need.
func (m *matching) fellUnder(c safety.Chain, source int, consumed ethrpc.Consumed) *safety.Refutation {
	n := consumed.BlockNumber
	for _, state := range m.before {
		if c.LastNotice() <= state.LatestNotice() || source >= len(state.Network().Chains) {
			continue
		}
		then := state.Chain(source)
		// A stale branch is a backup's. Its blocks may have fallen long before this one was made.
		if then.Stale() || n <= then.Height(api.Finalized) || n > then.Height(api.LocalUnsafe) {
			continue
		}
		lost := then.At(n).Block
		if fallen := c.Has(lost) && !c.IsLive(lost) || c.IsGone(lost); !fallen {
			continue
		}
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
