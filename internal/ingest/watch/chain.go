package watch

import (
	"context"
	"log/slog"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// Chain returns a watcher of the chain with that index in the agreed network.
func Chain(index int, from *ethrpc.Chain, settlement *Watcher, logger *slog.Logger) *Watcher {
	w := newWatcher(settlement.Shared, from, logger, chainSubject{index, from})
	w.settlement = settlement
	return w
}

type chainSubject struct {
	index  int
	source *ethrpc.Chain
}

func (s chainSubject) agreed(state *safety.State) verdict.Agreed {
	return verdict.AgreedChain(state.Chain(s.index))
}

func (s chainSubject) ticket() uint64 { return uint64(s.index) }

func (s chainSubject) upToDate(state *safety.State, r *verdict.Reading) bool {
	return r.IsPublished(state.Chain(s.index))
}

func (s chainSubject) record(ctx context.Context, state *safety.State, nodes *verdict.Nodes, shown verdict.Branch) (safety.Record, error) {
	if shown.IsPublished(state.Chain(s.index)) {
		return nil, nil
	}
	head := nodes.Head(s.index, s.agreed(state), shown)
	for k, h := range head.Headers {
		// The node's branch took this block from the agreed one, which knew it only from a batch.
		if h.Time == 0 {
			full, err := s.source.Header(ctx, h.Hash)
			if err != nil {
				return nil, err
			}
			head.Headers[k].Time = full.Time
		}
	}
	return head, nil
}
