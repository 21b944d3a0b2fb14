package safety_test

import (
	"fmt"
	"math"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// mayComeFromIndex reports whether a digest with no links may complete a block. A lost log must have been able to
// finalize it: its chain has yet to catch up, and its batch is final here too.
func (m *model) mayComeFromIndex(b *block) bool {
	c := m.chains[b.chain]
	return c.behind && !c.stale && !m.stale && m.of(b.parent).read && m.mayBeFinal(b.chain).extends(b)
}

// observeIndexed is a voter's word that its index shows a block as finalized.
func (h *harness) observeIndexed(b *block) observation {
	m := h.model
	return observation{
		what: fmt.Sprint("the index shows that ", b, " was finalized"),
		record: &safety.Digest{
			Chain: uint32(b.chain), Block: b.ref(), Parent: b.parent.ref().Hash, Time: b.time, Logs: uint64(len(b.logs)),
			Messages: h.state.Chain(b.chain).At(b.number).Messages, WasFinal: true,
		},
		stale: func() bool { return !m.live(b) || (!m.complete(b) && !m.mayComeFromIndex(b)) },
		event: func() {
			if counted := m.of(b).counted; !m.complete(b) {
				m.seeDigest(b, nil, math.MaxUint64, map[int]uint64{}, nil)
				m.of(b).counted = counted
			}
		},
	}
}

// consultTheIndex offers each dead chain's next blocks, as far as the lost log had finalized them. It also offers the
// one after those if the model would refuse it.
func (h *history) consultTheIndex(l *learner) {
	for i := range l.model.chains {
		for _, b := range l.model.liveHead(i).path() {
			if !l.isDead(i) || b.number <= l.model.final(i) || l.model.complete(b) {
				continue
			}
			wasFinalized, mayCome := h.model.before[i][api.Finalized].extends(b), l.model.mayComeFromIndex(b)
			if b.misplaced || (mayCome && !wasFinalized) {
				break
			}
			taken := l.deliverNow(l.observeIndexed(b))
			if h.count("a digest from the index is refused", !taken); !taken {
				break
			}
			h.count("finalized from the index", l.model.final(i) >= b.number)
		}
	}
}
