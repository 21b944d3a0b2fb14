package watch

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// maxRecordBlocks bounds one record. A longer absence is made up in several.
const maxRecordBlocks = 2048

// Chain returns a watcher of the chain with that index in the agreed network.
func Chain(index int, from *ethrpc.Chain, r *cluster.Replica, logger *slog.Logger) *Watcher {
	return newWatcher(from, r, logger, chainSubject{index, from})
}

type chainSubject struct {
	index  int
	source *ethrpc.Chain
}

func (s chainSubject) branch(state *safety.State) branch {
	c := state.Chain(s.index)
	return branch{final: c.Height(api.Finalized), top: c.Top(), revision: c.Revision(), at: func(number uint64) safety.Header {
		b := c.At(number)
		return safety.Header{Hash: b.Hash, Time: b.Time}
	}}
}

func (chainSubject) lagPatience() time.Duration { return chainLagPatience }

func (s chainSubject) agrees(state *safety.State, view *View) bool {
	c, head := state.Chain(s.index), view.Head()
	sound := c.Top() == c.Height(api.LocalUnsafe)
	return c.Published() == head && c.At(c.Top()).Block == head && sound == (c.Owed() == nil)
}

func (s chainSubject) record(ctx context.Context, state *safety.State, view *View) (safety.Record, error) {
	base := view.base(s.branch(state))
	headers := view.headers[base.Number-view.first+1:]
	headers = slices.Clone(headers[:min(len(headers), maxRecordBlocks)])
	for k, h := range headers {
		// The view took this block from the agreed branch, which knew it only from a batch.
		if h.Time == 0 {
			full, err := s.source.Header(ctx, h.Hash)
			if err != nil {
				return nil, err
			}
			headers[k].Time = full.Time
		}
	}
	return &safety.Head{Chain: uint32(s.index), Revision: view.revision, Base: base, Headers: headers}, nil
}

// Through returns the highest block of a chain's agreed branch that a view confirms.
func (v *View) Through(c safety.Chain) uint64 {
	n := min(v.Head().Number, c.Top())
	for n > c.Height(api.Finalized) && !v.Has(c.At(n).Block) {
		n--
	}
	return n
}
