package watch

import (
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// Settlement returns a watcher of the settlement chain.
func Settlement(shared *Shared, from *ethrpc.Chain, logger *slog.Logger) *Watcher {
	s := &settlementSubject{failures: map[common.Hash]int{}, batches: map[common.Hash][]ethrpc.Batch{}}
	s.Watcher = newWatcher(shared, from, logger, s)
	s.settlement = s.Watcher
	return s.Watcher
}

type settlementSubject struct {
	*Watcher
	// batches spares a second fetch while a report waits for its turn.
	batches map[common.Hash][]ethrpc.Batch
	// cachedBlocks counts the posted blocks in batches.
	cachedBlocks int
	// failures counts the failed fetches of each block, so that a node gets longer to serve a huge one.
	failures map[common.Hash]int
	// lastRead is the chain whose unread batches were read last.
	lastRead int
}

func (*settlementSubject) agreed(state *safety.State) verdict.Agreed {
	return verdict.AgreedSettlement(state)
}

func (*settlementSubject) ticket() uint64 { return 0 }

func (*settlementSubject) upToDate(state *safety.State, r *verdict.Reading) bool {
	head, final, _ := state.SettlementHeads()
	_, unread := nextUnread(state, 0)
	return r.Tip == head && r.Finalized <= final.Number && !state.SettlementStale() && !unread
}

func (s *settlementSubject) rule(gate *verdict.Gate, state *safety.State, now time.Time) verdict.Ruling {
	s.recording.Store(false)
	return gate.Settlement(state, s.Nodes(), now)
}
