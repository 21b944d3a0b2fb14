package digest

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	fetchTimeout = 20 * time.Second
	// failurePause comes before a block that could not be fetched is tried again.
	failurePause   = 250 * time.Millisecond
	proposeTimeout = 5 * time.Second
	// partialAfter is how long a digest waits for its sources before what is known so
	// far is reported. Most blocks wait a moment for others of their own timestamp.
	partialAfter = 300 * time.Millisecond
	// lookPace is how often a block that waits longer than that is looked at.
	lookPace = 25 * time.Millisecond
)

// digest sees one block through, until it is decided or no longer live. It calls
// fetched when it has the receipts, or has failed to get them.
func (d *Digester) digest(ctx context.Context, i int, q *queue, b api.Block, fetched func()) {
	seen := time.Now()
	header, logs, err := d.hash(ctx, i, d.Chains()[i].Source, b)
	if err != nil {
		d.Logger.Debug("could not fetch a block", "chain", i, "block", b, "error", err)
		sleep.For(ctx, failurePause)
	}
	fetched()
	if err != nil {
		return
	}
	crashpoint.Reach("mid-digest")
	m := &matching{Digester: d, chain: i, header: header, seen: seen, logs: len(logs.Hashes), messages: len(logs.Consumed), unsorted: logs.Consumed}
	held := 0
	defer func() { q.heldClaims.Add(int64(-held)) }()
	for began := time.Now(); ctx.Err() == nil; {
		indexed := d.Logs.Index.Changed()
		snapshot, agreed := d.Replica.Watch()
		if c := snapshot.Chain(i); !c.IsLive(b) || c.At(b.Number).Complete {
			return
		}
		record, decisive := m.advance(ctx, snapshot.State)
		q.heldClaims.Add(int64(m.unmatched() - held))
		held = m.unmatched()

		patient := time.Since(began) < partialAfter
		if (decisive || !patient) && d.report(ctx, snapshot.State, record) {
			continue
		}
		if !patient {
			indexed, agreed = nil, nil
		}
		select {
		case <-indexed:
		case <-agreed:
		case <-time.After(lookPace):
		}
	}
}

// hash fetches a block's logs, and shares their hashes. That comes before any
// comparing, or two blocks that consume from each other would wait for ever.
func (d *Digester) hash(ctx context.Context, i int, from *ethrpc.Chain, b api.Block) (ethrpc.Header, *ethrpc.Logs, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	header, err := from.Header(ctx, b.Hash)
	if err != nil {
		return header, nil, err
	}
	logs, err := from.Logs(ctx, header)
	if err != nil {
		return header, nil, err
	}
	id := d.Replica.Load().Chain(i).ID()
	d.Logs.Filler.Share(logindex.Block{Chain: id, Number: header.Number, Hash: header.Hash, Parent: header.Parent, Time: header.Time}, logs.Hashes)
	return header, logs, nil
}

// report appends a record if it holds news, and says whether it did.
func (d *Digester) report(ctx context.Context, state *safety.State, record safety.Record) bool {
	if _, err := state.Apply(record); err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	_, err := d.Replica.Propose(ctx, record)
	return err == nil
}
