package watch

import (
	"context"
	"log/slog"
	"slices"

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
	return s.holds(state, r.Branch)
}

// holds reports whether a state says that the chain shows just that branch, and has drawn the consequences.
func (s chainSubject) holds(state *safety.State, shown verdict.Branch) bool {
	c, agreed := state.Chain(s.index), s.agreed(state)
	sound := agreed.Top == agreed.Live
	return c.Published() == shown.Head() && agreed.At(agreed.Top) == shown.Head() && sound == (c.Owed() == nil) && !c.Abandoned()
}

func (s chainSubject) record(ctx context.Context, state *safety.State, nodes *verdict.Nodes, shown verdict.Branch) (safety.Record, error) {
	if s.holds(state, shown) {
		return nil, nil
	}
	agreed := s.agreed(state)
	head := &safety.Head{Chain: uint32(s.index), Revision: agreed.Revision, Base: shown.Base(agreed), SequencerShown: nodes.SequencerShown(shown)}
	headers := shown.Above(head.Base.Number)
	if len(headers) > verdict.MaxNewBlocks {
		headers, head.Beyond = headers[:verdict.MaxNewBlocks], shown.Head()
	}
	head.Headers = slices.Clone(headers)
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
