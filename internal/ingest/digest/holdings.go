package digest

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A chain chooses how many of its blocks wait, and what they consume. So what they make a validator hold has two
// bounds: maxHeldClaims for the messages in a digester's memory, and maxChainEdges for the edges in the agreed state.

// maxChainEdges is how many edges a chain's blocks may have before others get none. A message that would need an edge
// then gives its link, so that it falls with its source. But it waits until there is room, or its source is cross-unsafe.
const maxChainEdges = 1 << 20

// hasRoomForEdges reports whether a block may get edges. Those of later blocks never hold up the lowest that is
// undecided, or its ring could not rise, and make room.
func hasRoomForEdges(c safety.Chain, number uint64) bool {
	if number <= c.Matched()+1 {
		return c.EdgesUpTo(number-1) < maxChainEdges
	}
	return c.EdgesUpTo(c.Height(api.LocalUnsafe)) < maxChainEdges
}

// held counts the messages of which the matching keeps anything in memory.
func (m *matching) held() int {
	held := len(m.unmatched)
	for _, s := range m.eachSource {
		held += len(s.edges)
	}
	return max(held, len(m.consumed))
}

// forgetMatched lets go of the messages that have matched, unless a fallen source has been declared. If one
// is later, the block is read again.
func (m *matching) forgetMatched() {
	if len(m.leftToMessages)+len(m.boundBy) == 0 {
		m.consumed = nil
	}
}

// missesMatched reports whether the messages that were forgotten are needed now.
func (m *matching) missesMatched(state *safety.State) bool {
	return len(m.consumed) < m.messages && len(state.FallenDeclared(m.chain, m.header.Block())) > 0
}
