package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// ancestors reads old, final blocks of settlement, which a rollup node has named and the core has forgotten. Each read
// takes three round trips to settlement's nodes. So it has its own goroutine, and the node's safe head stays fresh.
type ancestors struct {
	// wanted is what is yet to be read, or nil.
	wanted latest.Value[*ancestorQuery]
	prompt latest.Prompt
	// found has the answers to the last query. A final block's ancestors never change.
	found latest.Value[[]api.Block]
}

// ancestorQuery asks for a final block's ancestors at some heights.
type ancestorQuery struct {
	final   api.Block
	numbers []uint64
}

// at returns the block at a height, if it has been read.
func (a *ancestors) at(number uint64) (api.Block, bool) {
	found := a.found.Load()
	if k := slices.IndexFunc(found, func(b api.Block) bool { return b.Number == number }); k >= 0 {
		return found[k], true
	}
	return api.Block{}, false
}

// want replaces the query. One with no heights asks for nothing.
func (a *ancestors) want(query ancestorQuery) {
	if len(query.numbers) > 0 {
		a.wanted.Store(&query)
		a.prompt.Send()
	} else if a.wanted.Load() != nil {
		a.wanted.Store(nil)
	}
}

// keepReadingAncestors answers the poller's queries until ctx ends.
func (p *safePoller) keepReadingAncestors(ctx context.Context) {
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-p.ancestors.prompt:
		}
		query := p.ancestors.wanted.Load()
		if query == nil || p.ancestors.has(query) {
			continue
		}
		err := p.readAncestors(ctx, query)
		if err != nil && !failing && ctx.Err() == nil {
			p.watcher.logger.Warn("settlement's nodes do not give an old block", "error", err)
		}
		if failing = err != nil; failing {
			sleep.For(ctx, safePace)
		}
		p.prompt.Send()
	}
}

func (a *ancestors) has(query *ancestorQuery) bool {
	return !slices.ContainsFunc(query.numbers, func(number uint64) bool {
		_, found := a.at(number)
		return !found
	})
}

// readAncestors reads a query's blocks together, and keeps those that it gets.
func (p *safePoller) readAncestors(ctx context.Context, query *ancestorQuery) error {
	found, failures := make([]api.Block, len(query.numbers)), make([]error, len(query.numbers))
	var reading sync.WaitGroup
	for k, number := range query.numbers {
		reading.Go(func() {
			if header, err := p.watcher.settlement.source.FinalHeader(ctx, number, query.final); err != nil {
				failures[k] = fmt.Errorf("block %d: %w", number, err)
			} else {
				found[k] = header.Block()
			}
		})
	}
	reading.Wait()
	p.ancestors.found.Store(slices.DeleteFunc(found, func(b api.Block) bool { return b == api.Block{} }))
	return errors.Join(failures...)
}

// awaitedAncestor returns the height of an old block of settlement for which a rollup node's records wait, if any do.
func (w *watched) awaitedAncestor() (number uint64, awaited bool) {
	for _, p := range w.safePollers {
		if query := p.ancestors.wanted.Load(); query != nil {
			return query.numbers[0], true
		}
	}
	return 0, false
}
