package digest

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A chain chooses how many of its blocks wait, and what they consume. So what they make a validator hold has two
// bounds: maxHeldClaims for the messages in a digester's memory, and [safety.State.HasRoomForEdges] for the agreed state.
// A message with no room for its edge waits. It still gives its link, so that its block falls with its source.

// noteFresh counts the messages of a block that awaits its first look. They hold up further readings. But most
// will match at once, so no other block lets go for their sake: it would only be read again.
func (q *worklist) noteFresh(t *task, claims int) {
	q.freshClaims += claims - t.freshClaims
	t.freshClaims = claims
}

// keep is [queue.enter] for a block that has had a look. Messages that have matched may take half of the room.
func (q *worklist) keep(t *task, next phase, m *matching) {
	if q.heldClaims-t.heldClaims+m.held() > maxHeldClaims/2 {
		m.forgetMatched()
	}
	q.enter(t, next, m.held())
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

// awaitsOnlyRoom reports whether every unmatched message has been found, and some still have no room for their edges.
// To compare them again would only keep the chain's later blocks from their turns.
func (m *matching) awaitsOnlyRoom(state *safety.State) bool {
	if m.roomForEdges || m.lackingRoom < len(m.unmatched) {
		return false
	}
	for i, s := range m.eachSource {
		if s.unedged > state.Chain(i).Height(api.CrossUnsafe) {
			return true
		}
	}
	return false
}

func (m *matching) waitForAll(state *safety.State) {
	for _, consumed := range m.unmatched {
		i, _ := state.IndexOf(consumed.ChainID)
		m.source(i).waitFor(consumed)
	}
}
