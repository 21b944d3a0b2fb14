package digest

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// In a burst some block arrives every few milliseconds. To compare a block's waiting messages at each would take
// longer than to hash them. So a block that lacks only its sources sleeps until they have all come.

// sourcesPatience bounds that sleep. A source that has come may already refute the block, and its links may be due.
const sourcesPatience = 4 * pace

// awaitSources follows a look. If the block lacks only some sources, it waits for them or for a notice, and reports true.
func (m *matching) awaitSources(ctx context.Context, looked *safety.State) bool {
	waitsForMore := m.lacksProof || m.lackingRoom > 0 || len(m.boundBy) > 0 || looked.LatestNotice() > m.notice
	next := m.nextAwaited(looked, 0)
	if waitsForMore || next == len(m.sources) {
		return false
	}
	patience := time.NewTimer(sourcesPatience)
	defer patience.Stop()
	for {
		indexed := m.Logs.Index.Changed()
		snapshot, agreed := m.Replica.Watch()
		if next = m.nextAwaited(snapshot.State, next); next == len(m.sources) || snapshot.LatestNotice() != looked.LatestNotice() {
			return true
		}
		select {
		case <-indexed:
		case <-agreed:
		case <-patience.C:
			return true
		case <-ctx.Done():
			return true
		}
	}
}

// nextAwaited returns the first chain, from an index on, whose highest awaited block has yet to be agreed and indexed.
func (m *matching) nextAwaited(state *safety.State, from int) int {
	for ; from < len(m.sources); from++ {
		s, c := m.sources[from], state.Chain(from)
		if s == nil || !s.waits || s.highest <= c.Height(api.Finalized) {
			continue
		}
		if s.highest > c.Top() || !m.indexed(c, c.At(s.highest).Block) {
			break
		}
	}
	return from
}
