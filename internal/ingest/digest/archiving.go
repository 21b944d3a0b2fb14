package digest

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A segment is archived only once its blocks are corroborated, however long they wait for their turn. But a block that
// no node serves any more may have no other copy, so it must be archived with one hashing. The agreed log then lists
// it, and whoever takes it from the archive treats it as hashed once.

// archivePatience is how long a segment's second hashings may all fail before it is archived without them.
const archivePatience = 30 * time.Second

// beforeArchiving has a segment's blocks corroborated, as far as they can be.
func (d *Digester) beforeArchiving(ctx context.Context, id message.ChainID, first, last uint64) {
	chain, _ := d.Replica.Load().IndexOf(id)
	var failing time.Time
	for pause := rehashPace; ; pause = min(2*pause, maxRehashPause) {
		c := d.chainOf(id)
		d.sweep(c)
		for _, open := range d.ledger.openFinal(c, first, last) {
			for from := open.From; from <= open.To && ctx.Err() == nil; from += rehashBatch {
				if d.corroborateFinal(ctx, chain, c, safety.Span{From: from, To: min(open.To, from+rehashBatch-1)}) > 0 {
					failing = time.Time{}
				}
			}
		}
		if failing.IsZero() {
			failing = time.Now()
		}
		left := archivePatience - time.Since(failing)
		if !d.hashedOnce(id, first, last) || left <= 0 || !sleep.For(ctx, min(pause, left)) {
			return
		}
	}
}

// archiving has the agreed log list those of a segment's blocks that still have one hashing.
func (d *Digester) archiving(ctx context.Context, id message.ChainID, first, last uint64) error {
	state := d.Replica.Load().State
	chain, _ := state.IndexOf(id)
	record := &safety.ArchivedOnce{Chain: uint32(chain), Spans: d.ledger.openFinal(state.Chain(chain), first, last)}
	if record.Spans == nil || state.Rules() < safety.Rules4 {
		return nil
	}
	return d.agreed(record, d.batcher.Append(ctx, record))
}

func (d *Digester) fromArchive(id message.ChainID, first, last uint64) {
	for _, once := range d.chainOf(id).ArchivedOnce().Within(first, last) {
		d.takenOnce(id, once.From, once.To)
	}
}
