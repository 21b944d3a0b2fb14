package digest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// appendsAtOnce is two, so that a record seldom waits for the one before it. What arrives
	// while both are under way goes into one record, so a slower log gets fewer records.
	appendsAtOnce  = 2
	proposeTimeout = 5 * time.Second
	// A record takes no more findings once it has this many, or is about this long. All that follows it
	// in the log waits while it is applied.
	maxFindings      = 64
	maxFindingsBytes = 512 << 10
)

// reporter appends digests and refutations to the agreed log.
type reporter struct {
	replica *cluster.Replica
	waiting chan finding
}

// finding is a *[safety.Digest] or a *[safety.Refutation] on its way.
type finding struct {
	record safety.Record
	done   chan<- error
}

func newReporter(replica *cluster.Replica) *reporter {
	return &reporter{replica: replica, waiting: make(chan finding)}
}

// report returns nil once the agreed state holds all that a record says.
func (r *reporter) report(ctx context.Context, record safety.Record) error {
	if err := submit(ctx, r.waiting, record); err != nil {
		return err
	}
	switch _, err := r.replica.Load().Apply(record); {
	case errors.Is(err, safety.ErrNoNews):
		return nil
	case err == nil:
		return safety.ErrStale // It was refused then, though it would not be now.
	default:
		return err
	}
}

// submit sends a record on its way, and waits until it has been appended.
func submit(ctx context.Context, to chan<- finding, record safety.Record) error {
	done := make(chan error, 1)
	select {
	case to <- finding{record, done}:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *reporter) run(ctx context.Context) {
	var appenders sync.WaitGroup
	for range appendsAtOnce {
		appenders.Go(func() {
			for {
				select {
				case first := <-r.waiting:
					r.append(ctx, r.batch(first))
				case <-ctx.Done():
					return
				}
			}
		})
	}
	appenders.Wait()
}

// batch returns a finding, and those that are waiting behind it.
func (r *reporter) batch(first finding) []finding {
	batch := []finding{first}
	for bytes := sizeOf(first.record); len(batch) < maxFindings && bytes < maxFindingsBytes; {
		select {
		case next := <-r.waiting:
			batch, bytes = append(batch, next), bytes+sizeOf(next.record)
		default:
			return batch
		}
	}
	return batch
}

// sizeOf is at least the length of a record in the log.
func sizeOf(record safety.Record) int {
	const fixedBytes, linkBytes, edgeBytes = 256, 50, 26
	if d, ok := record.(*safety.Digest); ok {
		return fixedBytes + linkBytes*(len(d.Links)+len(d.Waits)) + edgeBytes*len(d.Edges)
	}
	return fixedBytes
}

func (r *reporter) append(ctx context.Context, batch []finding) {
	record := new(safety.Findings)
	for _, f := range batch {
		switch found := f.record.(type) {
		case *safety.Digest:
			record.Digests = append(record.Digests, *found)
		case *safety.Refutation:
			record.Refutations = append(record.Refutations, *found)
		}
	}
	// Once a chain's lowest block has fallen, the others need no notice of their own.
	slices.SortStableFunc(record.Digests, func(a, b safety.Digest) int { return cmp.Compare(a.Block.Number, b.Block.Number) })
	slices.SortStableFunc(record.Refutations, func(a, b safety.Refutation) int { return cmp.Compare(a.Block.Number, b.Block.Number) })
	err := r.propose(ctx, record)
	for _, f := range batch {
		f.done <- err
	}
}

// propose appends a record, unless the core would refuse it. Whoever cares learns why by asking the state.
func (r *reporter) propose(ctx context.Context, record safety.Record) (err error) {
	if _, refused := r.replica.Load().Apply(record); refused == nil {
		ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
		defer cancel()
		_, err = r.replica.Propose(ctx, record)
	}
	return err
}
