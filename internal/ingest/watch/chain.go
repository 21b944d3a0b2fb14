package watch

import (
	"context"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// headerTimeout is how long a conflict waits for the posted block's header, which no node need have.
const headerTimeout = 500 * time.Millisecond

// Chain returns a watcher of the chain with that index in the agreed network.
func Chain(index int, from *ethrpc.Chain, settlement *Watcher, logger *slog.Logger) *Watcher {
	s := &chainSubject{index: index}
	s.Watcher = newWatcher(settlement.Shared, from, logger, s)
	s.settlement = settlement
	return s.Watcher
}

type chainSubject struct {
	*Watcher
	index int
	// placed is the last conflicting block that was not found to be misplaced.
	placed api.Block
}

func (s *chainSubject) agreed(state *safety.State) verdict.Agreed {
	return verdict.AgreedChain(state.Chain(s.index))
}

func (s *chainSubject) ticket() uint64 { return uint64(s.index) }

func (s *chainSubject) upToDate(state *safety.State, r *verdict.Reading) bool {
	agreed := s.agreed(state)
	return r.Head() == agreed.At(agreed.Top) && !agreed.Lacks(r.Branch)
}

func (s *chainSubject) rule(gate *verdict.Gate, state *safety.State, now time.Time) verdict.Ruling {
	return gate.Chain(state, s.index, s.Nodes(), s.Settlement(state), now)
}

// complete looks at a conflicting block's header first. A batch that is only off by one then displaces nothing.
func (s *chainSubject) complete(ctx context.Context, state *safety.State, record safety.Record) (safety.Record, error) {
	c := state.Chain(s.index)
	posted, _ := c.Conflict()
	if posted == s.placed || posted == (api.Block{}) {
		return record, nil
	}
	read, found := c.Find(posted.Hash)
	var parent common.Hash
	if !found || !c.Has(read) || read.Number > c.Known() {
		ctx, cancel := context.WithTimeout(ctx, headerTimeout)
		defer cancel()
		header, _ := s.source.Header(ctx, posted.Hash) // If no node has it, its place is taken on trust.
		read, parent = header.Block(), header.Parent
	}
	if misplaced := state.Misplaced(s.index, posted, read, parent); misplaced != nil {
		return misplaced, nil
	}
	s.placed = posted
	return record, nil
}
